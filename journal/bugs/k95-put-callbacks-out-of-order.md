# `put!` callbacks ran out of order after a change of leader

Found by a model that wrote none of the code, testing channels. The values stayed in order.

A new leader answers a parked put when it gets room, and an earlier put that had already succeeded only when that is sent again. A successful put implies that its predecessor
is decided, so the client now holds that result until the predecessor's has arrived. Other results are not held: a put on a closed channel rightly ends before a parked one.

`QueuedPutsTest.putsCompleteInOrderAfterALeaderChange` failed without the fix, which adds one field to a request.
