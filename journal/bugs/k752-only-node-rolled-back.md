# A disk was rolled back to when its server was the only node

**Found by** a model, as tester of the fix for K613, with real processes.

**Symptom.** A cluster grew from one server to three, and the first disk returned to a snapshot from before that. While the others were paused, that server acknowledged 98 swaps on the old state.
They then made it quarantine its files, but one shard stayed unreachable, although it had a leader and `status` said that it serves requests.

**Cause.** Such a disk names no peer, so its gate waits for none, and it elects itself. Its random term was higher than the real leader's, so its route replaced the real one on every node.

**Fix, of the outage only.** The route of a sole member precedes any route of the same group and term skip that has added members since, whatever their terms.

**Test.** `RouteTest.rolledBackSoleMemberPrecedesItsGrownGroupInAnyTerm` failed without the fix.

**Cost.** None.

## Open: the server serves the old state until a peer connects

`RolledBackDiskTest.onlyNodeThatIsRolledBackServesNoStateFromBeforeTheClusterGrew` is expected to fail. Nothing on that disk differs from a cluster that still has one server.

| Option | Outcome |
|---|---|
| Wait for peers after each start of an only node | Rejected. It delays every such start, and a longer partition defeats it |
| Skip terms when the first peer appears, so that the grown history always has the higher ones | Rejected. The rolled-back server makes the same skip when it learns of its peers |
