# A transducer's final output lost its delay and key

**Replaced.** Channels now [accept only stateless transducers](../stateless-transducers.md), and a put is one request.

Found by a model that wrote none of the code, testing the fixes of transducers.
Three puts with a delay of an hour passed through `(partition-all 2)`, and closing the client delivered the third at once.

**Cause.** Final outputs were encoded with the default options.

**Fix.** They have the options of the last input, as any other output has those of the put that produced it.
A key is now checked before the transducer runs, since an invalid one would otherwise discard the retained inputs.

**Tests.** `failure_test.clj`: `final-outputs-have-the-delay-of-the-last-input` and `final-outputs-have-the-key-of-the-last-accepted-input`. Both were seen to fail without the fix.

**Cost.** A put with a key through a transducer encodes that key once more.
