# A crash during a peer's pause looked like a firewall

**Replaced.** [Restart proofs](../restart-proofs.md) have replaced the witness.

**Found by** a model that wrote none of the code, testing storage. A regression of the second fix of k1.

**Symptom.** One server was killed at the end of another's pause of 2.5 s. After a later restart of the third, every shard waited for the killed one.

**Cause.** A server ends its reports to a peer that is silent for 2 s, so the paused witness saw no exit. It then found the port
refused soon after the last ping, and took the missing exit for the sign of a firewall.

**Fix.** A missing exit proves nothing after a boot has announced the end of its reports, until a ping shows that it has run since.

**Test.** `WitnessTest.witnessVouchesIfTheThirdServerCrashedDuringItsPause` failed without the fix for pauses of 2.5 to 3.4 s.
`firewallThatRejectsDoesNotHideAWholeBootAfterAPauseOfTheWitness` checks that the detection resumes.

**Cost.** The open case of k1, a peer that is already silent when the rule begins, can now start after 2 s of silence instead of 3.75 s.
