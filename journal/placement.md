# Membership and placement without a metadata group

## Problem

The starting design kept the node list and the placement in a Raft group of its own, off the data path.

## Options

1. **A metadata group.** One more kind of group, with its own state machine, its own membership to
   repair and its own way to lose a majority. It would also hold a second copy of each shard's member
   list, which must then be reconciled with the one in that shard's log.
2. **A mergeable node list and a stateless planner.** Each node's description has a version, and copies
   merge by taking the higher one. The planner reads the committed memberships that leaders announce
   and asks for one step at a time, naming the membership that it expects.

We chose 2, by argument and not by measurement. Every decision that safety depends on is already in a
shard's log, so consensus on the node list protects nothing. Two planners at once can only waste a
move, and a leader heeds only the planner that it would choose itself.

The cost: two operators who drain different nodes at the same moment can both pass the check that
enough nodes remain. The planner then finds no target and leaves the replicas where they are.

## The planner keeps no record of a move

A move is "add a learner, then remove the surplus". Which replica is surplus is computed again from
the membership, so a new planner finishes what a dead one began. The first sketch counted replicas as
they stood, which would start several moves off one node before the first removal showed. Counts are
now those after all moves in progress. In the planner's test, growing from 3 to 7 nodes needs 109
copies at least, and the test allows 120.
