# The client's sessions

**Replaced in part.** With [gateways](data-path.md), a client no longer connects to every replica, and resends to a new leader right behind its `Attach`. [One queue per channel](channel-queue.md) orders channel operations.

## Problem

A client must apply each request once across failovers, say truthfully whether a failed request was
applied, resume within milliseconds of an election, and cost little both at 1,000,000 requests/s and
when idle. The simulator has to run the same code, so it may use no threads or clocks of its own.

## Decisions

**One event loop owns all state.** Other threads push commands on a compare-and-set stack, and wake
the loop only if it was empty. The loop reverses the stack, so a burst becomes one frame per server.
Takes, cancellations and requests share this queue. Sending takes by `loop.execute` instead
would let `offer!` overtake a preceding `take!` and fail on an unbuffered channel.

**One timer for all deadlines.** The scheduler keeps only the earliest deadline. When it fires, it
scans the pending requests and registers the earliest that remains. With the default timeout a healthy
client scans once in 30 s. A timer wheel would cost an insert and a removal per request. The price is
a linear scan, at most every 10 ms, while many requests time out.

**Wait for `Attached` before resending.** The protocol allows requests right behind `Attach`, which
would save one round trip per failover. But a client often learns of a leader before that leader is
ready, and each refused try would then resend up to 16 MiB. Waiting also gives a simple rule for late
messages: all are dropped except between `Attached` and the end of that binding. Not measured.

**No routing probes.** The client stays connected to all replicas of the shards that it uses, and each
pushes what it learns. Polling replicas would add nothing to that. A route without a leader never
erases the known leader: the server's loops can reorder "no leader in term 2" after "I lead term 2",
and the client would then wait forever. It retries the last leader with backoff instead.

**Silence is counted in timer ticks, not in time.** A client that was paused would otherwise close
healthy connections on waking, and a closed connection shortens its taker timeout from 5 s to 500 ms.

**A 200 ms grace after the deadline.** Throwing at once makes every timeout of a sent request an
unknown outcome, even on a healthy shard where it merely waited. The grace lets `Abandon` answer.

**Release by the gaps between unanswered requests.** The client records no set of answered numbers.
It keeps its window 2,048 below the shard's limit and releases whenever that many results have
accumulated, so it needs no exact count of what the shard retains.

**Parked requests have a byte limit too.** With only a count, four 4 MiB puts on a full channel
would fill the session's 16 MiB and hold back the demand that unparks them. They get half of it.

## Wrong guesses

- The first version cancelled and renewed all demand after each attach, to recover lost deliveries of
  promise channels. Between the two requests a waiting taker was invisible, so a dropping buffer could
  drop a value that it should have handed over. The shard now resends those deliveries.
- The first watch code allowed several `Watch` and `Unwatch` requests for one name in flight. The
  simulator found lost and spurious events when those were resent. There is now one at a time.

## Measurements

One submitting thread, 1,024 requests in flight over 64 shards, 24-byte calls, and a stub server in the
same JVM that answers at once over loopback TCP. JDK 17, 32 cores shared with other jobs (load 17 to
20). Each version ran three times, alternately; the ranges cover the last three rounds of each run.

| Version | Requests/s | Client loop CPU per request |
|---|---|---|
| The loop subtracts from the shared memory counter for each result | 678,000 to 946,000 | 655 to 788 ns |
| It subtracts once per 64 KiB | 667,000 to 1,012,000 | 593 to 764 ns |

The gain is about 5% of loop CPU, within the noise of that machine. Waking the submitter for each
result instead of each 64 gave 350,000 to 590,000/s. The profile is flat: the codec, the map of
unanswered requests, and cache misses on objects that the submitter wrote.

An idle client with 64 sessions on one connection used 0.5 ms of CPU per second, with 100 in one JVM.
