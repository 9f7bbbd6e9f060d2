# A record that a function never uses made it refused

**Found** by a model that wrote none of the code, testing clients and function shipping.

**Symptom.** A function with one unhinted call and the string `"port"` was refused for `ServerSocket/close`, because some namespace had a closeable record with a field `port`.

**Cause.** Unhinted interop ships every record that has a member named like a string of the method, and each then had to pass the verifier.

**Fix.** Such a record is shipped only if a trial bundle of it passes. Unhinted access to a member that a generic record lacks now requests the class, so a function
that does use the omitted record is refused with the cause. Using only the strings passed to `Reflector` would not be enough: `(.start matcher)` also matches every component with a `start` method.

**Test.** `unhinted-interop-is-refused-only-for-the-records-that-it-uses` failed without the fix. **Cost:** one trial per guessed record when a bundle is built.
