# Short terms expired no taker and no session

This was a documented limit. A model that wrote none of the code, checking histories, showed no redelivery in 40 s and 34 terms, during which the shard committed 1,036 swaps.

A leader logged silence only after it had measured 2 s of it, or 6 s for a session, so that a live client had time to find it.

Now it logs the silence of sessions that have not attached in its term from half a failure timeout on, in growing steps. Any attach clears the sum, so a live client loses its
values only if it misses consecutive terms of 7 s in all. Each term also starts its sweep of sessions at another one, or short terms would all check the same few.

`TakerTimeoutTest.expiresOnlyASilentTakerAndItsSessionWhileAllTermsAreShort` failed without the fix. A test that required a taker to outlast 40 s of silence in terms of 2 s described
the bug, and now requires it to outlast 6 s again and again. A new leader logs about ten small commands for each session that does not attach.
