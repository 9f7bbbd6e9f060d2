# `offer!` failed on an empty channel

**Found by** a model that wrote none of the code, testing recorded histories.

**Cause.** Undecided transactions had reserved all room, and then put nothing.

**Fix.** An offer that only reservations block waits until those claims end, like a close (`ChannelChanges`). It does not wait for an unreachable coordinator.
Ignoring reservations would let an offer overfill the buffer.

**Test.** `ChannelChangeTest.offerOnReservedRoomFailsOnlyIfTheTransactionPuts` fails without the fix.

**Cost.** Such an offer takes a further round trip, and new transactions on the channel park meanwhile.

**With a lost coordinator** the offer still returned nil, although that transaction may have returned without a put. It is now refused as unavailable, also if it
was already waiting. `ChannelChangeTest.offerOnRoomOfALostCoordinatorIsRefused` failed without that.
