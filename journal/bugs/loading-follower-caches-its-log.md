# A restarted server made the cluster refuse writes while it loaded

**Symptom.** With heaps of 256 MiB and 16 shards, writes failed with "nearly out of heap" soon after a restart under topic puts.

**Cause.** A follower accepts entries while its state loads, and they stayed cached until the load had ended. A temporary log line of each shard's
usage showed it in the first run on three cores: no state was loaded, and 13 shards had cached up to 4.3 MiB each, against a `max-state-size` of 51 MiB.
Nothing bounded that cache, so a long load could do the same with any heap. The [earlier attempts](../topic-check.md) probably had short loads.

**Fix.** Committed and synced entries join the running load by their WAL positions, and leave the cache.

| Option | Verdict |
|---|---|
| Refuse entries above a limit until the load ends | Not built: a shard whose majority needs that follower would stop, as after a restart of all servers |
| Replay the rest in a further step after the load | Not built: the state would be in the heap without a slot of the `LoadScheduler` |
| Extend the running load | Kept |

**Test.** `RebuildCapacityTest.entriesThatArriveDuringALoadCauseNoShortage`, which failed without the fix.

**Cost.** The load reads those entries from the WAL, and ends only once it has caught up with them.
