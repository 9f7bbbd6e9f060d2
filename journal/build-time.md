# The time of a build and of CI

## Problem

Every build ran the lint and Javadoc, so a test started 105 s after a one-line edit on three loaded cores. CI took 17 minutes on 32 cores.

## From an edit to a test

Without the lint, recompiling the whole module and its tests is fast enough. On an idle AMD EPYC, one test class had run after 14 to 15 s on 4 cores, 17 s on 32 and
19 to 20 s on 2, in three runs each. Compiling only the changed files was rejected, because it keeps stale callers and inlined constants.

Maven does recompile a module whose dependency an earlier build has changed. It keeps the copies of deleted resources, and we saw it keep the class of a file that is
older than that class, as after an edit during a compilation. `.mvn/delete-stale-output.xml` deletes both.

## Kinds of tests

JUnit has no tags for packages, and a tag in each class is easy to forget. Path patterns in the poms classify a new test by its package or name. The cost: a test
that starts servers in a package of unit tests counts as a unit test unless its name ends in `ProcessTest`.

## CI

Maven 3 starts a module only after the tests of its dependencies, so the modules run mostly in sequence. The classes of a module run in parallel, and the lint runs beside them.

| Run, on 32 cores shared with other builds | Load average | Time | CPU time |
|---|---|---|---|
| 10 test JVMs, and the scenarios in 7 classes | 40 to 90 | 12:43 | 186 minutes, and 6 for the lint |
| Also the planted bugs first, and their long searches on 24 threads | 70 to 160 | 15:11 | 175 minutes |
| The same at d1720e89 | No other build | 9:10 | Not measured |

In the first run, the last 3 minutes were the planted bugs alone, one of which needed 1,587 seeds on 4 threads. Each run was of later code than the one before.
The new order of the classes exposed a test that replaced the client's transaction runner for the rest of its JVM.
