# `alts!` starved a ready channel

Found by a model that wrote none of the code, testing channels: beside a local channel that was always ready, a value lost 48,378 calls in a row.

A notice for the last value marks the channel as empty, so that later calls skip their poll. If no clause was active to use the notice, the mark stayed, although
the value did too. Releasing an unused notice now clears it, at the cost of one poll.

`ready-channel-is-not-starved-by-a-ready-local-one` in `lockstep.async.order-test` fails without the fix.
