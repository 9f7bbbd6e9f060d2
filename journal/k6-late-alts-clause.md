# A late `alts!` clause reordered its channel, and an offer needed no taker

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
