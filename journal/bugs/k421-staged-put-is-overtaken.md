# Later writes overtook a large transducer step that had waited

**Replaced.** Channels now [accept only stateless transducers](../stateless-transducers.md), and a put is one request.

A model that wrote none of the code found this, testing the staging of `PutPart`s. A step of 24 MB waited on a full buffer. A later put or
transaction was delivered before it, and `poll!` returned nil. The admitted parts left the parked writes while the rest was still in the client.

The reservation of a first part that had parked is now exclusive: the channel has no room until the last part, and polls wait for it.
The flag is a bit of the reservation's sequence number, so snapshots and taker expiry need no new state.

That alone can deadlock: the next part can wait in the client behind 8 MiB of puts that wait for this one. On an unbuffered channel, a plain reservation
could already block those puts. So the leader releases the room of a put whose next part has not arrived for 3 s. Its outputs stay together.

Undoing the staging was rejected: a close would again cut a step short, and other puts would land inside it.

The tests in `PutPartTest` for a put that had parked and for an overdue part cover this. All but `overduePartBlocksNoPutAndSurvivesAClose`, which guards
the new wait, failed without the fix. The cost is that a frozen producer can delay the channel's other writers by 3 s.

## A slow last part

At first a poll waited at most 1 s, and missed a step whose remaining parts took longer. It now waits for as long as parts keep arriving.
`PutPartTest.pollWaitsForASlowLastPart` failed without that. The cost is that such a step can delay an `alts!` for 2 s instead of 1 s, and make a `poll!` time out.

## Open

Polls and later writes pass a step that stalls for 3 s. Without that limit, the deadlock above returns. `PutPartTest.pollWaitsForAnOverduePart` is expected to fail.
