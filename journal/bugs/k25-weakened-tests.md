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

| Further test | Change |
|---|---|
| `BenchCommandTest` | A new case on three servers compares the closed connections with those that the servers count |
| `disk-damage` | A sixth case leaves the tunnel open, and requires the detection and a clean history. The scenario waits until the WAL is long enough to damage, and the seed selects the flipped bit |
| `ForcedEpochTest` | Only the last coordinator excuses a partial transaction, and only a request at a forced one excuses an expired client. 3,000 seeds passed |
| Simulator | A longer failure timeout adds 30 times its excess to the limits for progress, so the longest is 203 s, not 720 s. No wait in 2,000 seeds used 40% of such a limit |
| `ResourceExhaustionTest` | A file takes the space that a late compaction could free |
| `outage_test.clj`, `consume_test.clj`, `failure_test.clj` | The setup is repeated if the short timeout under test ends it, and a wait for three errors cannot skip that count |

A second review, by a model that wrote none of these changes, showed with mutations that two checks were still blind.

| Check | Why it was blind | Change |
|---|---|---|
| Snapshots | The replay compared outputs and snapshot bytes, which miss a field that only a leader reads | `StateComparator` compares the running and the restored state field by field |
| `lost-replies` | A leader retains results after their replies have arrived, so the count was positive without a cut | It counts only swaps of the cut that were unanswered at the kill |
| `TestClient` | It excused a lost outcome in every test | Only after a recovery |
| `HotKeyTest` | No case had a uniform load | One has, and allows 1% of forwards: 6 of 4,000 occur |

A snapshot without a session's silence now fails seed 3, and one without a taker's deleted channels seed 11. `lost-replies` fails without its cut.
