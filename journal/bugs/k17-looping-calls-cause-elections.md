# Looping calls caused elections on servers that were short of CPU

**Found by** its authors, in `overload.md`.

**Symptom.** Three servers had an eighth of a core each, and one client sent looping swaps, one at a time, for 25 s. One run each:

| | Elections | Longest wait of another client | The looping call |
|---|---|---|---|
| Before | 22 | 29.7 s | `unavailable` after 29.7 s |
| After | 0 | 3.7 s | `limit-exceeded` after 3.5 to 4.4 s |

**Cause.** A call's limit is CPU time, and the election timeout of 2 s is real time. Followers replaced the blocked leader, so
the call's failure never committed, and the client resent the call to the next leader. A leader whose followers were blocked
also lost its quorum, and a loop that had been blocked took its peers for silent.

**Fix.** The watchdog reports calls that have run for 100 ms, and the control loop tells the peers. While either end of a
leader's link to a follower has such a call, both wait for up to 16 s. The bound keeps a stream of slow calls from hiding a
broken link. A node with a call that it cannot abort reports nothing, and is replaced as before. A limit in real time was
rejected: it would fail valid calls whenever the machine is busy.

**Test.** Three cases of `LongCallTest` failed without the fix, and two check the bounds. `bad_function_test.clj` again makes one
call of each function, and allows no election besides hand-overs, which servers now count apart.

**Cost.** Nothing on the path of a request. Others on the same loop still wait for the call, which is as long as its CPU limit
takes. A single starved server keeps its shards until the call ends, where it lost them after 2 s.
