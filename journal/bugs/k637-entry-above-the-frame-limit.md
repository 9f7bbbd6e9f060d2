# Resumed waiters made one entry above the frame limit

Found by a model that reviewed the design. Puts that waited for a transaction's grant all resumed as urgent tasks of one input, and only ordinary tasks
ended an entry. Twelve clients with 8 MB each made an entry of 71 to 96 MB. The leader exited when it sent that, and again at each restart if its WAL had the longest log.

`Term.closeFullEntry` now closes an entry of 4 MiB before each task, each waiter of a channel change, each revoked request and each bundle. No other input runs in between, so no order changes.
`Leadership.closeEntry` checks the size before the WAL has the entry, so a site that we missed stops one leader once, and leaves no trace on disk.

Closing inside `appendCommand` would cover every site, but it can seal a block between the preparation of a refill and its command.
Splitting an entry for transport needs a new version, and bounds no memory.

The three `...FillSeveralEntries` cases of `SizeBoundTest` failed without the fix. The cost is one comparison per task.
