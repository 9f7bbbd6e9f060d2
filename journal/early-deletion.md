# Deleting values of topics early

**Problem.** A node published a flag, and each leader then deleted a segment of every partition at each check. So one stale or low sample deleted without a limit.
Quotas did the same on an estimate, and retention trusted one wall clock.

## Design

A node publishes its limit. Each leader near a limit publishes an *offer*: its size, and the ages and sizes of its acknowledged segments. A leader deletes a segment
only if the recent offers exceed the limit even without all their older segments. An offer from before a deletion lists what was deleted, so repeating it deletes nothing more.
A missing offer counts as an empty shard, which can only delete less. Quotas use the same offers.
A shard that has had no majority for 4 s counts toward a node's limit with the size of that node's own replica, which is a current measurement.
A quota has only that shard's last report, and behind a partition the shard can have shrunk. So it evicts nothing for it, and counts the values that it would evict as free room.

| Option | Verdict |
|---|---|
| A cutoff time that each node computes from its own replicas | Not built. A lagging node's cutoff is in the past, but still deletes other topics' older values. It would need a rule for "current", and does not serve quotas |
| Sums of quotas with an age, through shard 0 | Not built. It gives no order between shards, and nothing while shard 0 is down |
| Sending reports only after `finalize` | Not built. Nobody stores or forwards them, so a connection's handshake is enough, and the fix works from the upgrade of a server on |
| Correcting the sum of the replicas' stored sizes | Not built. It has several gaps: unread manifests, forgotten files, the quarantine. Listing the directory has none |
| Letting a repair fill 100% of the budget | Rejected. It would restore a replica sooner, and delete retained values on all replicas for that |
| The logged clock of TTLs for retention | Not built. Seeks need the time since 1970 anyway, and it would change stored records |

## Wrong guesses

- That the old leaders would evict enough during a rolling upgrade. They do not if their shards are small, and [puts stopped](bugs/eviction-stopped-in-a-rolling-upgrade.md).
- That a missing offer only delays deletion. For a lost shard it [stopped puts on the healthy ones](bugs/k741-lost-shard-stops-eviction.md).
- That a backup at the budget is below 85% of it. Under load [most were above](bugs/k740-backup-at-the-budget-is-refused.md).
- That any peer's sample could replace a wrong clock. The sample of a peer that had been paused put values 1.5 s in the future, which the simulator found.

## What remains

- A segment goes whole, with up to 16 MiB. If the budget is below that for each partition, new values go with the old ones.
- A server that replaces another under the same node id gets all its replicas, whatever its budget. Other data on a server's disk, such as a backup, also shrinks the budget.
- Two wrong clocks of three, even within one ping of each other, decide the time.

## The check

`EvictionScenario` runs in a tenth of the seeds. On the old rules, `EvictionChecker` failed 12 of 12 of its runs. On the new ones, 400 of 400 passed.
