# A replaced jar of a manifest's Class-Path shipped the new code

**Found** by a model that wrote none of the code, testing clients.

**Symptom.** After a deploy renamed the application's directory, a call combined the new code with the old static fields.

**Cause.** Only the entries of `java.class.path` had their file keys recorded, and renaming a directory does not change the times of its files.

**Fix.** `ClassPathFiles` follows the manifests.

**Test.** `JavaVersionsTest.processShipsTheCodeThatItRunsAfterAJarOfItsManifestIsReplaced` failed without the fix.

**Cost.** The first `connect` reads the manifest of each jar.
