# One holder must not use up a client's memory

## Problem

With a heap of 256 MiB, a slow consumer that prefetched 128 values of 200 KB filled the share of taken values. A consumer of another channel then handled
at most 4 of 150 small tasks within 2 s. The same held for the other shares: pending puts on one full channel refused every `put!` of the process.

## Options

| Option | Outcome |
|---|---|
| A holder may use only as much as is still free | One channel would get half of what it gets now, and one value of 4 MiB can overshoot the rest. Not built. |
| A holder with nothing always gets one item | The total has no bound with many channels. Not built. |
| A reserve of half a share, of which each holder may use an eighth of what is left | Chosen. One holder gets what it got before, and the total stays bounded. |

Holders are counted in 4,096 counters by the hash of their name. A map would need an allocation and a removal for each operation; two names that collide only share a limit.

Two consumers of one channel are one holder. So a consumer also limits its prefetch to half of the share, by the size of its last value, and prefetches nothing before the first.

## A holder can exceed the share

Found later on server processes, with `-Xmx256m`. One consumer with `:concurrency 30` took values that are about ten times larger once decoded. They were admitted by their
encoded size, used the share and the reserve, and another channel's consumer got nothing in 12 s. Likewise, 600 `go` blocks that waited on one full channel used twice the share,
and `put!` on an empty channel threw. So the reserve ignores what a single holder uses beyond the share. Admitting every holder without usage was rejected, because it has no bound.
Two holders that both exceed the share still exhaust the reserve, and that bounds the total.
