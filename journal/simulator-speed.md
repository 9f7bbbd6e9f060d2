# The speed of the simulator

## Problem

A seed took under 0.3 core-seconds when the simulator was written. With topics, gateways, commands and replay checks it has 440,000 events on average, and
takes about 3, so 100,000 seeds take over 80 core-hours. The goal was a factor of 2 with the same execution and checks for each seed. **It was missed.**

All figures are from a shared virtual machine with 32 cores and a load average of 60 to 100, from one run each. They show no difference below about 10%.

## Profile

| Part | Share of the simulating threads' time |
|---|---|
| Capturing and encoding a replica's state, to compare it with the others | 11 to 16% |
| `SnapshotReplayChecker`, half of it reflection | 11 to 15% |
| The history checkers | About 1% |
| The rest: production code and the models | About 70%, and no method has over 5% |

The first guesses were wrong. Logging is off and formats nothing, no Clojure is compiled, and no lock showed in the profile. Interface dispatch takes 10%, spread over hundreds of call sites.
Garbage collection adds 6%. A new JVM compiles for about 3 core-minutes, so short runs are much slower per seed.

## Options

| Option | Result |
|---|---|
| Java 17, G1, 28 threads in one process | 3.1 core-seconds per seed while the machine was idle. At the lowest priority beside other work, it completed 5 seeds in 40 s. Presumably each pause waited for a thread that had no core |
| Java 25, serial collector, huge pages, compact headers, 7 processes of 5 threads | 5.9 µs of CPU per event, or 2.6 s per seed, and no such stall. Chosen, with 5 processes of 8 threads |
| The Graal compiler | 100 s for 35 seeds, against 97 s with C2 |
| `TrustFinalNonStaticFields`, `TypeProfileWidth=4`, `InlineSmallCode=1000` | 101 s for the same seeds |
| Snapshot buffers that start at 4 KiB and are reused, an event heap in arrays, fewer pairs in `StateComparator`, no scan of the directory for a rename | Seeds 1 to 60 allocate 595 MB each, down from 898 MB, and have the same fingerprints. 5.7 µs per event, which is within the noise. The changes were measured only together; the first buffer alone had been 28% of the allocated bytes |
| Compare states less often, or shorten idle virtual time | Rejected: it checks less |

## Long runs

```sh
export LOCKSTEP_JAVA_OPTS="-XX:+UseSerialGC -Xms7g -Xmx7g -Xmn5g -XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders"
for index in 0 1 2 3 4; do
  nice -n 19 bin/lockstep simulate --first-seed $((1 + 20000 * index)) --seeds 20000 --threads 8 >"seeds-$index.log" 2>&1 &
done
```
