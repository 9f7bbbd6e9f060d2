# A timeout on an auto-ack `takeAsync` lost values

Found by a model that wrote none of the code, testing channels.
Up to 41 of 400 values were neither received nor left in the channel.

**Cause.** The acknowledgement was sent while decoding, before the future completed. The give-back after a timeout came too late.

**Fix.** It is sent only once the future has completed with that delivery.

**Test.** `JavaChannelTest.takeThatIsCancelledWhileDecodingAcknowledgesNothing`. Seen to fail without the fix.

**Cost.** None.
