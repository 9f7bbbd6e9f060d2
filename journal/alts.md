# alts! on a remote channel

**Replaced in part.** A sent take now [ends with an answer or an exception](takes-end-with-an-answer.md), so the poll timeout, the lookahead, the sweep and the unbuffered puts below are gone.

## Problem

In core.async a channel completes a clause by locking the `alts!`, checking that it is still active,
committing it and transferring the value, all in one critical section. With the channel on another
machine, the transfer and the commit are a round trip apart. A clause that loses must still consume
nothing, put nothing and leave FIFO order alone.

The port learns little. It sees a handler with a lock id, but not whether the call has `:default` or
`:priority`, and it is never told that another clause has won.

## Takes

| Option | Outcome |
|---|---|
| Register demand; give the value back if the clause lost | Another client can take the next value first, which breaks FIFO order with no fault. On an unbuffered channel the match completes a put that nobody received. |
| Prefetch into an ordered local queue | Fast, and `:default` needs no round trip. But values wait in a client that may never ask again, the buffer is larger than declared, and an empty local queue does not mean an empty channel. |
| Poll while holding the lock of the `alts!`; between polls, wait for a notice that takes nothing | Chosen. No other clause can win during the round trip, so nothing goes back. |

The first two were rejected by these counterexamples, and not built. The costs of the third:

- Every clause blocks its thread for a round trip, since any call might have `:default`. Rebinding
  core.async's `do-alts` would reveal the options, but would alter the library for the whole process.
- A thread that completes another clause waits for the lock, and that can be core.async's only timer
  thread. So the lock is held for at most 100 ms. After that the poll continues unlocked, and a value
  that loses goes to the client's next poll or take, or else back. Always giving it back, as the first
  version did, lets the same client's next poll overtake it whenever a server is slow.
- The poll waits up to 2 s, so that a failover does not make a channel look empty to `:default`. Paying
  that on every call would let one dead shard throttle a loop that also serves other channels, so after
  one timeout the channel's clauses stop waiting until the shard answers.
- The parked clauses of one client and channel first polled one at a time, on the guess that several
  `alts!` locks have no safe order. That was wrong: core.async locks two handlers by ascending lock id.
  Up to 256 clauses now lock in that order and poll in one round trip.

Plain takes cannot lose, so they use demand, and any number of them share one request.

## Many waiting clients

With 48 clients that wait on the same 4 channels, a value cost 60 to 71 logged requests, against 3 with `<!!`. It ended every
client's wait, so each polled and waited again; and every new call polled each empty channel.

| Option | Outcome |
|---|---|
| End one wait for each value, and store nothing | A client that is frozen, or whose clause has lost, leaves the value in the channel while others wait. Not built. |
| Hold the value for the notified client | That is demand, and giving it back breaks FIFO order. Not built. |
| Count notices for each session, as a hint that reserves nothing | Chosen. Any poll still gets the oldest value. A poll ends one notice, a client with no active clause releases the rest, and they expire with the taker. |

The second half is in the client. The wrappers of `alts!` and `alts!!` see the options. Without `:default` and `:priority` any ready
clause may win, so a clause parks without a poll if the shard's last answer was that nothing is left. A notice says so too, and a loop
that calls `alts!` again within 10 ms keeps its waits on the other channels.

A value now costs 4.0 requests (put, wait, poll, acknowledgement) in three runs of three. Sending the next wait together with the poll
would save a round trip, but a session with a parked wait does not keep a closed channel from ending, although it holds a value.
The price of one notice per value is that a frozen client delays that value until its taker expires, as with a plain take.

## Puts

Sending first cannot be undone. A clause reserves room, commits, and then sends the value. On an
unbuffered channel a reservation is granted only while a taker waits; treating it as a buffer of one
would let a put win against a timeout with nobody receiving.

If the clause commits during the call, the port waits for the put and returns its result, instead of
calling back. core.async's `do-alts` goes on to later clauses when a port returns nil, and a put on a
closed local channel reports a result even for a handler that is no longer active.

## Lost clauses

A lost clause leaves a parked notice or reservation on the shard, where it looks like a waiting taker
or takes the next free room. The client looks for lost clauses before each of its own operations on the
channel, so a single process never sees them, and on a timer (10 ms, growing to 160 ms) for the sake of
other clients.

## Checks

`lockstep.async.differential-test` runs seeded programs of 60 steps over four channels on core.async
and on a cluster, also while servers are killed, and compares every result. Its `alts!` steps use
`:priority` and `:default`, because a parked `alts!` has no deterministic result. `port-test` covers
those: a putter and a taker on two clients race 400 clauses against 1 ms timeouts, and the values taken
must equal the values accepted, in order.
