# One memory budget per server

## Problem

Every buffer had a limit per connection, session or shard, and their sums had none. With heaps of 2 GiB or less:

| Input | Result | Uncounted |
|---|---|---|
| Four clients exit with swaps of 1 MB in flight | All three servers die | 16 MiB of retained results per session and shard |
| A Var of 0.9 MiB is reloaded 100 times | No shard has a leader | The decoded constants of cached bundles |
| 64 frozen clients watch an atom of 64 KiB | The leader runs out of direct memory | 8 MiB of socket buffers per connection |
| 300 swaps of 100 KB, with one healthy watcher | 114 events | None: the only buffer for a busy watcher was the 4 MiB resume buffer |

The shortage check did not save the first case. A swap of a large value is logged as a patch of a few bytes, and the
state was measured again only after a second, or after 128 KiB of log.

Reading the code for the same kind found: incomplete frames of up to 64 MiB per connection, even before the handshake; decoded
lists at 30 times their frame; deliveries, which counted as 0 bytes in the output; queued requests and waiting transactions, at 32 MiB
each per session and shard; waiting reads; watch registrations; the resume buffer, at 4 MiB per shard, which patches also fill;
the values that a resumed watch copied all at once; and stored bundles, at 64 MiB per shard.

## Options

These were compared by reasoning. Only the chosen one was built.

| Option | Verdict |
|---|---|
| One counter for all uses | Deadlocks: a heap full of state or results stops the reading of the deletions and releases that would free it |
| A fixed quota per holder | The pool divided by 16,384 connections is too little for one large value |
| First come, first served in each pool | One frozen client blocks all others |
| Separate pools, in which a holder may use as much as the pool has left | Chosen. It is the dynamic threshold of shared-buffer switches: no tuning value, and n greedy holders leave 1/(n+1) free |

An account updates its pool in steps of 4 KiB, so small messages do not contend for the counter.

## Decisions

- **Results are counted by leaders only**, after every command. A follower cannot refuse an entry, so its count would decide nothing.
  The client now releases results after 32 KiB and not after 1 MiB. Otherwise a throttled session would wait for its idle timer.
- **Silent sessions expire early under pressure.** Keeping them would block large swaps for 3 minutes after a client crashes. The cost is that a client that
  was only paused, for over 5 s, gets an unknown outcome. Dropping only the value would need a new kind of result that no caller could use.
- **Requests without memory are dropped and resent.** Pausing the connection would also pause the releases. Detaching at once would make the
  client resend its whole window in a loop, so the detach waits until the queued requests have been admitted.
- **Loaded code is counted by what decoding its constants allocates.** That overestimates, by the garbage. A fixed factor is wrong by 50 times between strings and small sets, and
  counting the whole load would charge a small bundle for the verifier's garbage.
- **A slow watcher gets a queue on the leader**, whose events share their values. Slowing the writers instead would let one frozen client stop them.
- **A log index beyond the leader's log refuses only that client.** It used to halt the replica, as evidence of a rollback, but it is only a client's claim.

## Wrong guesses

Counting the calls of running transactions seemed enough. But 960 small calls that each changed two refs of 1 MB, on different shards, killed
all three servers with heaps of 512 MiB: the memory was in the values that the shards exchanged. Admission now estimates those too.
The first estimate used only the coordinator's own keys, and missed every transaction that was redirected to a shard with none of them.

The first version paused a client's inputs only once the whole output pool was full. One client that sent reads without reading then
filled the pool with refusals, and was disconnected. Its inputs now wait at its own share.
