# Operations overtook a waiting put

A model, as tester, showed three cases with no fault. The first was [a documented limit](k385-waiting-alts-put-has-no-value.md), which two tests asserted.

| Symptom | Cause | Fix |
|---|---|---|
| `poll!` returned nil although a put clause waited, and a later put came first | A reservation had room, but no position | From version 5 it has [a position](../positions-of-reservations.md) |
| `lsa/chan` passed an earlier `deleteAsync` behind blocked puts | A creation and a change of the TTL bypassed the channel's queue | Both join it |
| The callback of a put that a transducer filters out ran before that of an earlier put | The shard answers an empty `PutAll` at once | The client completes it after the earlier writes |

**Cost.** Once a waiting put clause has room, later puts and the polls of an empty channel wait for its value. That is one round trip,
or up to the taker timeout if its client is frozen.

**Tests.** Four cases of `ChannelOrderTest`, and the cases of `ChannelOperationOrderTest`, failed before.
