# A client of an earlier `force` stopped the shard of a later one

**Found by** a model that wrote none of the code, testing the fixes of storage and recovery.

**Cause.** Two recoveries with one epoch have equal terms, so a receipt from the first looked like proof that the second had lost writes.

**Fix.** A receipt names its recovery, and one from an earlier recovery counts as an accepted loss. The recovery gate now recognizes a later recovery by
replica ids alone, because accepting a loss can move a term into a later epoch.

**Test.** `RepeatedForceTest.clientOfTheEarlierRecoveryContinuesOnTheLater` fails without the first change, and `originalGroupRestartsAfterItHasAcceptedTheLossOfARecovery` without the second.

**Cost.** One byte per receipt, and five on a forced shard.
