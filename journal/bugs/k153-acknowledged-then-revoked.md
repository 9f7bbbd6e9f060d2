# An acknowledged keyword made a thread's later acknowledgements fail

**Replaced.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

Found by a model that wrote none of the code, testing the fixes of channels.
After a pause of the process, each equal keyword from `alts!!` was refused.

**Cause.** The thread remembered its last delivery, which counted as revoked once the taker's epoch ended.

**Fix.** A finished delivery is not revoked with its epoch, and `alts!!` records its thread as `<!!` does.

**Test.** `JavaChannelTest.acknowledgedDeliveryIsNotRevokedWithTheHeldOnes`. Seen to fail without the fix.

**Cost.** None.
