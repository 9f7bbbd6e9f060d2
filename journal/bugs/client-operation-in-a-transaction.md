# The refusal of a client operation in a transaction named internals

`get-stats`, `nack!`, `ack-async!`, `delete!` of a channel and `scan` inside `ls/dosync` were refused with "cannot encode AtomicInteger".

**Cause.** The bundle followed their code into the client library, up to the first static field that it could not encode.

**Fix.** All those operations reach `LocalTransaction`, which is now `@ClientOnly`. The refusal names the operation, and says that it runs only in a client.

**Test.** `the-refusal-of-a-client-operation-in-a-transaction-names-the-cause` failed without the fix.
