# A late `alts!` clause reordered its channel, and an offer needed no taker

**Replaced.** A sent take now [ends with an answer or an exception](../takes-end-with-an-answer.md), and is never undone.

Both were documented limits. A model that wrote none of the code showed the first with replies that were 400 ms late: another client got 2, then 1.

## Takes

A take released the lock of its `alts!` after 100 ms, because the thread that waits for it can be core.async's only timer thread. Another clause could then
win, and the value went back after its successors.

The take now keeps the lock until the answer, or its timeout of 2 s. To protect other threads, the wrappers of `alts!` put each local clause behind a `PollGate`. After 100 ms
the clause reports itself inactive, so that its channel drops it and consumes nothing, and it starts again after the poll. A poll that has not been sent is cancelled
for such a clause. Code that calls `do-alts` itself, or was direct-linked earlier, has no gate: its order is right, but the other thread waits for the poll.

[Only the timer thread suspends a clause now](k157-local-offer-misses-alts.md).

A poll that times out is a [withdrawn take](k50-withdrawn-takes-reorder.md) that cannot wait.

## Offers

On an unbuffered channel, a waiting `alts!` counted as a taker, even one that had lost or whose client was dead. Now the offer parks, the take is
notified, and the offer succeeds only when a poll takes its value.

## Tests and cost

`take-whose-reply-is-late-wins-and-the-local-clause-consumes-nothing` in `lockstep.async.order-test`, and the two `offerFails` tests of `PutAdmissionTest`,
failed without the fix. In a fault, a timeout clause can be up to 2 s late where it was 100 ms. An offer that meets an `alts!` takes two round trips, or as long as
a frozen taker needs to fail.

## Puts in `alts!`

A put clause reserved a waiting `alts!` take, committed, and put. If that take then lost, the put had succeeded with no taker. One take could so complete puts on two channels, and a call could meet its own take.

The put now holds the lock of its call, as a poll does, and its value parks as an offer. It commits only when a poll has taken it. Parking it as a plain put after the commit was rejected:
the call would ignore its timeout for as long as no taker came, with no fault.

Two calls that put to each other would each hold the lock that the other's value needs. So an offer withdraws when another clause waits for the lock: at once for a local clause, and for a Lockstep clause after a random time
that doubles with each try. An order by channel name would not separate two calls that put and take on one channel. Offers wait on threads of their own, since the polls of the same process need the port threads.

`one-take-completes-only-one-of-two-unbuffered-puts` in `lockstep.async.alts-test` and `PutAdmissionTest.reservedPutNeedsATakeThatWins` failed without the fix, and `calls-that-put-to-each-other-exchange-one-value` covers the backoff.
Such a put takes three round trips, not two. A call that puts and takes on one channel with no partner tries about four times a second. A transducer cannot be undone, so a handle that has one still commits first; core.async allows none on an unbuffered channel.
