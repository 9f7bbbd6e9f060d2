# Timed takes on several threads of one client reordered their channel

**Replaced in part.** A sent take now [ends with an answer or an exception](../takes-end-with-an-answer.md), and is never undone.

**Found by** the model that fixed [late withdrawals](k187-late-withdrawals.md), with two clients whose threads each timed out or cancelled their takes.
With no failed taker, 15 of 5,903 values came with delivery count 2, and threads saw values out of order.

**Cause.** A value for a withdrawn take lowered the demand that the client counted for its other takes, so it added a unit. The withdrawal then missed, and the
shard had one unit too many. Its value found no take, and was given back.

**Fix.** Until the withdrawal is answered, its unit counts for the other takes.

**Test.** `TakersTest.valueOfAWithdrawnTakeCausesNoDemandWithoutATake` failed without the fix. Three runs of the same load gave 22,521 values, each once and in each thread's order.

**Cost.** If the withdrawal removed another take's unit, that is renewed after the answer, up to a round trip later.
