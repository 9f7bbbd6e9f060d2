# A closing client put part of a transducer's outputs

A model that wrote none of the code suspected this from reading `SessionTable.closeSession`. Another, testing history, showed it: a put
"failed with no effect", and takers got outputs 3 to 5 of 0 to 5.

Outputs of one input that exceed 4 MiB are split over several requests, of which only the first waits for room. Cancelling the first, by an abandon
or the end of the session, admitted the others. And if another session's put had parked between the parts, the first could be admitted and the rest cancelled.

From format 3, a parked put and its parked continuations are admitted or cancelled together. `PutContinuationTest` failed without the fix.
The cost is a scan of the parked writes, only while a channel has a parked continuation.

## Open: another put between the parts

If the channel has room, the first part of a split put enters at once, and another put or a close can precede the next part. Only a step whose outputs exceed 4 MiB is split.
`PutContinuationTest.partsOfAPutWithRoomStayAdjacent` shows the put. No fix was built. Parking other writes until the last part would not stop a transaction that has already reserved its room, and would let a frozen client stall the channel.
The shard would have to store the parts aside until the last one, which needs a new request and memory beyond a session's limit on parked bytes.
