# `resolve-outcome` reported the end of a live session

Found by a model that wrote none of the code, testing recorded histories.
It said that only the data could tell, and the next call returned the outcome.

**Cause.** An answer that arrived just after the timeout counted as the end of the session.

**Fix.** Only a resolution that has failed means that.

**Test.** `OutcomeUnknownExceptionTest`. Seen to fail without the fix.

**Cost.** None.
