# Equal ordering keys were held at once

**Found** by a model that wrote none of the code, testing function shipping.

**Symptom and cause.** A deserialized `Boolean` has its own value tag, so the bytes of the keys differed.

**Fix.** `OrderingKeyEncoder` uses the canonical Boolean.

**Tests.** `OrderingKeyEncoderTest` failed without the fix.

**Cost.** None.
