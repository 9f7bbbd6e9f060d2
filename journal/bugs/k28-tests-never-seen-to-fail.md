# Regression tests that were never seen to fail

A model that wrote none of the code undid fixes of `4f8c142..f9c4bf4` in the source of `6a459f4a` or `4b5702fb`, one mutation per run.
Every test below passes without its mutation. No defect of the product was found.

## Tests that did not fail

Each new or changed test fails with the mutation and passes without it.

| Fix | Mutation | Test | Failed | New or changed test |
|---|---|---|---|---|
| 36448daa Rolled-back disks | A restarted replica votes for a log behind `requiredLog` | `RecoveryGateTest` | No | `holderThatReturnsBrieflyLosesNoWrite` also runs with a partition, where the mutation loses 20 acknowledged writes |
| 3cc901cb Overtaken refusal of a put | An abandoned write's result clears earlier writes | None was added; `DeferredWritesTest`, `SessionTest` | No | `resendsAPutWhoseRefusalFollowsTheResultOfAnAbandonedPut` |
| 0b72b702 Events of a disconnected watch | Clear the backlog at a disconnection | `WatchTest` | No: too few events for an eviction | `backlogSurvivesALostConnection` overflows the resume buffer |
| The same | Drop evicted events | `disconnectedWatchGetsEveryEvent…`, `watchGetsEveryEventThatANewLeader…` | No, for the same reason; only a memory assertion of another test did | Both overflow the resume buffer |
| e78497d7 Repeatable resubmission | Ignore the client's seed; ignore its clock samples | `a-branch-that-discovers-a-delivery-…` | Neither: the first submission now claims a captured delivery | `a-further-submission-keeps-the-random-numbers-and-the-clock` |
| e78497d7 Repeatable runs | A new seed per run; no replay of the clock | `a-branch-that-discovers-a-key-…` | Neither, but `names-from-any-source-converge` did for both | `a-branch-that-discovers-a-new-key-in-each-call-…` |
| 0cb752f8 Dead letters of another client | Always move in a transaction | `moves-a-failing-value-to-a-channel-of-another-client` | No: both clients use one cluster | `moves-a-failing-value-to-a-channel-of-another-cluster` |
| 6aebccd5 Records in validators | No fallback to the call's class | `validators-see-the-behavior-of-records` | No | `validators-see-the-behavior-of-records-that-their-bundle-lacks` |
| 31d0f626 Blocking callbacks | Futures and ports share a pool | `callbacks-may-block-on-further-operations` | No | The same test also blocks on a go block |
| 743cfb20 Exchanged values | Ignore the shard's mean size | `LeaderMemoryTest` | No: every case had a local key | `transactionsOnLargeObjectsOfSeveralShards…` also runs without one |
| 31d0f626 Interrupted takes | An interrupted Java `take` stays active | `withdrawnTakesConsumeNothing` | No: it interrupted before the take | The same test also interrupts a waiting take, and then hangs |
| e78497d7 Further submissions | Encode the body again | `a-further-submission-keeps-the-bindings`, `…-the-captured-values` | Not run: the first submission claimed their captured delivery | Both compute the value in the body |

## Tests that failed

| Fix | Mutation | Test | Failed |
|---|---|---|---|
| 92737fcc Refused puts | No retry; later writes are not deferred; no `precedingPut` | `DeferredWritesTest` | Each |
| The same | The server ignores `precedingPut` | `PutOrderTest` | Yes |
| 36448daa Rolled-back disks | A majority needs no witness | `RecoveryGateTest`, `RolledBackDiskTest` | Both |
| The same | Every log reaches `requiredLog` | `RecoveryGateTest` | Yes |
| The same | A witness ignores `unobservedNodeIds` | `witnessThatMayHaveMissedAWholeBootDoesNotVouch` | Yes; `RecoveryGateTest` did not |
| 31d0f626 Failures of ports | An `alts!` that throws keeps its clauses | `an-alts-that-throws-leaves-no-clause-active` | Yes |
| The same | A failure becomes nil | `closing-the-client-makes-its-waiting-operations-throw` | Yes |
| The same | No report of a dropped put | `a-value-that-put-drops-after-returning-is-reported` | Yes |
| 31d0f626 Callback threads | The pool never grows | `a-blocked-callback-delays-no-other-channel` | Yes |
| The same | No thread limit | `blocked-watches-use-a-bounded-number-of-threads` | Yes |
| 866b7fc4 core.async 1.6 | Drop the callback's metadata | `alts-throws-if-do-alts-drops-…` | Yes |
| 9e926e7e Direct linking | No `find-error-handler` | `DirectLinkingTest` | Yes, in its setup |
| e3c0d884 Discarded values | No report | `reports-a-value-that-it-discards` | Yes |
| cbe88767 Dead letters | Acknowledge after a failed move | `a-closed-dead-letter-channel-…` | Yes |
| The same | Ignore a stalled move | `a-full-dead-letter-channel-…` | Yes |
| cbe88767 Delays | Restoring a snapshot drops delayed values | `DelayedValueTest`, `BackupCommandTest` | Both |
| cbe88767 Shortages | An acknowledged value frees no bytes | `ChannelBackPressureTest` | Yes |
| cbe88767 Taker expiry | A long tick counts as a pause | `TakerTimeoutTest` | Yes |
| fd230589 Live takers | No time for rerouting | `TakerTimeoutTest` | Yes |
| bd4501e7 Postponed values | Count the delivery | `DelayedValueTest` | Yes |
| 64c28004 Order of returned values | `prepareGiveBack` does nothing | `TakersTest` | Yes |
| d34917f9, 0c55aad1 Demand | Cancel all demand at a leader change; at a withdrawal | `TakersTest` | Each |
| 797ec02c Full channels | No capacity for other channels | `SessionTest` | Yes |
| 5b1f59e0, fd230589, 0b72b702 Watches | Always collapse backlogs; drop unconfirmed events; reads overtake events | `WatchTest` | Each |
| e78497d7 Local bodies | No check of cluster access | `a-local-body-cannot-reach-the-cluster` | Yes |
| e78497d7 `set!` | Return no assignments | `set!-changes-the-binding-of-the-caller` | Yes |
| e78497d7 Validators of refs | `isValidatingRefs` stays false | `a-validator-runs-inside-the-transaction` | Yes |
| e78497d7 Size limits | Reads are not counted | `each-size-limit-applies-as-stated` | Yes |
| b0dc0c2e Lazy reads | No refusal | `a-captured-lazy-value-cannot-read-…` | Yes |
| b0dc0c2e Order of calls | Resend an overtaken call; hold no later call | `repeated-asynchronous-calls-keep-their-order` | Each |
| 6aebccd5 Records | Ignore the types of fields | `primitive-fields-convert-their-values` | Yes |
| The same | Refuse class requests | `records-keep-their-interfaces`, `enums-and-java-records-…` | Both |
| The same | No conversion for comparators | `stored-comparators-call-protocols-on-elements` | Yes |
| The same | No conversion for validators | `validator-sees-records-of-its-own-bundle` | Yes; `validators-see-the-behavior-of-records` did not |
| 6aebccd5 Iteration order | Ignore the stored order | `every-copy-has-the-same-order` | Yes |
| 6aebccd5 Names | Accept unpaired surrogates | `names-with-unpaired-surrogates-are-refused` | Yes |
| 6aebccd5 Exceptions | Drop the frames | `exceptions-keep-class-fields-and-frames` | Yes |
| 6aebccd5 Collections | Drop a tail's metadata; encode `vector-of` as a vector | `collections-keep-their-details` | Each |
| bc883895 Generic records | `clear` succeeds | `records-are-immutable-java-maps` | Yes |
| b6d6d869 Retained results | No `mustAwaitRelease` | `LeaderMemoryTest` | Yes |
| 5b1f59e0 Loaded code | Bundles are not counted | `cacheCountsTheDecodedSizeOfConstants` | Yes |
| 0ea4c179 Host names | Use only the first address | `connectsToTheOneRecordOfANameThatHasAServer` | Yes |
| 18f0a3f0, ca1d478c Demand | Withdraw missing demand forever; ignore the budget | `TakersTest` | Each |
| f67c06cc Expired sessions | Unanswered puts do not fail | `DeferredWritesTest` | Yes |
| a220f3e8, 93786ece Memory of transactions | No estimate; forwarded calls count nothing; no check of their pool | `LeaderMemoryTest` | Each |
| 1f0e4b53, 7ed0fa90 Closed connections | Keep each timer | `PreambleHandlerTest`, `InboundConnectionTest` | Each |
| e9dc0635 Handshakes | No limit; always close the new connection | `PendingHandshakesTest` | Each |
| 4b0804c5 Late replies | Forward those of a former leader | `LateReplyTest` | Yes |
| 2859dff0, a457529d Overload | No request is late; no window; no timeout of a run | `OverloadTest` | Each |
| 2859dff0 Client clocks | Advance during a backlog | `ClientClockTest` | Yes |
| 2859dff0 Failing fast | Reads, or writes, ignore the flag, in the leader or the client | `FailFastTest`, `RefusalTest` | All four |
| 31d0f626, fd230589 Watches in the client | No resubscription; no retry of a refused one; no confirmation; no budget | `WatchSubscriptionsTest` | Each |
| e78497d7 Interrupts | A call ignores them | `an-outage-leaves-outcomes-that-can-be-resolved` | Yes, by a timeout |
| de8532aa Runaway calls | No abort in the JDK | `RefusedFunctionTest` | It hung |
| d23d094f Stalled calls | No report to peers; no exit | `StallGuardTest` | Each |
| 6aebccd5 Shared objects | Share none; share only the first | `JavaConstantsTest`; `repeated-objects-stay-one-object` | Each |

## Fixes that were not reached

- **Channels:** all outputs of a transducer (92737fcc); interrupted takes of core.async, completed transducers and deleted channels (31d0f626); failing values that block later ones, and a worker's put on its own full channel (cbe88767).
- **Calls and values:** `resolve-outcome` (e78497d7); Java collections, exception classes and data, and the other tests in `codec_test.clj` and `value_differential_test.clj` (6aebccd5).
- **Memory:** client connections (e21bdcbe), and the client's heap apart from demand and watches (31d0f626, ca1d478c).
- **Availability:** a client's false log index (e21bdcbe), `force` (36448daa), the two stalls of 0f1a5a59, and routing and readiness (0ea4c179).

The range's new features and speed work were not checked.
