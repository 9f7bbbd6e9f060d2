# The only consumer of two channels got one out of order

**Replaced.** A sent take now [ends with an answer or an exception](../takes-end-with-an-answer.md), and is never undone.

Found by a model that wrote none of the code, testing the newest fixes of channels. One thread looped on `(alts!! [left right])`, the server paused for 3 s, and the thread got 538, 540, 539.

**Cause.** A clause kept the late value of its poll, and then lost to the other clause. A port thread gave the value back, but later polls had stopped waiting when the reply arrived, so the next one raced with it.

**Fix.** The poll delays the channel's later takes and polls until the clause has won with the value or given it back.
A late value that no clause keeps now also returns by one `Nack`. It used an undo first, which fails if a waiting put has refilled the buffer, and the next poll then preceded the `Nack`.

**Test.** `LatePollTest.nextPollFollowsTheReturnOfAKeptValue` failed without the fix.

**Cost.** After a poll has timed out, the client's takes on that channel can also wait for the lock of its call. A poll holds that lock for up to 2 s, and an offer for up to 4 s.
