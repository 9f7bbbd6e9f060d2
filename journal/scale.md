# Ten times the load

## Problem

The target is 300,000 dispatch tasks a second from 4,000 clients, with 20,000,000 atoms and 500,000 refs, on at most 30 servers of 8 cores. The calm p99 must be under 250 ms, and no backlog may remain 10 s
after the loss of a server. Release 0.2.0 reached 158,000 a second and collapsed, because one loop coordinated all busy keys. Pools, and cycles on a pool of threads, have not run on more than 13 servers.

## Questions that one machine leaves

In virtual time the protocol holds the load. The simulator charges nothing for a frame, and 20 servers on shared cores are starved, so neither answers these:

1. A server sends a frame to each peer in each cycle, so the cluster's frames grow with the square of the servers. Does a server still carry 10,000 tasks a second when it has 14 or 29 peers instead of 5?
2. Does the first pool, which coordinates 8% of all tasks, fit one thread, or do further pools take over?
3. Does the backlog after the loss of a server drain within 10 s?

The sizes are 6, 15 and 30 servers, at 10,000 tasks a second for each. A size is tried only if the one before it has held its rate.
