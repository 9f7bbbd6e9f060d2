# After its jar was replaced, a process shipped the new code with its old static fields

**Found** by a model that wrote none of the code, testing clients and function shipping.

**Symptom.** An update committed 1002, where both versions compute 1200.

**Cause.** `ClassFiles` read a class file by its URL, which opens the path again and not the jar that the JVM has open.

**Fix.** `ClassPathFiles` distrusts a jar or class file whose status changed after the JVM started, or whose class path entry has another
identity than at the first `connect`. Such a class is read through the agent, which returns the loaded code. Comparing members would not
have noticed a changed method body.

**Test.** `JavaVersionsTest.processShipsTheCodeThatItRunsAfterItsJarIsReplaced` failed without the fix.

**Cost.** A few `stat` calls per shipped class. A JVM that forbids agents refuses such a class, with the cause.
