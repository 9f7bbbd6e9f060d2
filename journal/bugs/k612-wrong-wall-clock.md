# One wrong wall clock deleted or hid values

**Found by** a model, as a tester of real processes.

**Symptom.** A clock two days ahead deleted new values. One that had been a year ahead broke later seeks and expiry. One a minute behind made a subscription skip values.

**Cause.** A leader stamped and expired values by its own wall clock.

**Fix.** `ClusterClock` overrules a clock that the median of the nodes contradicts, and retention ends by a time that most clocks have reached. A value with a time in the future expires with its successors. See [the design](../early-deletion.md).

**Cost.** Retention ends up to a ping later. A single server that sees its clock jump ahead keeps values up to an hour longer, and a seek can repeat the values from its jump on.

**Test.** The three `clockThat...` cases of `EarlyDeletionTest` failed without the fix.
