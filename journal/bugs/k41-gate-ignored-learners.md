# The recovery gate ignored learners

Found by a model that wrote none of the code, testing replication. With voters A and B and a learner X, B crashed, A promoted X, and the two
acknowledged 100 writes. A was rolled back, and elected a leader with B while X was down: the atom read 0.

## Cause

The gate waited for the voters of the latest membership that it could see. A later membership can commit without any sound
one of them, if a promoted learner completes the majority.

## Fix

It waits for learners too. That also covers a third server that is up but slow to report.

The same mistake had a second form. After `force` a shard has one member, which adds the others alone. Rolled back to that time, it
led at once. It now [waits for every node](k43-quarantine-as-evidence.md#a-rollback-to-just-after-force).

## Test and cost

`LostWritesTest.rolledBackReplicaWaitsForALearnerThatWasPromotedSince` failed without the fix. After a full stop, a shard also waits
for a server that has only a learner.
