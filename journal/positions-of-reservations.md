# Positions of reservations

## Problem

A put clause sends its value only after it has won, one round trip after it has got room. Polls and later writes passed it meanwhile.

## Decision

A reservation that has waited gets a position in `ReservationOrder`, and so does one that follows it. While any has a position, puts and offers park, and transactions
wait for their turn. That changes how commands apply, so it needs version 5. Further reservations are still granted, and the leader defers their puts into
the order of the positions (`ReservationWaits`). It also defers a poll that would find no value.

Only an `OrderedPoll` is deferred, and a poll that answers a notice [is none](bugs/k762-crossed-clauses-deadlock.md). It holds the lock of its `alts!`, and a put clause of the same call may be waiting for that lock.
Two clients with crossed clauses would otherwise wait for each other.

## Rejected

| Option | Why |
|---|---|
| Grant one reservation at a time | A full channel would accept one put clause per round trip |
| Give every reservation a position | Each `alts!` on a channel with room would delay all other producers, although nobody can know that it had started |
| Defer the later puts in the leader, with no new version | Deferred puts lose their order among clients at a failover, and a poll or a close would not see them |
| Send the value with the reservation | The shard cannot know whether a local clause has won |
