# A sent take ends with the shard's answer or an exception

This replaces the poll timeout, the lookahead and the sweep of [the first design of `alts!`](alts.md), and the undo of [withdrawn takes](bugs/k50-withdrawn-takes-reorder.md).

## Problem

`alts!` gave its poll up after 2 s and went on. Two scripts on three servers showed the results: after a pause of 3 s another client took 2, 1, 3,
and `:default` won while three values were buffered. A cancelled take returned its value by an undo, which the shard had to refuse once a later value was out.
Each repair added a state: expired, stale and deferred polls, late values, three modes of withdrawal. One of them let a put pass a deferred take, so a dropping buffer lost a value.

## Options

| Option | Outcome |
|---|---|
| Keep the late value for the client's next take | It still follows the values that other clients got, and it is stranded if no take follows. Not built. |
| Block the channel until a poll is confirmed | One paused client would stop all workers. Not built. |
| Never go on without the answer; throw at the client's timeout | Chosen. The only reordering is a redelivery after an exception or a fault. |

The price is that a poll in flight can delay a timeout clause for 30 s instead of 2 s, and that `cancel` returns false more often.

## Cancellation

Values go to a channel's takes strictly in order, cancelled or not. Passing the value of a cancelled take to a later one looks harmless, but the later take may have
started after another client got a later value. The simulator finds that in 27 seeds.

`ReduceDemand` therefore names how many takes wait behind the cancelled ones, and the shard keeps their demand. Without that number, a withdrawal that came too late
removed the next take's demand, and an `offer!` could miss that take for a round trip. If the answer does not match the takes that are left, the client cancels all
demand and asks again. That one rule covers deleted channels, promises and expired sessions.

## `alts!`

core.async shows a port one clause at a time, hides the options, and never says that a clause has lost. The first design worked around each: it held core.async's lock
on a blocked thread, swept for lost clauses on a timer, and predicted the next clauses from earlier calls. `alts!` was wrapped anyway, so that it could throw.

Now the wrapper runs the call itself, as a `Selection`. Its lock belongs to a poll, not to a thread, so a `go` block parks during a round trip and the simulator runs the same code.

- A clause wins on the event loop, before its value is decoded. Decoding under the lock would make the lock wait for a callback thread, all of which may be waiting for such locks. A value that cannot be decoded restarts the call.
- Local clauses are registered as they are reached. Probing them first without a handler is simpler, but `:priority` could then prefer a Lockstep value that was put after a local one.
- A call that is locked by a poll of another shard passes its notice on. Keeping it would withhold the value from other clients for up to 30 s.
- The lookahead is gone. An unordered call parks on all but two channels at once. An ordered call on *n* empty channels takes *n* round trips, where it took about three.
  Overlapping them is not safe. If a process puts on the second channel and then takes from the first, core.async's `:default` finds one of the two values, but two overlapping probes can miss both.
- `do-alts`, and an `alts!` that was direct-linked before `lockstep.async` loaded, are refused. Supporting them meant reading closures' fields and replacing a promise's latch.

## A wrong guess

The first version ended a take by a `ChannelDrained` notice only if the shard had passed the take's own demand. But the shard sends that notice while it applies the demand,
so takes on a drained channel asked again forever. The scripted tests had never modelled that order; the simulator and `a/into` showed it at once.

## Checks

The history checker used to excuse every unseen delivery after any cancellation or fault. Now each needs a failed take of its own or a fault in its interval,
and an empty poll or a winning `:default` must not overlap a buffered value. Five planted client bugs were found within 2, 6, 10, 27 and 57 seeds.
A sixth, a poll that reports its timeout as "no effect", survived 300 seeds and was left out; `SelectionTest` and `TakersTest` cover that rule.
