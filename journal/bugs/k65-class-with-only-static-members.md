# A stored record or enum lost its methods if the lambda was written inside it

**Found** by a model that wrote none of the code, testing clients and function shipping.

**Symptom.** `"status: " + value` committed `IN_TRANSIT` where `toString` returns `in transit`.

**Cause.** The bundle had the class only for its static members. The server saw the name, requested nothing, and used a generic value.

**Fix.** `LinkedCode.requestClass` requests such a class too.

**Test.** `JavaConstantsTest.storedValueHasItsClassIfTheFunctionUsesOnlyStaticMembers` failed without the fix. **Cost:** one more round trip per such function and class.
