# The rules of old formats are frozen in one package

## Problem

A log replays correctly only by the rules that wrote it. Up to 0.3.0 those rules stayed in the live code, as version tests in ten files.
Format 4 deletes a dozen commands and operations, and later formats will change the rest. An upgrade must still need no backup and no
clean stop, and a follower may apply old entries long after its leader has moved on.

## Decision

`shard.legacy` has its own command, operation, result and link records, and its own rules for channels and transactions. A state machine
starts in it, and leaves it at `SetFormatVersion` 4. A leader converts its state before it appends that command. If it loses the entry,
its state is rebuilt from the log like any other.

**The conversion ends every session.** No client of protocol 3 can connect, so those sessions would only time out. This has three effects.

- The conversion is mostly a series of old commands. After them a channel has only values, locked deliveries and reservations of transactions.
- The package omits all that only a client could observe: results, watches, sequence numbers, bound requests, withheld results and
  untaken puts. It keeps only the count of link commands that those cause.
- Workers need not wait for a taker timeout after the upgrade.

Two steps go beyond the end of a session. A parked put enters its channel: its outcome is unknown to its client either way, and a `put!`
without a callback has nobody to repeat it. Staged parts enter their channel if they are accumulated, since they may hold inputs whose puts
have returned. Release 0.3.0 dropped those with their session.

**The sender converts its outbox.** Only leaders send, and every leader has converted, so no receiver ever gets an old link command.
Each command keeps its sequence number. A step of format 1 becomes an abort: an attempt executed only after all participants had received
its steps, so a step that still arrives belongs to one that never will. The receiver keeps its granted claims, with their locks and
reservations, and so a committed put still reaches an unbuffered channel.

**Shared, because their rules are unchanged:** objects, bundles, TTLs, the clock, `Effects`, `Footprint`, and a channel's values, which moved
to `ValueQueue` for this. No value is copied or encoded again. Whoever changes one of them first copies it into the package.
`LegacyReplayTest` fails otherwise.

## Options

| Option | Why not |
|---|---|
| Require a clean stop, or a backup and restore | A cluster that has crashed could not be upgraded, and a lagging follower still has old entries |
| Copy the packages of 0.3.0 | Over 6,000 lines, with sessions and watches, and a conversion for every parked request and result |
| Subclasses or hooks in the live tables | Perhaps half the lines, but live code would keep a seam for each old rule, and every change to it could alter a replay |
| Share the tables of transactions too | About 600 lines fewer. They are the most likely to change in the next format |
| Write no snapshot before the conversion | About 200 lines fewer. A shard without a majority would then keep the shared WAL from being shortened |
| Convert through a snapshot of format 4 | Twice the heap for the values, at the start of a server |

## Cost, and a wrong guess

I expected 1,700 lines, and the package has 3,190, of which 730 are imports and blank lines. The rest of `shard`
lost 1,450, so the server grew. The package goes as a whole when support for formats 1 to 3 ends.

Each settlement of a drained channel raised its match count, which decides the next taker and whether an undo succeeds. So even operations
without an effect must settle their channel exactly as often as they did.

## Evidence

A recorder in each release's state machine wrote the entries and snapshots of its shard tests and its simulator. After each recorded
snapshot, the replayed state had to equal the release's, in the channel sections and after the conversion. One time in ten the replay then
continued from a snapshot that the package had written. The format 1 transactions of the later releases' tests are included.

| Release | Simulator seeds | Commands | Comparisons | Differences |
|---|---|---|---|---|
| 0.1.0 | 50 | 1,014,025 | 252,666 | 0 |
| 0.2.0 | 50 | 1,094,499 | 261,453 | 0 |
| 0.3.0 | 150 | 2,343,762 | 513,858 | 0 |

Every command and operation occurred. The fixtures `format-N-logs.zip` are 110 of those runs, chosen to cover many kinds of command in few bytes.
