# Replicating outcomes instead of calls

## Problem

A leader runs a function before it appends the command. Followers can be sent the *call form* (the
function's hash and arguments, with a checksum of the outcome) and run it again, or the *value form*
(the outcome). The starting design sent the call form and fell back to the value form on a mismatch.

## Options

| | Call form | Value form |
|---|---|---|
| Function runs per command, with 3 replicas | 3 | 1 |
| Bytes to each follower | the call, and for a transaction the remote values that it read | the written values |
| WAL content | the value form, which each follower computes | the entry as received |
| Followers apply | on append, so they reload after any truncation | on commit |
| A function that is not reproducible | must be detected, then a second message | needs nothing |

Only the value form is built. The choice was made by argument, before any measurement: the WAL and
catch-up need the value form in either case, so the call form is an addition, and it can win only on
network bytes.

## What is known

- Evaluation is 7% of a loop's samples under the dispatch job. Running it on both followers would add
  about 14% to the loops' time.
- A dispatch logs about 1,600 bytes. Its call captures a task of 300 bytes and reads values of the same
  size as it writes, so the call form would not be smaller.
- The call form should win for a small update to a large value: 1 MiB per follower against a few dozen
  bytes. Each replica would still write the whole value to its WAL.

## Open

Build the call form for values above a threshold, and measure it on 100 KiB to 1 MiB values. Sending
and logging a byte-range difference from the previous value is the competing option: it also shrinks
the WAL, and runs no function on a follower.
