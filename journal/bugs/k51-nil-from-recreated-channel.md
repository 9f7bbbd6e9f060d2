# A take returned nil from an open channel

Found by a model that wrote none of the code, checking histories. A late notice of a deletion also ended a take that had started after the
channel was created again. A late `NOT_FOUND` for earlier demand did the same.

The notice now carries the session's next sequence number at the deletion, and each take records the client's at its start. A take ends only if a
request that was sent after its start preceded the deletion. A count of ended demand would not do: a new take can inherit the unit of a cancelled one.

`TakersTest.lateNewsOfADeletionEndsNoTakeThatStartedAfterIt` fails without the comparison. The cost is one number in the notice and in the snapshot.
