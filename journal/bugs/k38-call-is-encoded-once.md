# An asynchronous call was encoded again with later data

Found by a model that wrote none of the code, testing clients.
`updateAsync` captured a list that the caller then cleared. The server requested a class, and the repeated call added nothing, though its future succeeded.

**Cause.** A class request made the client encode the live arguments again.

**Fix.** `CallEncoder.addRequestedClasses` keeps the payload, builds the larger bundle with the first one's Var roots, and appends only the bindings that the new classes read.
Static fields and mutable objects in Vars cannot be read as they were. If one has changed since an asynchronous call returned, the call fails with no effect.

**Test.** `ClassRequestTest`. Seen to fail without the fix.

**Cost.** That failure, for the first calls of a function in a process.
