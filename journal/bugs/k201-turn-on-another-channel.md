# A turn on one channel overtook the puts of another

**Found by** a model that wrote none of the code, testing recorded histories.

**Symptom.** A thread put 1, 2 and 3 on two full channels, and then 4 on both in a `dosync`. The second delivered 1, 4, 2, 3.

**Cause.** The transaction waited for its turn on one channel per shard, and its permission to overflow covered all of them.

**Fix and cost.** Those of [the turn of a transaction](k52-puts-without-room.md#the-turn-of-a-transaction): a turn is for one channel, and nothing enlarges a fixed buffer.

**Test.** `TransactionTurnTest.turnOnOneChannelDoesNotOvertakeThePutsOfAnother` failed without the fix.
