# Permissions and quotas

## Problem

Any client could read, change or delete every object, and one team could fill the heap for all. [docs/permissions.md](../docs/permissions.md) describes the result.
The constraints: no request may depend on one shard, every route to a name needs a check, and the check may cost a dispatch task at most 1%.

## Decisions

| Subject | Decision | Rejected |
|---|---|---|
| Distribution | Shard 0 gives revisions, and exchanges whole copies with each shard. The higher revision prevails, so either side regains what `force` has lost. After `force`, shard 0 continues its revisions in the new epoch | The command pushes to each shard: an interrupted command, a shard that is down and a forced shard would each stay behind for good |
| A change | The command reads the policy, changes it, and sends it with the revision that it read, until shard 0 has a policy that the change leaves equal | A log command per kind of change: it needs a reply to tell a lost one from a repeated one |
| Completeness | One table lists every kind of request. An unlisted kind needs all permissions, and fails a test | An exhaustive `switch` on sealed types needs Java 21 |
| Transactions | The coordinator checks each name that a run resolves. The principal travels with a forwarded call | A check of the prediction at the origin denies unused names, and misses stored handles |
| `write` without `read` | `read` is checked where a stored value is decoded, so `reset!` works and `swap!` does not | `write` implies `read`: a grant would mean more than it says |
| Scans | Denied whole if the prefix overlaps an unreadable one | A filter gives a wrong total with no error |
| Revoked takers | The existing `ExpireTaker`, after which a client asks again and is denied. It also returns that session's other deliveries on the shard | A revocation per channel needs new messages and client states, for a rare event |
| Revoked watches | The leader stops the events and tells the client, which removes the watch | Removing it in the log: a client that was absent during a revocation and a new grant would see a deletion |
| Usage | Every replica follows the sizes of objects, and the leader reads those of channels and topics at a tick. Shards exchange sums as hints | A share of the quota per shard refuses a single channel at a sixteenth of it |

## Routes that the first design missed

- **A validator runs in the writer's transaction.** With the writer's permissions, one team could put a validator on a shared object that deletes the next writer's data.
  A stored validator now records its author. A lazy sequence that it stores, returns or throws would run later with the writer's permissions, so it may write nothing, and its result is reduced to a boolean.
  A stored comparator is the same route, and has no author.
- **`Attach` resumes any name** from the shard's buffer of events, also one that only other sessions watch. The positions are checked like a new watch.
- **Reads and watches wait** for grants, and would return a value that was written after the revocation. They are checked again after each wait.
- **A denied name after a miss** must not join the missing keys, because acquiring it never makes it available. The first version looped when a full channel was the only other miss.
- **A take from a subscription** took a denial for the end of a partition, found the partition alive, and asked again forever.

## Cost

Share of the servers' CPU samples, without the JIT compiler, in `bench dispatch` on 3 servers and 16 shards with TLS, 4 protected prefixes and a quota of 2 GiB.
Each row is one profile of 12 s on a shared machine, so a figure is good to about a tenth of itself. The two had different numbers of cores.

| Version | Grants | Quota | Total |
|---|---|---|---|
| One lookup per name; each request's growth is computed | 0.83% | 0.93% | 1.76% |
| The last prefix and principal are remembered; growth is computed only while a quota has less than 64 MiB or an eighth free | 0.66% | 0.28% | 0.94% |

Without a policy a check is a test of one flag, and no message is added. That was not measured by itself. With TLS a forwarded call carries its principal either way.

A new quota must count the present objects. One pass took about 50 ms for 125,000 objects and 250 ms for a million, on every shard at once.
In logged steps, one per tick, the longest took 11 ms and 27 ms.

## An independent test

A model that wrote none of the code tested it on 3 server processes with 16 shards, TLS and two clients' credentials, through the Clojure API and the command line.

| Check | Result |
|---|---|
| About 70 calls without a grant, and 24 with only `write,put` or only `manage` | None returned a protected value or put one in an error or a log, and the objects were unchanged |
| Reads, runs of asynchronous swaps, transactions, watches and a consumer, across 4 grants and 4 revocations. A server was killed or frozen during each revocation | All 7,768 calls between a revocation's return and the next grant were denied, and no later value reached a watch or the consumer. No call after a grant was denied. The owner got no error |
| Restart of all servers, a rebuild, `force` of all shards, and a restore to 5 shards | The grants held. All 291 reads of a revoked client around the `force` were denied |

A second model tried five more routes on 3 server processes with 4 shards and no faults, and found no leak: 10 foreign validators, set before and after the first grant; dead letters in both directions;
20 kinds of call on keys at a pool, and a watch there across a revocation; 56 Java calls; and 26 uses of handles that a transaction read from a stored value.
As documented, the owner is denied too if another team's earlier validator on its object breaks the rules, until it replaces that, or if a longer prefix is granted only to another team.

The first test fixed four gaps. Each has a test that failed before.

| Gap | Fix | Rejected |
|---|---|---|
| A forced shard enforced its older policy until its first exchange, and one that restarted empty had none | It serves no principal until it has seen a confirmed copy, or all copies | `force` carries the newest policy: it cannot read the uncommitted end of a survivor's log, and shards that only stop waiting for absent voters get no new state |
| A task whose write a quota refused used an attempt, and became a dead letter | Such a refusal is marked as a shortage, as is that of a full disk or heap, and a consumer postpones the value | Admitting every transaction that acknowledges: a worker that also puts its own tasks would have no quota |
| Parked puts counted for nothing, up to 32 MiB per session and shard | Their channel counts them | |
| The code of validators counted for nothing, up to 8 MiB each | Each bundle counts once per quota and shard | Counting it per object, which multiplies one bundle by millions of atoms |

### Overshoot

Sixteen threads wrote as fast as they could, and the parked puts came from one thread. Servers and clients shared 3 cores, so the rate was only 4 to 70 MiB/s, and a faster cluster exceeds a quota by more.
Each row is one run. The other team got no error in any.

| Writes | Quota | Usage at the end, of the quota |
|---|---|---|
| Puts of 1 KiB | 16 MiB | 101% |
| Puts of 64 KiB | 16 MiB; 128 MiB | 123%; 101% |
| Puts of 1 MiB | 16 MiB; 256 MiB | 169%; 104% |
| New atoms of 64 KiB, 128 at a time | 16 MiB | 151% |
| Puts of 64 KiB on a topic | 16 MiB | 117% |
| Parked puts of 64 KiB | 16 MiB | 104% |

The excess was at most 11 MiB, and did not grow with the quota. A run with only the first JIT compiler, in which TLS starved the servers, gave 160% for the parked puts.
