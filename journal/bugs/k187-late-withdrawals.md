# A late or cancelled withdrawal reordered its channel

**Replaced in part.** A sent take now [ends with an answer or an exception](../takes-end-with-an-answer.md), and is never undone.

**Found by** a model that wrote none of the code, comparing the manual with the guarantees.

**Cause.** [The first fix](k50-withdrawn-takes-reorder.md) waited at most 2 s for the shard, and not at all for a cancelled future. An overtaken value then
came back out of order. The manual called that a failed taker, although the guarantees count only silence and a closed connection.

**Fix.**

- A timeout or an interrupt waits for the shard without a limit. If nothing was sent since the take started, its demand is removed from the queue and it ends at once.
- `cancel`, `complete` and `completeExceptionally` block until the take holds no value, and return false if it keeps one. Returning at once and cancelling later
  was rejected, because `Future` promises `isDone` after `cancel`. `completeOnTimeout` takes effect later, like `orTimeout`, since it must not block the JDK's timer thread.
- `obtrudeValue`, `obtrudeException` and `completeAsync` bypass those methods, and still abandon the take.

**Tests.** `TakersTest.withdrawnTakeGetsAnOvertakenValueFromALateShard`, `takeWhoseDemandIsUnsentEndsWithoutTheShard` and all cases of `WithdrawnTakeTest` failed without the fix.

**Cost.** A take that was sent before an outage ignores its timeout and interrupts until the shard returns or the client is closed. `cancel` blocks as long, and otherwise for one to three round trips.
A caller that ignores a false result holds the value until its client closes, or loses it with auto-ack. That race existed before, but lasted only while the future completed.

## A poll that times out

Two cases reordered a channel without need.

| Case | Fix | Tests that failed without it |
|---|---|---|
| An `alts!` take gave its late value back although no other clause had won | The clause wins with that value | `LatePollTest.waitingClauseGetsTheValueBeforeALaterEvent` |
| The client's next poll or take was sent behind the unanswered poll, and overtook its value. A single consumer that retried was enough | They wait in the client for that answer, and follow the return of its value. Their timeouts still apply | `TakersTest.passesTheValueOfAWithdrawnPollToTheNextPoll`, `takeDoesNotOvertakeTheValueOfAPollThatTimedOut` |

The last release handed the value directly to the next poll. That hides a reordering if another client has taken a later value in between.

## A poll in flight behind one that times out

A second poll of the same client got the next value, or the end of a closed channel, before the first value returned.

**Fix.** Its answer waits until the expired poll is settled. If that gives a value back, all later polls in flight give theirs back too.
They start again only after the last has done so, or each return would invalidate the next retry. Their timeouts still apply.

**Tests.** `TakersTest.pollInFlightDoesNotOvertakeTheValueOfAPollThatTimedOut` and the five tests after it failed without the fix.

**Cost.** Those polls take another round trip, and their values can return with a higher delivery count.

## Open: another taker overtakes a call that has ended

`poll!` ends at the client's timeout, and a take of `alts!` after 2 s, so that a timeout clause or another channel can win. A client without an answer cannot tell these runs apart:

1. The shard stopped before the poll arrived.
2. The shard gave value 1 to the poll and value 2 to another client, and stopped before the first reply left.

A prompt call must end without a value in the first run, so it does in the second too. There, value 1 can then only be lost, or delivered after value 2.

The second run is excluded only if the shard delivers nothing until the last poll has confirmed its value. That limits a channel to one polled value per round trip and commit,
and lets one frozen client stop every taker for 5 s. It was not built. Waiting without a limit would let one lost shard block every clause of an `alts!`, including its timeout, and break the documented timeout of `poll!`.

The value is not lost. It returns with a higher delivery count, and uses no attempt. `ChannelOrderTest.pollThatTimesOutKeepsTheOrder` is expected to fail.

**Review.** A model that wrote none of the code does not consider the remainder impossible to fix. Its design, not built:
deliver nothing to other sessions until a polled value is confirmed, given back or expired.
