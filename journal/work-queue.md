# Delays, ordering keys and fencing in the channel

## Problem

The new-user trial's dispatch service had to build scheduling, order per driver, handler timeouts and the reason for a
dead letter by hand. Plain puts and takes could not get slower or larger, and format 1 had to keep opening.

The options in the tables were reasoned through. Only the chosen ones were built and measured.

## Where the options travel

| Option | Verdict |
|---|---|
| New fields in `Put`, `PutAll`, a transaction's effects, held puts and deliveries | Rejected: two more bytes for each plain value in each of them, and a second version of every record that format 1 logs. |
| An envelope in the value's bytes, after a byte with which no value starts | Chosen. Parked puts, transducers, cross-shard transactions, size limits and the byte counts of the memory budget needed no change. |

## When a delay starts

The logged clock stands still while no delay runs, and a put can enter its channel in any command: one that makes room, or
another shard's decision. A due time computed there would be early by the clock's idle time. So a put is *unstarted* until the
next reading, which the leader logs at once. The planted bug for delays is the version without this step.

Retries stay in their heap until they are taken, but a delayed put must join the end of the queue and of its key. Moving a
million in one command would have taken the loop for 1.7 s, so one reading moves 1,024 (at most 3.2 ms).

## Ordering keys

| Question | Choice | Rejected |
|---|---|---|
| How a take finds a free value | Only the first value of a key is in the queue, and the others are linked behind its key | Skipping blocked values at each take, which is a scan |
| Where an unblocked value goes | To its position by id, so a single taker sees the order of the puts | The front, where one key starves the others; the end, where each value waits for the whole backlog again |
| Whether blocked values take room | Not the first 1,048,576 | Counting them: one stuck key would fill the buffer and stop the producers of all keys |
| Equality | A canonical encoding | The value codec, which distinguishes `(int 1)` from `1` and keeps the order of a map |

## The age of a backlog

A timestamp would have enlarged every value. Ids increase with time, so the shard logs the first id of each 100 ms and merges
old ranges. A million ranges merge to at most 512, with an error of at most 5%. The price is one log entry every 10 s on an otherwise
idle shard that has a backlog; without it a failover would reset the age.

## Late handlers

`ack!` falls back to an equal value. After a timeout the redelivery often reaches the same client, so the late handler would have
acknowledged it, and `held?` would have been true. The client now keeps weak references to the objects of revoked deliveries, and
such an object stands for a placeholder that every shard refuses.

A timeout does not interrupt the handler, because an interrupt closes the NIO channels that it is using. Hung handlers then
accumulate, so those beyond 256 count against the concurrency.

## Cost

Thread CPU time per value of 16 bytes, in a loop that calls `ChannelTable` directly. Two runs after a warm-up, on a busy machine.

| Values | Put, 10,000 | Put, a million | Take and ack, 10,000 | Take and ack, a million | Snapshot capture, a million |
|---|---|---|---|---|---|
| Plain | 14 to 34 ns | 13 to 26 ns | 75 to 197 ns | 98 to 105 ns | 0.7 ms |
| Random delays | 73 to 160 ns | 159 to 182 ns | 161 to 245 ns | 303 to 312 ns | 1.6 ms |
| One key each | 160 to 199 ns | 461 to 571 ns | 178 to 260 ns | 638 to 734 ns | 0.9 ms |
| One key for all | 126 to 131 ns | 112 to 115 ns | 176 to 420 ns | 173 to 182 ns | 1.1 ms |

A delayed put takes another 1.7 µs to leave a heap of a million. A reading of the clock with nothing due, plus the statistics,
takes 59 to 125 ns in all cases.
