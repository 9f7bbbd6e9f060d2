# Backup and restore

## Problem

A backup must be one consistent cut across shards, taken under load. There is no global log or clock to cut at.

## Options

| Option | Outcome |
|---|---|
| A snapshot of each shard, at unrelated times | Half transactions. Not built. |
| Markers over the shard links (Chandy-Lamport), with in-flight `Apply` commands folded in | The first plan; rejected on paper, see below. |
| A read-only transaction on every key | Holds all keys for the whole copy. Not built. |
| Multi-version state, read at a timestamp | Single-shard writes have no timestamp, and versions cost memory on every write. Not built. |
| **Pause all leaders, then capture and resume each** | Built. |

Markers looked right and are not, for two reasons.

- Released values travel in reports, which are unlogged and unordered. A coordinator could commit, before its cut, a
  transaction that read what a participant wrote after its own. Every link message would need a colour.
- Clients order writes too. A worker that swaps a parcel and then acknowledges its task sends nothing over any link, so
  a marker cut can hold the ack without the swap, and the task is neither pending nor applied. Only a cut in real time
  prevents that.

## Decision

Each leader holds its inputs. When all have answered, the command tells them to capture and resume. All states were
therefore current at one instant, and the backup is what a power loss of the whole cluster would leave. Three things follow.

- The backup knows nothing of the transaction protocol. Outboxes and claims are restored as they are, and the links finish
  them. A restore only closes the sessions.
- The capture comes at the resume, not at the pause. No shard waits for another's capture, and a failed pause costs none.
- A leader's state is speculative, and the leader may be deposed. The answer to the capture is an ordinary output, so it
  waits for the commit and for a majority's confirmation.

The price is a pause of one round trip to the slowest server. A first round without shards keeps handshakes and class
loading out of it. On an overloaded machine (load average about 100 on 32 cores) it was 5 ms with 8 shards in one JVM, and
34 and 38 ms with 64 shards on three processes. The effect on request latency has not been measured on an idle machine.

## Details that mattered

- Closing sessions one by one hands each returned value to the next session with demand, and each close counts as a failed
  delivery. With hundreds of workers that would send healthy tasks to a dead-letter channel, so all demand is cancelled first.
- Snapshots could only be pushed to a stream, which would have needed a blocked thread or a temporary file per backup.
  They are now pulled, a chunk at a time.
- `ZipFile` does not check CRCs. The reader checks an entry's before it parses the entry.
- Retries had no delay at first, so one long hand-over could have used up all of them.
- A restore uploads first and creates the cluster last. An interrupted one therefore leaves no cluster, but a plain `init`
  would then have made one from partial snapshots. The directory now records the cluster id that it is reserved for.

## Checks

- The simulator takes backups under all its faults, and records each as a transaction that read every key.
  Two planted bugs, no pause and no wait for the commit, fail at seeds 6 and 45. At first the missing pause survived 548
  seeds, because the captures were too close in time for a transaction to pass between them; each node's step is now delayed at random.
- `BackupUnderLoadTest` restores a backup of the dispatch job, and derives every parcel, driver and depot from the tasks
  that are not pending. At full size: 41,155 tasks put, 1,018 pending, 18 of those held by the worker, no difference.

## Not done

A restore cannot change the shard count, or restore one shard into a running cluster. Backups are not incremental.

## Measurement

The dispatch job at full size (2,000,000 atoms, 50,000 refs, 64 shards), with a backup under load, a restore and an audit of every object.
Three servers and the clients ran on 4 cores of a machine that other jobs kept overloaded, so the times are rough.

```sh
mvn -pl harness -am test -Dtest='BackupUnderLoadTest#everyTask*' -DbackupScale=1
```

| State | File | Pause | Copy | Verification | Upload to 3 replicas | Audit |
|---|---|---|---|---|---|---|
| 797 MiB | 61 MiB; the job's text compresses well | 38 ms | About 25 s, with 14,395 tasks applied meanwhile | About 6 s | About 25 s | Passed |
