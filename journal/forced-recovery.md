# Forced recovery, and moving disks

**Replaced in part.** [`force` is final](final-force.md), and a replica that it does not choose is saved before it is deleted. The epochs and the restart of links stay.

## Problem

A shard that continues from one survivor forgets an unknown suffix of its log, but others remember it. Clients have seen
higher log indexes, which halts the leader. Session, attempt and value ids would be issued twice. Link sequence numbers
disagree in both directions: a receiver waits for commands that the sender has trimmed, or ignores new ones as
duplicates. The lost replicas may also return, and they are a majority of the old group.

## Where the epoch goes

| Option | Outcome |
|---|---|
| An epoch field in sessions, replies, reads, routes and link messages | Changes the client protocol, and each comparison must remember the field. Not built. |
| Skip each counter by a guessed margin | No margin is safe, and the two ends of a link must still agree. Not built. |
| **The epoch in the top 16 bits of every counter** | Built. No client changed, and existing comparisons do the fencing. |

The cost is 8-byte varints and unreadable terms on forced shards only. Epochs are numbered across the cluster, not per
shard: a link takes the epoch of whichever end was forced last, and that must be higher than any it has had.

## Links

The first design had the command reconcile the links: fetch each healthy shard's outbox, apply it to the survivor, and
reset the counters. A crash of the command between two steps would lose committed effects, so the shards do it themselves.
Both ends keep their committed `Apply` commands as `Replay`, then send `DropAttempts`. Three wrong guesses, all found on paper:

- Dropping the other shard's claims first frees keys that a late `Replay` then overwrites. The drop must come after, in link order.
- Applying every `Replay` seemed to lose least. But a survivor that lacks the claim has been serving that key, and would
  lose a *new* acknowledged write. A `Replay` applies only while its claim is held, which also deduplicates it. So a complete
  survivor loses nothing, and an incomplete one loses only what it lacked.
- Following any message of a higher epoch would let a returning old leader join the new epoch. Only `Restart`, which only
  the forced shard sends, moves a link.

## Raft

The new group starts from a *seed* snapshot that names one voter. Publishing it is the commit point; deleting the old
replica first would risk the only copy. Old replicas find their ids removed in the new route, and delete themselves.

Two races let them elect a leader before that. A returning node could open its recovery gate on a pong before it had any
route, so routes now precede the first pong. And after a restart of all nodes nobody had the route until the forced
shard's leader announced it, so a node now derives one from its snapshot. That route must not open the gate: its single
voter would skip the check for a rolled-back disk.

A node used to delete its quarantine once it had no replica left to rebuild. After a restart of the whole cluster, routes
show the first placement, so the last copy of a moved shard could go. It now waits until every shard has a leader.

## Moving disks

File identities are in the metadata, the WAL manifest and each snapshot. A flag that turns the check off for one start
would stay in a unit file, and hide the next old disk. `adopt` rewrites the identities offline instead, after verifying
all checksums. It follows the chain of quarantined metadata past empty incarnations, which undoes any number of mistaken starts.

## Checks

`ForcedEpochTest` forces random shards, several times per run, during cross-shard transactions, failovers and replays of
old messages. With complete survivors no transaction is partial; with stale ones the test requires that some are, only
around forced shards, and that everything ends. 5,000 seeds of each kind pass. It found two bugs, both with stale survivors:

- A skipped `Replay` was treated like a proposal, and its claim was granted twice (seed 296).
- The survivor held a claim that a lost entry had granted. It served a new write to the key, granted the claim again, and
  the `Replay` overwrote that write (seed 43, once transactions discovered keys). A forced shard now withdraws its waiting claims.

`ForceCommandTest` covers a stale survivor with a
connected client, returning replicas, a quarantine and no survivor.

The whole-node simulator does not force, so a power loss in the middle of a force is covered by reasoning only. The dry
run could count lost link commands by comparing counters with the healthy shards; it does not.
