# A transducer's inputs entered the recreated channel

**Replaced.** Channels now [accept only stateless transducers](../stateless-transducers.md), and a put is one request.

Found by a model that wrote none of the code, testing the fixes of channels.
They had been put before `delete!`, and arrived at the next `close!`.

**Cause.** Closing flushes all transducers of the name, and `delete!` reset none.

**Fix.** `delete!` discards the inputs of this client's transducers.
For a deletion by another client or a TTL, the reply to a put without outputs has the channel's id, and later puts carry it (`PutAccumulated`).
The shard refuses another id. The client then discards the state and transforms the refused inputs again, in order.
Only transducers that can hold inputs send it. Otherwise the close of a stale `(take 1)` handle would overtake its repeated put.
The client adopts an id only from the reply to its latest put, since a put without one could be accepted by a new channel, and its input must not be discarded.

**Test.** `failure_test.clj`: `deleting-a-channel-discards-the-inputs-of-its-transducers`; `transducer_test.clj`: `inputs-are-deleted-with-their-channel` and the two tests of a recreated channel. Seen to fail without the fixes.

**Cost.** A new logged operation. A pending put keeps its input until the reply.
