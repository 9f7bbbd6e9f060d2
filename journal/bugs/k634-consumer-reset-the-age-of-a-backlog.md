# A consumer's start reset the age of a backlog

**Found by** a model, as a tester of real processes.

**Symptom.** The age of a subscription's oldest value fell from 33 s to 3 s when a consumer started, in the statistics and the metrics.

**Cause.** A value entered the window without its time, and counted from the refill.

**Fix.** A feed keeps the times of its window by ranges of ids, in `PutTimes`. A refill from a file ends before its values span 5% of their age, so one time serves all of them and the command is unchanged. A first attempt kept the times outside the snapshot, to need no version; the simulator's comparison of restarted replicas rejected it.

**Cost.** It needs version 5. A backlog that was put slowly takes more and smaller refills.

**Test.** `BacklogAgeTest` failed without the fix.
