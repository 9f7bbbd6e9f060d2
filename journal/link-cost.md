# The cost of ordering across shards

## Problem

A dispatch task has 2.1 to 2.3 participants, and each costs three messages and two commands on three replicas. In a profile of 0.3.0 at its peak
that was about 35% of the servers' CPU time. No method had more than 1.3%. The largest leaves were first accesses to objects that were last used
a commit earlier, and codecs: a decision's effects were encoded three times and decoded five times. The aim was a third of that cost. It was missed.

## Method

A scratch benchmark ran 16 leaders and 32 followers on one thread, with 300,000 objects of 300 bytes, a trivial function, 200 tasks per round,
commits of three rounds, and 10 KB of other garbage per task. Its time includes sessions, channels and objects, and no Raft or sockets.
Two versions ran in one JVM, in alternating windows of 32,000 tasks. The machine was shared: one version took 20 to 38 µs per task in
different runs, and two copies of one version in one run differed by up to 4%. So only the two figures of a row are comparable.

## Changes

| Change | Before, µs | After |
|---|---|---|
| One envelope per target shard and cycle; a held message is encoded when it is created | Not measured alone | |
| The outbox keeps bytes, and a coordinator's followers do not decode the participants' effects. Separate runs, with faster codecs too | 34.3 | 31.7 |
| A key with one ticket has no queue; remote objects leave their table with the acknowledgement; no scan for retransmission before one can be due | 33.4 | 32.8 |
| A participant logs the bytes that it received; a run reads each key once and groups its effects in one pass; parts are arrays | 24.8 | 22.4 |
| No tests against interfaces for commands and grants | 27.7 | 26.6 |
| A cycle's link messages are one batch, whose attempts, claims and objects are prefetched | 22.4 | 21.4 |
| Tables shrink only from 8,192 buckets. Resizing was 0.4% of a server's profile | Not measured alone | |

Transfers through a hub fell from 20.7 to 18.2 µs with the first five rows, and from 8.9 to 8.2 on the hub's own leader. The aim for that leader was 30% less.

On three real servers the stage is now about 23% of the profile, which has shrunk elsewhere too. That profile had 2 cores per server and 16 shards,
and the first had 4 and 64, so the two shares are only roughly comparable. The rest is flat again: codecs 7%, prefetching 3%, and many steps of 0.3% to 0.7%.

**Tests against interfaces.** Before JDK 23 a failed `instanceof` for an interface scans the class's supertypes, and a class caches only the last interface that matched
(JDK-8180450). `Receive` tested three interfaces that failed, and then a second that matched. The cost showed as the self time of a trivial accessor.

## A backlog

Zipf transfers with 64,000 in flight reached 99,000/s and then fell to between 4,000 and 15,000/s, until calls timed out. With 4,096 in flight they held 94,000/s.
What started the fall is unknown. Two costs then grew with the backlog:

| Cause | Share of the profile | Change |
|---|---|---|
| The end of a barrier advanced every ready attempt on its key, and each searched the queue for an earlier barrier. On one key all of them then run, but attempts on two pooled keys mostly fail again | 26% | Ready attempts are in a heap, and only those up to the first barrier are advanced. Barriers are a sorted set |
| Ticks visited every attempt: for the longest wait, for rerouting, for retransmission and for stuck keys | 23% | A scan waits 50 µs per entry. The one for stuck keys needs an outage |

Afterwards one run held 87,000/s, at the same 41 µs per transfer as with 4,096. The server's threads had changed in between. The simulator never showed
the fall, because it charges CPU time per message and these costs are not in messages. Dispatch with 64,000 tasks in flight did not show it either:
its backlog waits at the producers' puts.

Pacing the retransmitter alone failed a test. A scan pings, and only the next one repeats a message, so one further scan may follow an answer at once.

## What gained nothing

| Attempt | Result |
|---|---|
| The outbox as chunks of bytes, in place of one array per command | 26.3 and 27.4 µs against 26.0 and 26.7 |
| Prefetching claims and deliveries on followers | 25.9 against 25.8 |
| Whole decisions inside `Execute`, so that followers only copy them | 27 more bytes of log per task. Now `Execute` has the effects, and a follower adds the id and the position |

**Wrong guess.** The queue, the slot and the map node of a free key looked like the participant's main cost. Removing them saved 630 bytes per task and 2%, which is within the noise.

## Not built

- **One command per batch, and arrays of proposals.** With 16 shards only the channel's shard gets more than one or two messages from another shard in a cycle. A shared header would
  save a tag and a shard number. Records also keep the scripted tests able to hold or drop single messages.
- **Indexes into the claim in place of names.** They save about 90 of 600 logged bytes. But a name in the entry is in the CPU cache, and the claim's is not, and a
  follower could no longer prefetch the objects of commands that it has not applied.
- **Grants as undecoded bytes on followers.** Deliveries and puts must be applied at once. The rest is about 0.6% of the profile.
- **Fewer commits.** A grant that is not logged makes a new leader ask every coordinator before it serves a key, so a lost shard would stop others.
  Overlapping the commits of `Grant` and `Execute` moves the commit point.
