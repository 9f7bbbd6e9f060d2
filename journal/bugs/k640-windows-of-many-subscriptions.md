# Consumers that started on a backlog exhausted the heap

Found by a model that tested limits. Each subscription could always fill one window on each shard, with a first value of any size, and each read its blocks at once.
Thirty-two consumers of values of 3 MB stopped two of three servers.

`WindowPool` now bounds the windows and the running reads of all shards that a server leads. Refills that do not fit wait in one queue, across shards.

- The limit is half of the free state, and at least 1/32 of `max-state-size`. A fixed limit per leader would assume how many leaders a server follows, which is the mistake of K643.
  A fixed share per shard cannot hold one value of 4 MiB if there are hundreds of shards.
- Only a waiting take may use the second half of the pool, and one subscription only as much as is left.
- Above three quarters, a window that has delivered nothing for 5 s gives back its undelivered values. Far above the limit the largest do so at once.
  That bounds the windows that puts fill, which is a rule of the log and cannot change without a version.

The first version freed windows at once above three quarters. Values left before their consumers had fetched them, and reading them again used up the catch-up rate.

The cases of `WindowPoolTest` failed without the fix.

Costs: one lock per refill. A subscription that was rewound reads its segment again from the start. If consumers hold the whole pool without acknowledging, other subscriptions of that server wait.
