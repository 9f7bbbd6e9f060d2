# Which value a crash is charged to

A worker that dies loses all its running values, and the shard cannot tell which one caused that. Until 0.4.0 each of them used an attempt. They returned together, ran together again, and became dead letters together.

## Decision

A crash uses an attempt only if the handler ran alone. The client decides that, by committing `StartAttempt` only for such a run. Other runs ask for their number with `GetAttemptNumber`, which changes nothing.
The shard already counts the deliveries that ended without an attempt. From three of them a value is a suspect: its consumer lowers its concurrency by a factor of 16 for each, down to 1, and gives back all other values.

## Options that lost

| Option | Why it lost |
|---|---|
| Charge every crash, and run only the last attempt alone | A valid value would arrive at its last attempt with no failure of its own, and `:max-attempts 1` would still lose it. |
| Run a value alone after its first crash | One killed worker with 5,000 running values would handle them one by one. |
| A random delay after a crash | It separates values only probably, and not at all if handlers take longer than the delay. |
| Keep the other prefetched values during a lone run | Each further crash would make suspects of them, so the whole window would end up running alone. |
| Pause all consumers of the process for a lone run | It deadlocks a pipeline within one process. Only lone runs exclude each other, and the wait for that ends after a time that doubles with each crash. |
| Answer `CheckDelivery` with the attempt number | It needs no new version, but changes a released result. Clients are upgraded after `finalize` anyway. |

A first guess was that a consumer with `:concurrency 1` always runs alone. A process with two such consumers showed otherwise.

## What remains

- A value that crashes a concurrent worker does so at least three times more than `:max-attempts`. Without a crash that it is known to have caused, no value may be charged.
- A lone run is still charged if another consumer of the process starts a new fatal value beside it. That value becomes a suspect itself after three crashes.
- A cluster at version 4 lacks `GetAttemptNumber`, so each start is committed there, as before.
