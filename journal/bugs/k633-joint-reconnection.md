# Live clients lost their deliveries when they reconnected together

Found by a model that reproduced an observation of the journal. The reconnect timeout grows with the number of clients that disconnect together. A server counted only those
that had sent it a request, so 200 clients with one channel each looked like 60, and got 1.1 s instead of 4 s. The report blamed a count per event loop, but all loops of a server get each event.

A gateway now reports the end of a connection that had traffic to every live server. It uses the existing events, so it works during an upgrade.
With direct traffic it does not: each client then has a connection per leader, and would count several times.

`JointReconnectionTest` failed without the fix. The cost: the values of a dead process with over 25 clients return later than before, if its clients each used few servers.
A server cannot tell that from a proxy that has reset its connections.
