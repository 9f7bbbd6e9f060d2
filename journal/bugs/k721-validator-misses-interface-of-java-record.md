# K721: Stored code missed the interface of a record

- **Found by** a model, as tester.
- **Symptom.** In a validator, `load instanceof Cargo` was false for every record, and a cast threw. So did a stored comparator.
- **Cause.** The stored bundle had the interface and not the record. The record kept the caller's class, which implements the caller's copy of the interface.
- **Fix.** `ForeignClasses` gives such a Java record or enum a proxy class that implements the stored interfaces. Its methods run in the caller's bundle, which the server asks for each method that it lacks. A Clojure record becomes a generic one, so type tests are right and its methods are refused. See [the decision](../stored-code-classes.md).
- **Cost.** Each call of a proxy copies its receiver, arguments and result. A method that takes a function or modifies an argument is refused. The first use of a method costs a round trip, and needs a current client.
- **Tests.** `JavaStoredCodeTest`, `validator-recognizes-a-record-that-was-defined-after-it`.
