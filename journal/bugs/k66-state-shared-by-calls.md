# State leaked between calls on a server

**Found** by a model that wrote none of the code, testing clients and function shipping.

| Symptom | Cause | Fix |
|---|---|---|
| A changed field of an enum constant kept its old value | The cached bundle watched only static fields | It watches these fields too |
| `++Pricing.INSTANCE.count` gave 1, 2, 3 in three calls | Nothing checked the write | `ValueGuardInserter` refuses it when it runs |
| `(derive a b)` in an aborted call made a later call fail | It changed the global hierarchy of the server's Clojure | That arity of `derive` and `underive` is refused |
| Elements added to a constant record's list stayed | The check watched the decoded list, not the constructor's copy | Shipped records are restored without their constructor |

**Tests.** `changeOfAnEnumFieldTravels`, `writeToAnEnumFieldIsRefused` and `changeOfAListThatARecordCopiedIsRefused` of `JavaConstantsTest`
failed without the fix. So did `the-global-hierarchy-cannot-be-changed`.

**Cost.** An enum that fills a field lazily must have done so in the client.
