# The dispatch job on a slow network

**Replaced in part.** [Gateways and cycles](data-path.md) have replaced the connections and the pacing of each loop, and [sequencing](sequencing.md) has replaced the locks.

## Problem

Five servers of 8 cores completed 13,600 of 30,000 offered tasks a second from 400 clients, with half their CPU idle. The
machines were virtual, and their network a tunnel with a round trip of at least 3 ms, 10 to 20 ms under load. The tunnel's
thread on the channel's leader was at 100%.

## Runs

One run each, 30,000/s offered unless stated. The machines differ, so only large differences mean anything.

| Added | Loops | Handlers per worker | Data | Completed per second |
|---|---|---|---|---|
| Turns of 8 values; flushes merged | 3 | 10 | Full | 13,600 |
| One connection per pair of loops; polls paced by commit latency | 2, 3, 6 | 10 | 0.2 | 19,500; 14,600; 13,300 |
| | 2 | 40 | 0.3 | 19,800; with turns of 1, 20,500 |
| 3 polls per commit instead of 6 | 3 | 40 | 0.3 | 19,100 |
| 24,000/s offered | 4, 6 | 40 | Full | Both hold: p50 154 and 161 ms, p99 326 and 676 ms |
| The same with 3 polls per commit | 4 | 40 | Full | Builds a backlog: p50 1.3 s |
| Client frames half a round trip apart | 4, 3 | 40 | Full | 25,100; 24,900 |
| A whole round trip apart; a common coordinator; no spinning in busy processes | 4, 3 | 40 | Full | Holds: p50 226 ms, p99 457 ms; 27,000 |

## What each change does

- **One connection for both directions.** With one connection each way, TCP answered data with a bare acknowledgement. Those are
  now about a tenth of a node's peer packets. Turning off quick acknowledgements was rejected on paper: a sender with ten small
  segments in flight would stall for the 40 ms timer.
- **Pacing by commit latency** is negative feedback: congestion lengthens commits, which lowers the packet rate. The channel's
  leader sent its peers 2,000 to 6,000 frames a second, and the other servers up to 17,000 with 4 loops and 32,000 with 6. Hence the
  default of half the cores.
- **Turns of 8** cut the channel leader's frames to clients from 12,700 to 7,600 a second. Throughput did not change, because
  contention limited that run.
- **Frame spacing** cut its frames from clients from 32,000–36,000 to 26,500 a second in one run, and not at all in the other.
  Half a round trip was shorter than the 3.3 ms between one producer's puts, and gained nothing.
- **40 handlers per worker.** A handler is busy for about 11 round trips, so the benchmark's allowance of 100 ms was the limit
  in the first runs. It is now 400 ms.

## Contention was the other half

With 12,000 handlers throughput stayed at 20,000/s. Thread dumps showed nine handlers in `dosync` for each one in `deref`, against
the 2.5 that their round trips explain. `simulate contention`, ramping to 30,000/s, p99 in ms over the last two of 8 virtual seconds:

| Contended from (load × commit) | dispatch, 5 ms | dispatch, 15 ms | dispatch, 25 ms | zipf, 5 ms | zipf, 15 ms |
|---|---|---|---|---|---|
| Never | 37–38 | 635–888 | Backlog grows | 200–228 | Backlog grows by 15,000/s |
| 1,000 ms | 40–41 | 316–350 | Backlog level | 83–91 | 951–1,177 |
| 500 ms | 41–42 | 225–429 | Drains | 70–71 | 390–424 |
| 250 ms (chosen) | 40 | 196–397 | Drains | 63–65 | 447–496 |

So the common coordinator that `hot-keys.md` removed is back, but only for keys that are contended at the present commit latency,
and on the shard of the busiest such key instead of a fixed one. It costs up to 3 ms of p99 where it is not needed.

## Wrong guesses

- The system's TCP counters showed 100,000 packets a second, and peers were blamed. Half were the tunnel's own.
- The first spinner ran whenever a loop had under 10,000 events a second. It burned two cores on every load machine.

## Not built

- A blocked attempt keeps its other locks until an older one recalls them. The remaining tail had other causes; see `hot-keys.md`.
- Sending `Propose` before `Begin` commits would save one of a task's nine round trips.
