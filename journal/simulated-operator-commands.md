# Operator commands in random seeds

## Problem

Random seeds never changed the set of servers and never forced a shard. The restore check sent its own copy of the restore's requests, without faults, and
looked only at keys. `ForcedRecovery`, `NodeAdmin` and `ClusterRestore` were tested only by scripts on real processes.

## Options

| Option | Result |
|---|---|
| Repeat the commands' requests in the simulator | What the restore check did. It tests no planning, no repetition and no waiting, where the commands' own bugs are |
| Rewrite the commands as state machines | Not tried: about 900 lines of blocking code would become callbacks, for the tests' sake only |
| Run them on a second thread, in turns with the simulation | Not tried: the next option needs no thread |
| Give them a `BlockingClock` whose waits run the simulation | Chosen. One interface with five methods. Other faults go on as scheduled events |

## Deciding whether `force` lost a write

The simulator could compare the chosen copy with the committed log, and check the history only if nothing is missing. That would excuse a command that
chooses the wrong copy. Three scenarios therefore guarantee by construction that some remaining copy has every committed entry, and any loss in them is a violation.
The fourth allows a loss. A second workload with other names then shows that the recovered cluster keeps all its guarantees.

## Wrong guesses

- The first test for "the recovery is complete" required equal terms over four election timeouts. It failed 3 of 200 seeds: leaders move for balance, and with a long
  failure timeout the wait outlasted the limit for progress. A leader whose majority reports its term needs no wait.
- A loss at a random moment after a burst rarely caught a decision between two shards. The planted bug that drops such decisions was found at seed 65 once half of the losses
  followed the arrival of a decision. Before, a search of some dozens of seeds had missed it.
- Killing a restore at a random moment rarely hit the few milliseconds in which some servers have the cluster. Repeating a fifth of the successful commands finds that planted bug at seed 23.
- A stale position in the host marker showed only through a lost write, which needs about six independent choices to coincide, and about 1,000 seeds had missed it. The manual promises more
  than that: such a disk is quarantined without any peer. Checking that directly found the bug at seed 54.

## What it found

With a command in every seed, about 2,300 seeds gave six failures.

| Seeds | Cause | Outcome |
|---|---|---|
| 3 | A learner fetched snapshot after snapshot | [Fixed](bugs/k591-snapshot-reply-is-below-the-base.md) |
| 1 | A leader lost its disk and booted twice. Its route still named a live node, so `force` took the shard for reachable | Reachability now compares the incarnation |
| 1 | The cleanup of an interrupted restore ran before the write that created its file | Fixed |
| 1 | After a lossy `force`, a client had been told of an ack that its channel's shard never received. The value stayed held | Stated in the manual. Revoking every delivery of a dropped claim would also revoke them after a `force` that loses nothing |

One of some 3,000 later seeds stays a known issue. A returning voter saved and deleted its replica, while the third server was down and the leader could not commit its removal.
`RecoveryGate` takes a deleted replica for proof of a later membership, so the third server waited for it. Telling the two kinds of deletion apart changes a safety rule, and a second `force` ends the wait.
