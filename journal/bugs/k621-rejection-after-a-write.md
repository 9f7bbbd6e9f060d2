# A write on a fork-join thread threw although it was applied

Found by a model that compared the client with the JDK's documentation. `ForkJoinPool.managedBlock` throws `RejectedExecutionException` when the pool may start
no more spare threads. The request had been submitted by then, so 742 of 1,000 `swap!` calls threw, and all were applied.

`CompletableFuture.join` and `get` use the same method, so `offer!`, `poll!`, `>!!`, batches and the futures that the client returns had the same fault.
`PendingResult` and the new `ParkingFuture`, which all of those futures now are, park without a spare thread in that case.

`ForkJoinApiTest` runs each kind of blocking call in a pool with no spare thread, and failed without the fix. There is no cost.
