# A transaction or a later swap overtook a thread's `swap-async!`

Both cases were documented limits. A model, as tester, showed them with no fault.

## A transaction that discovers the atom

`(ls/dosync @@pointer)` missed the thread's earlier swaps in up to 27 of 200 rounds, because a transaction followed only the calls on its predicted keys.

It now follows all unfinished ordered calls of its own thread. It passes those that are stuck in an outage. If it then needs the lost shard,
it returns to the client and waits for them.

## A call that is repeated with a class

The leader refused the first swap for a missing class and ran the second, so the client had to fail the first.

The leader now holds a session's later calls on that key until the session attaches again (`ClassBarriers`). The client withdraws them, encodes all again,
attaches, and submits them in order (`CallRepetition`). They count as unfinished meanwhile, so a read or a close no longer passes them either. `CallSequence` is gone.

[The design](../order-of-a-threads-calls.md) has the options that lost.

## Cost and tests

A `dosync` after an unfinished `swap-async!` of its thread waits for that commit, and so does a blocking `swap!` on the same atom. A request for a class costs one more round trip.

The two cases about threads in `UnfinishedCallsTest` and the cases about classes in `OrderedCallTest` failed without the fix. `CallRepetitionTest` covers the client's part.
`repeated-asynchronous-calls-keep-their-order` accepted refused calls, and now requires that all succeed.
