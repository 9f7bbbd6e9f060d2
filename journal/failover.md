# Late tasks after the loss of a server

## Problem

On five servers of 8 cores, the loss of the channel's leader made about 5,000 tasks late at 20,000/s, although no gap between
completions exceeded 241 ms. The target is none at 30,000/s. Nobody knew where the late tasks waited.

## Method

A temporary patch timed each task's stages in the workers: from its put to its handler, the `deref`, the `dosync` and the counter.
It also logged the servers' commit latencies each second. A sampler logged CPU and run-queue time by thread, packets, steal time and
a ping. Settings were read from a file, so that one run could compare several. A pause of all workers for 0.5 s made a backlog on demand.

The runs had 30,000 tasks/s and 400 clients, and passed their audit. Those from "Compilation" on used TLS. **The machines were noisy.** A server lost between 0
and 2 cores to steal, changing from minute to minute, and that alone doubled latencies. Each run was made once, so only the
comparisons within one run, and the causes seen in the traces, are reliable.

## Where the time went

Medians in ms, at the start:

| | Until the handler | `deref` | `dosync` | Its p99 on depots |
|---|---|---|---|---|
| Calm | 25 | 22 | 75 | 220 |
| For 7 s after SIGKILL | 330–510 | 30 | 130–210 | 530–970 |
| After the channel returned to the restarted server | 830–910 | 25 | 150–240 | 470–630 |

1. **The backlog drained slowly.** Late tasks spent 812 ms of 1,105 in the channel. With a server down the capacity was little above the rate.
   The event loop of the channel's leader was saturated: 72% running and 17% waiting for a CPU. Its commits took 25 to 50 ms,
   the others' 12 ms.
2. **The channel returned to a cold JVM.** That caused most late tasks: about 7,300 of the 8,300 on one load machine.
3. **Hand-overs under a backlog.** Once the first two were fixed, most transactions slower than 650 ms began within a second of a
   planned hand-over of shard 0 or of a shard with a hot driver.
4. **Lock waits** on depots and hot drivers. See `hot-keys.md`.
5. **Deoptimization.** See [Compilation](#compilation).
6. **SIGKILL was a silent failure.** The kernel took 0.8 s to free the heap before it closed the sockets. With huge pages
   it took 0.1 to 0.25 s.

No task waited for a client's backoff or a retransmission timer that the traces could show. An election took 10 to 45 ms.

## Leaders

| Change | Evidence |
|---|---|
| A busy shard stays with its successor, and the planner loads a restarted server in doubling steps | The channel's second stall, of 500 ms, is gone from the traces |
| Those steps take 25 s, not 8; only light shards; one move per 750 ms, not 250 | Shard 0 and the counter reached a server that was still compiling. A rolling restart went from 294,814 late tasks (five servers, 20 s apart) to 63 (three, 40 s apart) |
| The successor becomes the preferred leader as soon as the old one is back | While that caught up, the planner counted the channel as its load, and moved four shards to the real leader |
| A new leader decides that only after a second of counting its inputs | Without it, a shard that had just been handed over looked idle and moved again at once |
| A stopping server prefers a successor that has been up for 30 s | Not measured apart |
| Light shards move first, and a node's busiest never | Cause 3. The planner used to pick the heaviest, for the coldest server |
| While a node is down, only moves that relieve an event loop | An input of the channel costs a fraction of another shard's, so its leader shed shards whose loops were the least busy in the cluster |

## Packets

One run with a server down, in 16 s steps. "Backlog" is the 2 s that begin half a second after the workers resume.

| Clients' frames | Servers' frames or polls | Calm p50, p99 | Backlog p50, max | Thousand packets/s into the channel's leader | Ping |
|---|---|---|---|---|---|
| A round trip apart (before) | As before | 108, 218 | 340, 807 | 46 | 4–6 |
| A round trip apart | Polls 3 ms apart | 107, 207 | 235, 756 | 44 | 4–5 |
| 20 ms apart | As before, twice | 89, 158; 100, 200 | 92, 272; 144, 378 | 36 | 4 |
| 20 ms apart | Polls 3 ms apart | 83, 149 | 177, 473 | 34 | 3 |
| 20 ms apart | Polls 5 ms apart | 120, 220 | 137, 356 | 33 | 3 |
| 20 ms apart | **Frames 3 ms apart** | 96, 164 | 139, 330 | 25 | 2 |
| 20 ms apart | Frames 5 ms apart | 114, 196 | 133, 385 | 23 | 2 |

A fixed 20 ms would slow every caller that waits for its reply. So the server asks for spacing, and only when many clients are
active; a client grants at most five round trips. A rule like Nagle's was rejected, because the client cannot count the replies
that a connection owes it across resends. A controller on the frame rate would have reacted seconds after a failover.

Turns of 32 values instead of 8 took the other servers from 27,000 to 23,000 incoming packets a second, in different runs.

## Compilation

A failover takes branches that have never run, so C2's uncommon traps fire on every server. `-XX:PerMethodTrapLimit=0
-XX:PerBytecodeTrapLimit=0` compiles those branches too. Four runs on the same machines, alternating, each with a freeze and a SIGKILL:

| Options | Core-seconds of compilation per survivor, in the 5 s after the first freeze | Tasks later than 1 s |
|---|---|---|
| Default | Not summed | All 2,250,000; one server lost 2 cores to steal |
| Without traps | 1.0–2.1 | 0; the first freeze was at the end of the warm-up |
| Default | 2.1–8.1 | 179,498 |
| Without traps | 0.4–2.7 | 142 in the 40 s with the faults; then 7,235 during hand-overs to the restarted server |

The loops' CPU time was no higher without traps, within the noise. **The cost in peak throughput was not measured.** Two earlier
runs with these options seemed to show no gain, because steal hid it.

## Result of the first series

Two runs had 13,731 and 718,155 late tasks over three faults. The run without late tasks above was the
best of many, and did not repeat. A run with the old pause goal and no huge pages had 606,316 late tasks; the next, with a young
generation of 2 GiB and huge pages, had 504 (see `tail-latency.md`).

## Second series of runs

The same method, on one set of machines. One server was about 1.7 times as fast as three of the others, which lost up to 1.5 cores
to steal. Each run was made once.

The handlers are a closed system: 12,000 of them each need a `deref`, a `dosync`, the counter and a refill of their demand. Once that
cycle takes 400 ms, the capacity is 30,000/s. So a backlog drains only as fast as the latency *under that backlog* allows, and
whatever saturates first decides.

| Cause | Evidence | Change |
|---|---|---|
| The successor led 16 to 20 other shards | With 6 other shards, on the fast server, a freeze drained in 1 s. With 20, on a slow one, a power loss made 807,064 tasks late | The planner reserves capacity on the second voter. It needs no choice of that voter: the reserve moves the counter or shard 0 away too, if they can go |
| The reserved successor lost the election | That same run: the third voter won. The usual reason is that the dead leader's last frame reaches one follower only | `SuffixRelay`. Handing over after the election was rejected, because 400 clients would attach twice |
| Split votes | Two shards took 0.3 and 0.8 s to elect, and the transactions on them 1.4 s. Nodes detect a failure up to 70 ms apart, which exceeds the stagger of 50 ms | A later voter withdraws its pre-vote for an earlier one |
| Clients ignored the spacing | 100 producers sent 13,500 frames a second, not 5,000. A heartbeat flushed the frame and left its timer running, so each one added a timer | One timer per sender. 5,000 frames a second at a spacing of 20 ms |
| Half of the channel's loop was other work | 66% busy on a server that led little else, against 30% to 39% for its other loops | Client loops. 50% busy afterwards. The two client loops use 35% to 80% of a core together |
| Shard 0 and the counter shared a loop at 80% to 88% | The planner moved leaders only between unequal *nodes* | It also relieves a single loop. A follower now weighs 0.15 of a leader, as measured, not 0.4 |
| Hand-overs in the first seconds | The new planner had no loads yet, took the counter for idle, and moved it to the channel's leader. A planner that resumed from a freeze moved five more shards | No moves for 5 s after a failure or after the planner's own pause |
| Catching up | It added 450 to 700 ms of backlog where the successor was saturated, and 60 ms where it was not | `CatchUpLimiter`. Its gain was not measured apart |
| The attach | The first deliveries came 130 ms after the election | Clients resend right behind the attach. Not measured apart |

With all but the last, a freeze, a SIGKILL and another freeze made 1,037 tasks late, none of them at the SIGKILL.

The stall of 1.6 to 3 s at the first hand-over to a returned server did not appear in any of these runs; the slowest hand-over
that was looked at took 213 ms. The warm-up now starts only when the server is current on all its shards, but the cause remains a guess.

Capacity with one server down, in thousands of tasks a second, at an offer of 37,000. The variants took turns of 5 s in one run:

| Variant | Three turns | Adopted |
|---|---|---|
| Frames to peers 3 ms apart (before) | 35.9, 39.1, 34.6 | |
| Not spaced; the base of the rows below | 36.3, 38.8, 35.7 | Yes, below 7 servers. The calm p50 was 152 ms against 170 |
| Clients' frames at most 10 ms apart | 37.5, 36.3, 33.0 | |
| 10,000 frames a second from all clients, not 20,000 | 37.8, 36.7, 37.6 | Yes |
| Refills at an eighth of the capacity | 36.9, 37.7, 36.8 | |
| Polls at most 1.2 ms apart | 37.7, 37.4, 36.5 | |
| Spinning between polls | 36.8, 37.8, 35.5 | No. The calm p50 was 147 ms against 168, for one more core |
| Client loops poll 0.3 ms apart, not 1 ms | 38.7, 37.6, 36.3 | They are not paced at all |

The differences are within the noise, and the backlog was empty in some of the second turns. Every tunnel was 70% to 76% busy in
all of them, which is probably the limit. Compressing the frames to peers was rejected: zlib shrinks the log to a fifth, but mostly because
the benchmark pads its values with the alphabet.

## Result of the second series

The final runs used a second set of machines. Late tasks in every run there with the three faults:

| Commit | SIGKILL | Freeze | Power loss | Reconnection |
|---|---|---|---|---|
| 2ebb1c7, with the timing patch | 30 | 0 | 4 | 152,553, starting 23 s after the power loss |
| a00752c | 1 | 0 | 0 | 4,420 |
| a00752c | 0 | 0 | 4 | 194,783 |

**Membership changes were not solved.** The first series' run had 1,157 late tasks, without a rebuild. That of the second had 1,656,296, and one on the
first set of machines, where a server lost 3 cores to steal, had 576,225. The old and the new build never ran on the same machines, so a
regression is not excluded. The reserve is a suspect: it leaves about 20 shards to each of three servers, and in a rolling restart it hands
the channel back and forth between the two that restarted last.

Two earlier attempts from 3 servers did not hold the rate either. One had `-XX:G1RSetUpdatingPauseTimePercent=1`, whose refinement threads took a core
of each server, and ended in a lost majority because the script stopped a server that was still draining. Growing and shrinking copied the channel's log five
times, once to a node that gave it up at once; light shards and large imbalances now move first.

## Wrong guesses

- **Pacing and spacing were suspected of causing the calm latency.** Without them it is higher: no client spacing gave a p50 of 155 ms
  against 131, and polls 0.3 ms apart 185 against 137. A ping took 8 ms under that load, so nine round trips explain most of it.
- **The tunnel of the channel's leader was suspected.** Its ping was no slower than the others'. The loop was the limit.
- **More loops**, to isolate the channel. With 8 the job fell behind without any fault, and with 6 the ping rose to 10–17 ms.
- **TCP's congestion control.** CUBIC instead of BBR gave a p50 of 165–187 ms against 137.
- **Learners need no rate limit**, because the planner moves few at a time. A server with an empty disk gets 38 at once.
- **Earlier refills of demand**, at a tenth of the capacity instead of a quarter: the backlog lasted a second longer.

## Not built

- **A rate limit for learners and snapshots.** The limit for voters would make each replica take about 20 s, so it needs a budget per server.
- **Compiling the channel's leader code in advance.** A server that has never led a channel compiles on two cores for 1 s, or for 3 to 5 s
  if it has just restarted. Every server also recompiles about 15 hot methods of the replication path when a connection first closes.
  A warm-up would need real traffic through sockets at each start.
- **Weighing servers by their speed.** The planner counts inputs, so the fast server idled as the successor while slow ones led 20 shards.
- **Admitting resent puts in their original order.** After a freeze, each producer's puts arrive as one batch, so a task that was put at the
  moment of the failure can be the last of 12,000, and wait 800 ms.
- **A shorter failure timeout.** Detection is 200 to 250 ms of the 350 ms without deliveries. Collections pause a server for up to 55 ms here,
  and larger clusters already have false detections.
