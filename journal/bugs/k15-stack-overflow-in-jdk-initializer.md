# A stack overflow left a JDK class unusable

**Found by** its authors, as a documented limit.

**Symptom.** A function that first used `Normalizer` or a date pattern near the end of its stack made every later use fail with
`NoClassDefFoundError`, until a restart. Calls at decreasing depths reproduce it.

**Cause.** The JVM never repeats a failed class initializer. Servers initialized the allowed classes, but not the classes and
lazy holders that implement them.

**Fix.** Before it starts any thread, a server runs the initializers in the JDK packages behind the allowed members, about 800.
Doing so in the background would save the time, but initializers that refer to each other can deadlock between threads. A
counter of the depth would cost every function call.

**Test.** `SandboxEvaluatorTest.stackOverflowLeavesJdkClassesUsable` failed in both cases without the fix.

**Cost.** About 0.6 s at each start, and 8 MiB of heap, on JDK 17 and 25. The list of packages must follow the allowlist.
