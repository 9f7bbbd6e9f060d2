# Cycles on a pool of threads

## Problem

A server had one network thread, one WAL thread and a fixed number of shard loops, each a thread with a fixed set of shards.

- At the highest rate the loop of the channel's leader was the limit, while a third of the cores idled.
- Every message passed three threads, also on an idle server. Spinning hid that for one caller, at 28 ms of CPU time per task.
- The length of a cycle came from the commit latency, the number of active connections and the number of peers.

## Design

Loops are serial queues, one per shard, and a pool of threads runs their turns. The network loop and the WAL are two more loops.
`CycleScheduler` has the one rule: a cycle has a deadline, and a thread is added only for work that would miss it.

`data-path.md` rejected running shards on the network thread, because one slow function would stop them all. Here the network loop belongs to no
thread. A monitor notices a turn that takes too long, and another thread takes over the other loops, as in Go's scheduler.

The simulator does not run the pool. Its loops stay independent, which allows every order of turns that the pool can produce.
