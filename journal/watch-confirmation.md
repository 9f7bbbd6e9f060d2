# Watch events that outlive a connection

## Problem

A watch may skip only when it is 65,536 events or 32 MiB behind. But replicas kept only a shard's last 4 MiB of events, and the
leader forgot an event once it was sent. So a change of leader or gateway could skip 38 commits, which the simulator found.
Its checker also excused every skip of 64 versions or more.

## Options

| Option | Outcome |
|---|---|
| A fixed buffer of 32 MiB | Rejected: it would be in every replica and snapshot, always |
| The leader keeps sent events until credit returns | Rejected: credit shows only that a socket accepted them, and the next leader has nothing |
| Log each client's position | Rejected: one command per watcher |
| Drop the prefix that all clients have confirmed | Rejected: one absent watcher of a quiet object would retain a busy object's events, which then evict its own |
| Clients confirm to the leader, which logs the lowest position of each object | Chosen. At most one message per client and shard every 250 ms, one command per shard every 200 ms, and nothing without events |

A deletion ends the watches, so nobody is known to need it and the events before it. They stay until the buffer or its memory pool evicts them.

In `WatchTest`, 30 MB of unreceived events survive a new connection and a new leader. After the confirmation the shard's state is below 300 KB.
The checker no longer excuses a skip by its distance. The effect on the rate of a watched atom was not measured.

## Values that outgrow the client

A client keeps each watched value, as the next event's old value, and other clients can enlarge it. Ending the watch would lose all later
commits. Instead the client drops an event that does not fit, reports that once, and keeps the old value. The watch is then simply
behind: it gets one event when a smaller value arrives, or when memory is free and it has fetched the current one.
