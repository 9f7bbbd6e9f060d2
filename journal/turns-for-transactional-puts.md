# Transactions keep their turn on a full channel

## Problem

A transaction that puts on a full channel waits outside the channel, in the memory of leaders. Parked puts would take all room as it
appears, so the leader logs how much room they must leave. With unbuffered channels this mechanism also deferred polls and withdrawals, announced
transactions to `alts!`, and let a transaction on several channels commit without a taker. One proposal was to delete all of it: check the
room when a transaction is admitted, and allow a bounded overfill.

## Decision

An unbuffered channel refuses the put of a transaction, and all that served it is deleted: deferred polls and withdrawals, the logged count of polls,
`canOverflow`, and results that waited for a take. `ChannelWaiters` merged into `TurnQueue`. Turns stay for fixed buffers.

## Options

| Option | Result |
|---|---|
| A bounded overfill | Breaks the meaning of a fixed buffer. Between the check and the commit a parked put takes the room, so two puts return for one take, and `get-stats` shows more than the size. [An earlier design](bugs/k52-puts-without-room.md#the-turn-of-a-transaction) did this, and it was found as a bug |
| No turn and no overfill | A transaction starves while any plain put is parked, which the manual excludes |
| Turns for fixed buffers only | Chosen. It keeps both guarantees, at about 220 lines for the queue and its one command |

The first two were argued from the existing tests, and not built.
