# Logging values as deltas

## Problem

A dispatch task changes two or three fields, but the log carried whole values. Counters in the leader gave about 2,400 bytes per task
and replica: 1,280 in `Execute`, 600 in the participants' `Receive`, 360 in the put, and 160 in `Begin` and `Propose`. On separate machines
the network's tunnel costs CPU time per byte, and snapshots, catch-up and the WAL all grow with the log.

## Options

| Option | Outcome |
|---|---|
| Log the call instead | Rejected in `replication-form.md` |
| Compress entries | Not built. An entry has about five commands and does not contain the previous value, so little repeats |
| A structural difference of the decoded values | Not built. Followers would need Clojure |
| Common prefix and suffix of the bytes | Not enough: `conj` changes the count at the start and appends at the end |
| **Ranges kept at the same offset, and a common suffix** | Built, as `ValueDelta` |

A delta carries the length and checksum of its base. A participant's deposed leader refuses one that does not match, as it refuses any
command that contradicts its state, and on the committed log a mismatch stops the server.

Values above 2 KiB are always logged in full, although they would gain most. Batches, backpressure and the WAL's budget count log bytes. A
delta of 20 bytes for a value of 1 MiB would make a replay take hours.

## Results

One run each at 3,000 tasks/s, in bytes per task:

| | Before | After |
|---|---|---|
| Log, on each replica | about 2,400 | 1,210 |
| Between servers | about 5,700 | 3,300 |

The second row has about 200 bytes more of Raft headers in the later run, whose batches were smaller. Zipf swaps of 200 bytes did not change:
294,000 and 363,000/s before, 308,000 and 344,000/s after, alternating. The gain in the dispatch job's CPU time was below the noise of the host.

## Costs, and what remains

- The WAL's budget now holds twice as many tasks, so a restart replays more of them.
- After a forced recovery from an incomplete copy, a replayed delta is skipped if the copy lacks an earlier write under the same lock. A whole
  value would have been applied. That case already returns the shard to an earlier state.
- The expected 820 bytes were not reached. A transaction's result is retained for resends, and is logged in full unless it equals a value on
  the coordinator. The job returns its driver, about 280 bytes. Names are another 300, and could be indexes into the footprint.
