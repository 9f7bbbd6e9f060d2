# `add-watch` threw `not-found` after `create!` had returned

**Found by** a model that wrote none of the code, testing watches.

**Symptom.** 13 of 200 calls failed while another thread kept trying `add-watch` with the same key.

**Cause.** A call waited for the start of the earlier one, and rethrew its failure.

**Fix.** After `not-found` it starts a watch of its own. Doing so after every failure caused k286.

**Test.** `add-watch-does-not-inherit-the-failure-of-a-concurrent-call` in `watch_test.clj` failed without the fix.
