# The second decoding of a value takes quadratic time

**Replaced.** A record's constructor now [runs once, and a write checks it](../record-constructors.md).

Found by a model that wrote none of the code, testing the fix of k483. Open.

8,000 records shared a set to which their constructor adds. An update removed an element and committed. Every later update function exceeded the CPU limit, and only `reset` worked.

**Cause.** After a constructor has modified an argument, `ConstructorGuard` copies and compares the shared set once per record.

**Why it is open.** A JDK collection does not report a write, so only a comparison finds one. Starting the checks at the first write, found by bisection, was
considered and not tried: it helps only if that write is near the end, and runs every constructor many more times.

**Test.** `LateWriteTest.decodingAllocatesInProportionToTheValue` is expected to fail.

**Other readers.** The reader of a call's binding extension had its own guards, so a late write there refused the call instead of repeating the decoding.
It now uses those of the call's reader; `bindingInTheExtensionOfACall` failed before. `CollidingKeys` runs no constructor, and `StoredComparator` decodes its
values as a call, so their tests passed unchanged. `measuredValue` and `convertedValue` fail if the retry is removed from `ValueCodec`.
