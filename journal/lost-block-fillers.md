# Fillers take the place of lost blocks

**Problem.** Dropping one block must keep the values around it. Snapshots, transfers, backups and the periodic check all read a segment from position 0 to its length.

**Rule.** `SegmentScanner` finds the next intact block by its header, which names its own segment and position. The log command `DropBlocks` then makes every replica overwrite the lost range
with blocks that have no values, and whose first offset is the one after the gap. All readers work unchanged, except that a feed skips to that offset.
A subscription that needed a dropped value is lagged at once, and a later seek passes the gap as it passes expired values.

| Option | Outcome |
|---|---|
| A list of gaps in the snapshot and the manifest | Rejected. It changes a stored header and every reader of a manifest |
| One filler for the whole range | Rejected. A replica that missed the command asks for a block in the middle of the range, so each filler has the size of the alignment |
| Lag a subscription when it reaches the gap | Rejected. After a seek it would lag there again, for ever |

**Wrong guess.** A rewind of an idle window counts values, so it must not pass a gap. Raising the highest delivered id did not prevent that, because a rewind drops all unblocked values whatever their ids.
`BlockDropTest` showed the loss. Two marks with one id are now the barrier.

**Order.** A filler hides the damage, so it is written only after the lag is durable: in the log, or in the first snapshot of a `force` ([K751](bugs/k751-crash-in-force-hides-a-gap.md)).
