# `init` deleted the data of a server with a damaged `node.meta`

Found by a model that wrote none of the code, testing the operator's tools. A single server quarantined its files, every command advised `init`, and the new cluster deleted the quarantine.

The server now explains its state, and refuses `init` and a restore until the quarantine is moved away. `IncompleteDirectoryTest.initRefusesAServerWithQuarantinedData`
failed without the fix. There is no cost.

The node list exists only in `node.meta`, so without a peer `force` cannot use that quarantine.
