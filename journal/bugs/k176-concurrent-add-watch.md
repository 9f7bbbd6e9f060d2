# Concurrent `add-watch` calls returned before the watch existed

**Found by** a model that wrote none of the code, testing the fixes of watches and limits.

**Symptom.** 51 of 300 watches that four threads added with one key missed commits.

**Cause.** A later call stopped the watch of an earlier one, which then returned at once.

**Fix.** The later call waits for that watch to start, and replaces its function.

**Test.** `each-concurrent-add-watch-returns-after-the-watch-has-started` in `watch_test.clj`, which failed without the fix.
