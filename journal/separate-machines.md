# Losing a machine, and not only a process

## Questions that one machine leaves

On one 32-core machine, a frozen server makes no task late at 30,000/s. Two things cannot be tried there.

1. Does that hold when a machine loses power or is cut off, so that its connections go silent, with a real network and TLS between all processes?
2. Does a power loss of all servers lose an acknowledged write? A killed process keeps its page cache, so only a machine that drops its unsynced writes tests the syncs.

The smallest cluster that answers both has five servers of 8 cores, as the target names, and four load machines of 8 cores: the 400 clients need 8 fast cores on loopback, and more with TLS and a network.
Release 0.3.0 runs on the same machines.
