# The rate fell under overload on 30 servers

**Found by** the scaling benchmark: 158,000 tasks a second fell to 50,000, with the loop of the busy keys saturated.

**Cause.** Timers took a message that waited in a queue for a lost one. Every waiting attempt caused a vote every 200 ms, and a proposal and a grant every 250 ms.
A vote that arrived after its attempt had ended made the coordinator log an abort, and a forwarded call became a further attempt every second.
So a saturated coordinator's work grew with its backlog.

**Fix.** Those timers repeat a message only after the other leader has answered a later ping (`LinkRoundTrips`). Links deliver in order, so the message has then been
handled or lost. A backoff per attempt would still repeat queued messages, and would slow the recovery from a loss.

**Tests.** `TransactionBacklogTest.waitingTransactionsCostTheirCoordinatorNoFurtherMessages` and `messageIsRepeatedIfItIsLostAndNotWhileItIsQueued` failed without the fix.

The fall also shows on one machine, with three servers and the clients on 4 cores of a loaded host. The runs alternated, and every audit passed. The run on 30 servers was not repeated.

```sh
bin/lockstep bench dispatch --mode async --in-flight 40000 --scale 0.02 --shards 16 --worker-processes 1 --clients 8 --warmup-s 10 --duration-s 20 \
  --server-jvm-option=-Xmx3g --server-jvm-option=-XX:ActiveProcessorCount=2
```

| | Tasks a second | Redeliveries |
|---|---|---|
| Before | 246; 766; 214 | 23,377; 5,614; 13,551 |
| After | 3,249; 3,331; 3,572 | 0; 0; 0 |

**Cost.** A message that is lost without a change of leader or connection is repeated 50 to 250 ms later than before.

**Recovery from a lost majority** does not stall with the fix. Seven servers and the clients kept 2.9 to 3.5 of 4 cores busy. The runs alternated, and every audit passed.
The later version also has the other fixes since 0.2.0.

```sh
bin/lockstep bench dispatch --nodes 7 --shards 32 --rate 150 --scale 0.02 --worker-processes 1 --clients 8 --warmup-s 15 --duration-s 35 --lose-majority-at 3 --recover-after-s 10 --seed 1 \
  --server-jvm-option=-Xmx1g --server-jvm-option=-XX:ActiveProcessorCount=2 --server-jvm-option=-XX:TieredStopAtLevel=1
```

| Rate | Seconds from the restart until calm: 0.2.0 | After | p50 in ms: 0.2.0 | After |
|---|---|---|---|---|
| 150 | 15.2; 14.7 | 16.1; 18.4 | 15; 14 | 48; 61 |
| 500 | 16.4 | 21.8 | 61 | 114 |

The backlog drains at about the same rate, but starts 1 to 4 s later. That delay and the higher median were not traced. At 500 a second the servers send 44 packets per task in place of 29.
