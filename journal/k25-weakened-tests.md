# Tests had been weakened, and some checks could not fail

**Found by** a model that wrote none of the code, reviewing the tests.

**Symptom.** Only one scenario ran with direct clients, which are the default. CI never drew a client fault, an empty disk or
a cut link. Replies through another gateway were not lost in `lost-replies`. A planted bug counted as found by any failing
seed. The assertion on a flooding client was conditional.

**Cause.** Each test had followed a change of the product, or a failure on a busy machine.

**Fix.** CI runs the main scenarios both ways. `each-fault` has one round for each fault, and a cut between two servers also
cuts their tunnels. `lost-replies` holds back the replies of every gateway. The failing seed of a planted bug must pass
without the bug. `ClientLimitsTest` has one case that requires the disconnection and one that requires the server to read on;
the combined case failed on a busy machine, because the stall timeout could end it. Local clusters reserve their ports, so a
parallel test cannot take those of a killed server.

**Test.** `VerifyCommandTest`, `PlantedBugsTest` and `ClientLimitsTest`.
