# A closing client put part of a transducer's outputs

A model that wrote none of the code suspected this from reading `SessionTable.closeSession`. Another, testing history, showed it: a put
"failed with no effect", and takers got outputs 3 to 5 of 0 to 5.

Outputs of one input that exceed 4 MiB are split over several requests, of which only the first waits for room. Cancelling the first, by an abandon
or the end of the session, admitted the others. And if another session's put had parked between the parts, the first could be admitted and the rest cancelled.

From format 3, a parked put and its parked continuations are admitted or cancelled together. `PutContinuationTest` failed without the fix.
The cost is a scan of the parked writes, only while a channel has a parked continuation.
