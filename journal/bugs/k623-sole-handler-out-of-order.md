# The only handler of the only taker got values out of order

**Found by** a model, as a tester of channels.

**Symptom.** With `:concurrency 1` and `:prefetch`, value 921 ran before 869, with no fault and a delivery count of 1.

**Cause.** The consumer returned its surplus values while later ones were under way to it, and kept those.

**Fix.** While any value is on its way back to a plain channel, the window is 0, and each arriving value goes back too. Without the empty window, the shard would deliver each returned value again at once.
A subscription is exempt: it promises no order between keys, and one unreachable partition must not stop the others.

**Cost.** A consumer that returns a value gets none for one or two round trips.

**Test.** `ConsumerOrderTest.valueUnderWayDoesNotPassOneThatWentBack`. Seen to fail with the fix disabled.
