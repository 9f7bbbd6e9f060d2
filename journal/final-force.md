# `force` is final

**Problem.** A second `force` could choose a history that the first had given up. Two mechanisms (`RetainedReplays`, `DroppedClaims`) then tried
to complete the transactions that the first had aborted, and could not if a key had changed since. The command also ordered histories by term
or by the clock, and every replica that it did not choose was deleted. Three earlier fixes (k302, k555, k575) had each added a case to that order.

**Rule.** A forced history replaces only those in its [lineage](force-lineage.md). Other histories have no order: within one Raft group a running majority
keeps serving, and otherwise the shard stops until `--from-node` names one. No copy is deleted.

## How to keep an unchosen replica

| Option | Outcome |
|---|---|
| Leave it loaded, as a diverged replica | Rejected. That state is only in memory, so after a restart without its peers the replica looks sound and can be chosen. It also holds heap, and the operator has to empty a whole server |
| Quarantine the whole directory | Rejected. The server's other shards may be needed for their majorities |
| Copy its snapshot and log entries | Rejected. It needs no loaded state, but no command could read the result |
| Write its last state as a backup, then delete the replica | Chosen. `dev --restore` reads it, and the tombstone makes the decision durable |

After a `force` that only ends a wait, the returning replica is still a member, so it asks the leader for a new id (`ReplicaGone`).
It gives up its data only to a leader that has committed an entry. A returning server with higher terms can be elected by the replicas
of the other history, and without that condition they would all have yielded to it.

Routes of two unrelated groups are still ordered by the epoch and the time in their replica ids. Routes need some total order, so every
node keeps the same route, and only the other group notices the conflict. It reports it (`RivalReplica`), and both stop. Letting one group continue
was rejected, because that is a choice by the clock.

## Lost nodes

A replacement could not know which shards it had lost, so it assumed all of them during its first boot, and passed `/readyz` early after a restart.
The forced membership now lists the lost nodes. Making them learners was rejected: every replica would start its rebuild at once, past the
planner's limits on moves and capacity, and a spare server would wait for `replacement-delay-ms`. A new field would have needed a second decoder for
old logs and snapshots. So they are placeholders at the end of the encoded list, which `Membership.members` leaves out.

**A wrong guess.** The first version of the rule was "a higher epoch always wins, because the operator created it knowingly". Two runs that reach no common
server count independently, so the higher epoch can be the older history. [force-lineage.md](force-lineage.md) has the correction.

## The order of leaving and deleting

A returned replica at first saved and deleted itself, and then asked the leader for a new id. A restarted peer takes a deleted replica for proof of a later
membership. If that peer lost power in between, the membership could not commit, and the peer waited for it until an operator repeated `force`.
The replica now asks first, and stays as a diverged one until the route lacks it. A flag in the tombstone would have needed a new WAL record.
