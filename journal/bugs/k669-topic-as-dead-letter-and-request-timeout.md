# A topic as `:dead-letter` blocked a key, and the request recipe ignored its timeout

**Found by** a model, as a tester that built a service from the manual.

**Symptom.** `consume` accepted a topic as `:dead-letter`, but could never move a value there. While the quote service was down, the 1,025th `request-quote` and all later ones blocked.

**Cause.** A topic implements `WritePort` only to refuse puts, so it passed for a local channel. The recipe's `lsa/put!` had no timeout.

**Fix.** `consume` refuses a topic. The recipe puts and takes with `alts!!`, against one deadline.

**Cost.** The recipe's put takes one more round trip.

**Tests.** `consume_test.clj`: `refuses-a-dead-letter-target-that-cannot-keep-every-value`; `recipe_test.clj`: `request-ends-at-its-timeout-while-the-service-is-down`. Seen to fail without the fixes.
