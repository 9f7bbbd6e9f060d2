# `--check` accepted a quota that an empty server fills

Found by a model that wrote none of the code, testing operations. With a `disk-quota` of 769 MiB, a server without objects refused a new atom once its WAL had grown.

- **Cause.** Three segments stay: the current one, a spare one and one for reuse. A node needs room for two more. The check counted four.
- **Fix.** It counts five. Keeping no segment for reuse during a shortage was rejected, because the shortage would return with each segment.
- **Test.** `CommandLineTest` requires the refusal of 800 MiB, in place of 700 MiB.
- **Check of the test.** With four segments, the test fails because 800 MiB is accepted.
