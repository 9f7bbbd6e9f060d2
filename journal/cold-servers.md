# A restarted server must not make tasks late

## Problem

A frozen server made no task late, but the other faults did. All runs here have five servers of 2 cores, 400 clients and 30,000 tasks/s
on an idle AMD EPYC machine, with the fault on the channel's leader. **Each is a single run**, and passed its audit.

| Fault | Late tasks; latest, ms |
|---|---|
| Reconnection, a slowed server, then a kill with a restart | 1,631; 2,359 |
| Rebuild | 18,708; 6,128 |
| Rolling restart | 122,437; 5,439 |

The scheduler's counts per thread and the servers' logs showed two causes.

1. **The optimizing compiler competes with the backlog.** For 3 s after a failover, C2 took 70% to 90% of a core on each survivor while its workers waited for one.
   A restarted server compiles for more than 45 s of one core.
2. **The first shard overloads a restarted server.** A follower runs none of a leader's code. At the first hand-over, 390 classes were loaded in 0.5 s, and C1 needed
   another 3 s for its share of two cores. A sixteenth of the load is too much for the interpreter, and the slowness detector ignores a node's own work.

## Options

| Option | Rebuild: late tasks; latest at the kill; latest at the first hand-over, ms | Verdict |
|---|---|---|
| Before | 18,708; 1,318; 6,128 | |
| C2 at nice 10, the lightest shard first, a longer pause after it | 9,199; 905; 5,276 | The priority and the order are kept |
| The same with C2 at 19 and background threads at 5 | 2,818; 602; 2,966 | Not kept: beside other processes both would starve |
| Nice 10, and less inlining (`FreqInlineSize=120`, `InlineSmallCode=1000`) | 241; 720; 1,999 | Kept. A task cost 256 µs, against 261 and 266 |
| **Also short turns: a cold server returns its shard after 150 ms of backlog** | 0; 606; 448 | Kept. It took 7 turns, 2.3 s apart |
| A synthetic workload at each start | Not built | It needs a client and a cluster inside each server, costs every start seconds of CPU time, and would not warm the application's functions |
| `-XX:CompilerThreadPriority` | Not run | It lowers C1 too, which the interpreter waits for, and warns unless the user is root |

## What failed

- **No evacuation to a cold server.** In the simulator's rolling restart, the last warm server then got every shard, and a call took over 1 s. Only the busiest shard avoids a cold server.
- **Two cold servers passed shards to each other** every 0.2 s, for 5 s. A cold server now returns a shard only to a warm one.
- **A rolling restart outruns the warm-up.** A server is a current voter 15 s after its SIGTERM, and warm after about 35 s, so the cluster got colder with each step: one run had tasks of 7.5 s.
  The manual asked operators to wait 40 s, which Kubernetes does not. Making readiness wait would have slowed every restart of an idle cluster, so a busy server waits at its SIGTERM instead.
- **A slowed server is detected later than a frozen one.** Under a quota of 20 ms in 100, the detector needed about 0.7 s by calculation, and 130 tasks were late. A delay now counts four times while there is a backlog.

## Results

In the last run of each fault, a slowed server went from 130 late tasks to none, and its latest task from 1,130 to 700 ms.

**The rolling restart is not shown to be solved.** Its one run with the wait at SIGTERM had 6% steal, was 4 s behind before the first restart, and had a second backlog of 2 s that we did not trace.
From the third restart on, no task took more than 570 ms. A step now takes 25 to 37 s instead of 15.

The simulator's test of the short turns first passed without them: the model charged a call to every server that was waiting for a sync. With that corrected, the slowest call takes 0.3 to 0.6 s, and 3.2 to 4.3 s without the turns.

## Next

- **60,000 a second** is limited by the clients: 176 to 190 µs on 12 cores in three runs, and 210 and 226 in the two last, which had 1% and 6% steal and reached only 49,200 and 47,300 a second.
  The runs had different hosts and commits, so a regression in the client is not excluded; the limit on handler threads changed in between. [Later runs](saturated-clients.md) compared the limits.
- **A survivor that has never led a channel** still compiles that code during the failover. A kill whose successor had led the channel before had a latest task of 259 ms, against 600 to 900.
- Loading all classes at the start was not tried. It might also spare the survivors the burst of compilation that they show when a peer returns.

## Wrong guess

We expected the compiler's priority alone to remove the first hand-over's backlog, because a run with three servers had fallen from 3,867 to 754 ms. That run had a tenth of the steal time of its partner.
