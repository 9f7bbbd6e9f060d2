# One grant carried every value that a transaction named

Found by a model that tested transactions. A coordinator offers memory for the remembered size of each remote key, with no cap, and the participant
sent all values in one `Granted`. The limit of 16 MiB applied only after its arrival, so above 64 MiB the sender exited, and then the shard's next leader.

`ClaimReader` now sends only the sizes above `MAX_TRANSACTION_BYTES`. The coordinator then drops the names that the call does not need, or refuses it, as it did for unknown keys.
The delay before a proposal is repeated has the same cap.

`SizeBoundTest.grantOfKnownKeysCarriesNoMoreThanATransactionMayRead` failed without the fix. There is no cost.
