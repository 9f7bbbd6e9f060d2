# Slow networks, phases and thread times in `bench`

## Problem

On loopback a round trip is about 20 µs, so one machine hid the cost of a task's 16 sequential hops. A run also gave only a
task's whole latency and the processes' CPU time. When the job fell behind, it could not say which phase grew, or whether a
thread was saturated, waited for a core or waited for the disk.

## The delay

| Option | Verdict |
|---|---|
| `tc netem` on loopback | Not tried: it needs root, and delays every other process unless all run in a network namespace |
| The relay of `verify` | Not tried: it has two threads per connection, so 4,000 for 400 clients of 5 servers, and it parses the handshake, which excludes TLS |
| A proxy inside `bench` | Rejected: the load generator's collector would pause the servers' heartbeats, and the proxy's CPU time would count as the clients' |
| A Netty proxy in a child process | Chosen |

A selector's timeout has a resolution of 1 ms, so a timer thread wakes the loops. A loop has at most one timer pending, and
releases everything that is due when it fires, so the wake-ups per packet fall as the load rises.

Single runs with 1,200 connections, packets of 800 bytes and a one-way delay of 2.5 ms, on 3 cores of a machine with a load average of 90:

| Packets/s | Least; median one-way time | Cores used |
|---|---|---|
| 5,000 | 2.54; 2.69 ms | 0.54 |
| 50,000 | 2.53; 2.95 ms | 1.32 |
| 80,000, the most that the sender's one core gave | 2.58; 9.0 ms | 1.70 |

## Phases

The worker's log gained the ends of the read and of the counter swap. The example's `dispatch!` functions take the parcel's value as an
optional argument, so the worker times the read without a copy of the application. The put is only a histogram: joining it to each task
would need a second log, and its percentiles already tell a slow put from a backlog in the channel.

## Threads

`schedstat` gives the times running and runnable exactly. Two further divisions have no counter:

- **Sending against other kernel time.** `/proc/PID/task/TID/syscall` says only `running` for a thread on a core, so it cannot be sampled for
  this. The servers give sockets and files their own threads, so the thread's name decides.
- **Disk against other waits.** Delay accounting (`task_delayacct`) is off by default. The state `D` is sampled instead, and only on the 9
  threads per server that write files, because the sampler's CPU time counts as the clients'.

## The proxy under the full job

On a 32-core AMD EPYC, `bench dispatch --nodes 5 --round-trip-ms 5 --clients 400 --warmup-s 50`, with 3 cores per server, 6 for the proxy and 11 for the clients,
sustained 30,000 tasks/s with no late task. The proxy used 3.3 cores, and with a round trip of 0 it raised the p50 from 24 to 41 ms.
