# A write commits a value that nobody can decode

Found by a model that wrote none of the code, testing clients. Open.

600 records shared a set to which their constructor adds. An update removed a late element and committed, and every later read threw.

**Cause.** Since k433, `ConstructorGuard.checkSharedArguments` refuses a late write, but only in decoding. Decoding again with a check after each constructor should fix it.

No fix was tried.
