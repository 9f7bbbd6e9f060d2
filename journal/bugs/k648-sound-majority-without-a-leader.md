# A sound majority elected no leader

Found by a model that tested replication. There were three causes.

| Trigger | Cause | Fix |
|---|---|---|
| A restart beside a stalled disk | The gate required the longest reported log, which only the stalled replica had, even with a restart proof | A proven replica is verified once the proof applies, and follows plain Raft |
| A restart of all, and the replica with the longest log is unloaded | No replica has a proof, so that log is really required, but its owner could not stand for election | It stands after two election timeouts without a leader. It leads without its state until its first entry commits, and then steps down |
| Crashes in turn while some shards lack a majority | The marker has one list of peers that forgot the host id. It was cleared only when all replicas were verified | Two election timeouts after a start, a marker with such a condition lists only the verified shards, with no condition. The gates of the running boot keep the inherited proof |

Options that lost:

- Reporting only synced entries. A leader may keep an acknowledgement that its follower forgot, and commit with it later.
- Relaying the unloaded replica's suffix. `LogSuffix` covers one term and 1 MiB, and a leader already handles other terms, conflicts and snapshots.
- A list of unaware peers per shard. It changes the marker's layout, which the previous release must read after a rollback.
- Dropping the unverified shards at once. A second crash within the election timeout would then lose proofs that work today.

`RestartProofModel` has the new step "drop the shard", and finds no violation. Its invariant is that a proof opens only a disk with all its promises, which is what verification needs.
The three cases of `SoundMajorityTest` failed without the fixes.

The cost: a shard that stays without a majority through a whole boot can lose its proof for the next one. A replica without a proof still waits for a stalled disk with a longer log, as for a server that is down.
