# Type tests missed a record that the caller's class cannot hold

**Found by** a model, as a tester of real processes.

**Symptom.** `instance?`, protocols, multimethods, `isInstance`, `getClass` and a pattern `switch` took such a record for another type, so a filter dropped it.

**Cause.** It decodes as a generic record, and only `instanceof` and casts of Java record classes had a guard.

**Fix.** A generic record or an unknown enum constant knows the caller's class. `class` and `getClass` return that, and each instance test or cast that would give another answer than the class is refused. Refusing `class` too lost, because printing and `reduce` call it. Sealed interfaces were suspected, but already gave the right answer. Still open: an array with such an element is an `Object[]`, and the JDK's implicit cast of a lambda's parameter throws a `ClassCastException` that a `catch` can receive.

**Cost.** Two class checks before each instance test in shipped code, not measured. `=` of a Clojure record and such a record of its class is refused.

**Test.** `JavaVersionsTest.typeTestsDoNotMissAValueThatItsClassCannotHold` and `type-tests-do-not-miss-a-record-that-the-class-cannot-hold` in `record_version_test.clj` failed without the fix.
