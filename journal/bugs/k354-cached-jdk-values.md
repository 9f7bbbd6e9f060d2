# Handlers lost tasks that the JDK caches

**Replaced in part.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

Found by a model that wrote none of the code, testing the clients.
Of 200 equal tasks such as `LocalTime` 09:00, concurrent handlers committed 180 to 189.

**Cause.** Only values of up to 8 encoded bytes were tested for being one shared object. A larger one stood for its latest delivery, so a handler acknowledged another's.

**Fix.** A value of any size is decoded twice to test that, unless it is a container, a string, a number or an exception.

**Test.** `identity_test.clj`: `object-that-the-jdk-caches-identifies-no-delivery`. Seen to fail without the fix.

**Cost.** A second decoding of a bare scalar or handle, such as a UUID.
