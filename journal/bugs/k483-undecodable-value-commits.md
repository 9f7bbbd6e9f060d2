# A write commits a value that nobody can decode

**Replaced.** A record's constructor now [runs once, and a write checks it](../record-constructors.md).

Found by a model that wrote none of the code, testing clients.

600 records shared a set to which their constructor adds. An update removed a late element and committed, and every later read threw.

**Cause.** Since k433, `ConstructorGuard.checkSharedArguments` refuses a late write, but only in decoding.

**Fix.** If decoding fails after a late write, `ValueReader.decodeWithRetry` decodes the input again with a check after each constructor.
A first attempt covered only stored values. But `create` sends its value in a call, so calls are decoded again too.
Linking a bundle has side effects and is not repeated. It still refuses the call, before any write.

**Cost.** Such a value takes time in proportion to its records times the shared elements, as one with an early write always did.
A large one can exceed the limits of a function. Other values are decoded once. See k544.

**Tests.** In `JavaConstantsTest`, `updateThatCausesALateWriteLeavesAReadableValue` and `lateWriteToALargeSharedArgumentOfAStoredValueIsUndone` failed without the fix.
The latter replaces `lateWriteToALargeSharedArgumentIsRefused`, whose assertion now applies to a static field.
