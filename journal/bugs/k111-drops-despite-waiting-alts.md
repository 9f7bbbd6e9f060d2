# Buffers dropped values while `alts!` takers waited

Found by a model that wrote none of the code, testing history: four threads waited in `alts!!` on a dropping buffer of 1, and got one of four values. Another, testing the fixes of channels, saw
`offer!` on an unbuffered channel fail although 16 calls waited.

The value of an `alts!` stays in the buffer until its poll, and the buffer did not allow for that. Nor did the shard know how many takes waited: a client sent one wait per channel, and none between
a notice and its poll.

A client now keeps one wait for each take, up to 256 per channel, and serves their notices together. From format 3, a dropping or sliding buffer holds one more value for each wait or notice, and drops
the excess when those end unused. Sending separate waits only on such channels would need every handle to know its buffer.

A wait's late news of a closed or deleted channel now ends only the takes that preceded it, as [for plain takes](k51-nil-from-recreated-channel.md).

`PutAdmissionTest.bufferKeepsOneMoreValueForEachWaitingAltsTake` failed without the fix; `each-waiting-call-counts-as-a-taker` in `lockstep.async.alts-test` covers the client. A burst for many calls
of one client costs four requests per value, not three.
