# Retry delays in the shard

## Problem

`consume` held a failed value in the client during its back-off, and stopped taking at 1,024 such values. With 2,000
failing values ahead of it, a valid value was never handled. A worker's crash also cancelled every delay. A full
dead-letter channel stopped the worker in another way: each move occupied a handler for the 30 s of the client's timeout.

## The clock

| Option | Verdict |
|---|---|
| A due time on the leader's wall clock | Rejected: a successor whose clock is ahead delivers early. |
| Each new leader starts every delay again | Rejected: a delay of a day never ends if the leader moves daily, and it visits every value. |
| A logged clock to which each leader adds the time of its own term | Chosen. It never compares two machines' clocks. It stands still without a leader, and loses up to one logging step (1 s) at a failover. |

The first steps of a term double from one tick, so that terms shorter than a second also count.

## Where a due value goes

These options were reasoned through, not measured.

| Option | Verdict |
|---|---|
| The front, like an undelayed nack | Rejected: once values become due faster than the workers fail them, no new value is delivered. |
| The end of the buffer | Rejected: due values then fill the buffer and block the producers, and a retry waits behind the whole backlog. |
| It stays in the heap, takes no room, and alternates with buffered values | Chosen. Advancing the clock also does no work per value. |

Values that take no room remove back-pressure, so those beyond 1,048,576 per channel count against the buffer.

With 20,000 values of which every tenth always fails, and 16 handlers, all 18,000 valid values were handled within 20 s
(one run, on a busy machine).

## A put on the worker's own full channel

The existing overflow to twice the buffer size is not enough for a task that splits into several. A transaction that
holds a delivery of the channel now always gets room. Reservations are replicated state, so applying the new rule to a
log of format 1 could have parked a put that was acknowledged. `SetFormatVersion` marks where the new rule starts.

## A full dead-letter channel

Probing with a reservation first races with other producers, and never succeeds on an unbuffered channel without a
waiting taker. Instead a move that takes over a second releases its handler's slot. Until a move succeeds, one at a time
is tried in the background, and the other values go back with their delay. This also covers local channels and
unavailable shards.
