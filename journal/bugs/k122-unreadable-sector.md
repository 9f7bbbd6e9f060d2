# An unreadable sector kept a server from starting

**Replaced.** A read error now [stops the server](../../docs/disk-format.md#what-a-server-does-at-start), and quarantines nothing.

Found by a model that wrote none of the code, testing the operator's tools. Only a wrong checksum counted as damage, and a read error stopped every start.

A read error is now damage too, and names the file and the offset. `FileDiskTest.reportsAFileThatCannotBeReadAsDamage` failed without the fix.
A transient read error now costs a rebuild, or a `force` on a single server.
