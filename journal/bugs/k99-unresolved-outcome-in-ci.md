# `kill-all` failed on an overloaded machine

**Found by** a run of CI at a load average of 130 to 190.

**Symptom.** `RecordingClient.finishOperations` got "its shard is still unreachable" from `resolve-outcome`.

**Cause.** The harness called it once, on a client whose timeout is 500 ms, just after the servers became healthy. That
client waits up to 500 ms before it connects again, so the check could fail on a sound cluster. This comes from reading the
code; the failed run was not reproduced.

**Fix.** The harness gives a client 10 s for all its outcomes, a third of the default timeout. A shard that is stuck still
fails it.

**Test.** `VerifyCommandTest`.
