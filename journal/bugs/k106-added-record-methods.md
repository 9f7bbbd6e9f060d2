# Stored records ignored a `toString` or an interface that a deploy added

**Found** by a model that wrote none of the code, testing clients and function shipping.

**Symptom.** `str` of a stored record committed `app.Parcel@3c72485f` where the client computes `P-2`.

**Cause.** The server trusted the writer's descriptor, and so never requested the class.

**Fix.** The [caller's layouts](k62-record-versions.md) include the descriptor, which replaces the stored one. The test for this also found a
mistake in that change: `Array.get` returns a new `Boolean`, so an added `^boolean` field was true on the server.

**Test.** `stored-records-get-the-methods-and-defaults-of-a-newer-version`. **Cost:** none of its own.
