# One ordered queue per channel in the client

## Problem

The session had type tests on `Operation` throughout, and five classes (760 lines) repaired the order of one channel's operations: one for credit, one
for refusals, one for takes, one for transactions and one for closes. Three of them tracked threads. So a transaction in a `future` passed
up to 1,827 `put!`s that had returned before it started, and a `go` block, which changes threads, had no order at all. A transaction
with pending puts on more than 1,024 channels passed some of them.

## Decision

`ClientSession` numbers and resends requests, and knows no operation. `ChannelQueue` holds one client's operations on one channel, in the order of their calls.
A write leaves when it has credit, and returns to its position if the shard refuses it. Anything else leaves when it is first, or when a barrier
shows that the writes before it are blocked. That one rule replaces the separate paths for takes, polls, statistics, deletions, offers and closes.
A shortage counts as blocked, so a close no longer waits for one to end.

## Options for transactions

| Option | Result |
|---|---|
| Wait for all earlier puts of the client | One `put!` to a lost shard would stop every transaction |
| List the channels, and let any requeue pass | The first plan. A requeue then passes puts that have room and are only under way |
| List the channels, but first wait for a barrier on those of the transaction's deliveries | The old rule, per thread. Per client, each transaction of a process that produces and consumes would wait for one more round trip |
| List each channel as blocked or under way | Chosen. The shard refuses a put on a listed channel, except a requeue on a blocked one. A transaction that does not put there waits for nothing |

A nonempty list used to disable the commit in one step. The shard now checks the list in that path too.
A predicted put still waits before its first run, which the shard would refuse.

## Takes before a transaction

With the link to a channel's leader delayed by 300 ms, a transaction's put passed the demand of an earlier `take!` in 4 of 4 trials, and a full dropping buffer lost the value.
Sending the demand first was not enough, because the transaction goes through another shard. So a take stays in its channel's queue until its demand is answered, and a transaction lists it like a put.

| Option | Result |
|---|---|
| List all demand | Nearly every transaction of a consumer's handler would list its own channel, and each requeue would wait for a round trip |
| List only dropping and sliding channels | The client does not know the kind of a channel that another client has created again |
| List all takes except those of `consume` | Chosen. No caller can know when a consumer takes |

A `poll!` or an `alts!` needs no entry. Its caller waits, so no program can know that it has started, and it may take effect after the transaction.

## Wrong guesses

- Treating every refusal as a shortage. A put that follows a cancelled one is refused too, and an offer in the next 20 ms would have
  found a channel with room full. Such writes are now sent again as soon as the later ones have returned.
- Handling `ShardUnreachable` only in the request of a transaction. A poll and an offer get it too, and reported an empty and a closed channel. The simulator found it at seed 66.
- Remembering that a channel was blocked, to save the barrier. Another client may have drained it, and a poll would then pass puts that have room.
- Following only the last put. It can be cancelled while earlier ones are pending, so a transaction remembers a position instead.
