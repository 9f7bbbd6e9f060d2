# A consumer's timeout never fired after its client was closed

Found by a model that wrote none of the code, testing scenarios from public bug reports.
Closing the consumer then waited for a stuck handler for good.

**Cause.** The timer ran on the event loop, which ends with the last client.

**Fix.** At the close, the timeouts of running handlers move to the JDK's timer. Using that timer always would leave its thread behind in every such process.

**Test.** `ClientThreadsTest.handlerTimesOutAfterTheEventLoopHasEnded`. Seen to fail without the fix.

**Cost.** None.
