# A settled object stood for another thread's delivery

**Replaced in part.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

Found by a model that wrote none of the code, testing the fixes of channels.
After `nack!`, the former holder passed the fence once another thread had taken the value.

**Cause.** The client forgot a settled object, which then counted as a copy.

**Fix.** The object stays known. `held?` is false for it, and for a handler that has settled its own value. A further `ack!` finishes only an equal delivery that has no other known holder.
Refusing that too was rejected: a batch that acknowledges one of its equal values n times worked before.

**Test.** `identity_test.clj`: `settled-object-does-not-stand-for-the-delivery-of-another-thread` and `handler-that-has-acknowledged-does-not-stand-for-another-handler`. Seen to fail without the fix.

**Cost.** The weak reference of a taken object lasts until the object is collected. Consumers keep only the last 1,024, to bound the collector's work.
