# A delivery is identified by an object, never by a value

## Problem

`ack!` took a plain value and searched for its delivery: by identity, then among the caller's own takes, then for the oldest equal one.
Each wrong guess had been fixed with another flag. `Delivery` had 14 booleans, a transaction was submitted up to 16 times, and the go block
that took a keyword was tracked through core.async's closures. Wrong answers remained without any fault: a second `ack!` of a map finished
another taker's task, and a transaction for one keyword had two effects.

## Options

| Option | Outcome |
|---|---|
| Accept a copy if exactly one held delivery is equal | A repeated `ack!` then finishes the next delivery. Rejected |
| Accept only a `Delivery` | Correct, but every handler and recipe would change, and core.async's takes yield values |
| The taken object, a `Delivery`, or an equal value on its handler's thread | Chosen. A second use of a handler's equal value throws: if it were false, a handler that checks the keywords of four tasks would have one effect and finish all four |

How the server learns which object is which delivery:

| Option | Outcome |
|---|---|
| Encode the `DeliveryId` with each object | Repeats the channel's name in each call. A cached bundle could not say that its delivery has ended since, and an id of another cluster could equal a local one |
| Mark each object with an index, and send a table per call | Chosen. `TransactionCall` adds about 12 bytes to a dispatch transaction, and replaces the 2 that repeated its value |
| Acquire every captured delivery | A handler that only reads its task would involve the channel's shard in each transaction |
| Acquire those whose channel is captured, and the rest on use | Chosen. The shard could already restore deliveries that it had dropped for an outage, so this needed one more list in `Transact` |

The shard never checked which session holds a delivery. So the ranking of clients, and the refusal of a transaction on two clients' deliveries, were unnecessary.

## State

`DeliveryLease` has five states and a count of pins, and no reference to the value, so that the weak table can map the value to it.
It has no thread or clock. The consumer's threads are in another package, behind `DeliverySource`.

## Handlers' results

A go block that throws closes its channel, as one that returns nil does. Telling them apart took five replaced Vars, generated field names and a stack trace,
and one of those wrappers stayed in core.async's memoized executor table for good. Now every returned channel fails the attempt.
Waiting for the channel's value was rejected, because an exception would count as success and lose the task.

## Closing

`close` waited for handlers without a limit, and each fix taught it one more caller that a handler might be waiting for. A shutdown hook and a stage on
a foreign executor remained, and no list of such callers can be complete. So `close` has the client's timeout. The cost is that a longer handler can be cut off
by the client's close, and its value delivered again; `getCompletion` waits without a limit.

A close that gave up was at first silent. It cannot throw or call the error listener: in a shutdown hook, either can reach `System/exit` and block forever.
So the listener gets the error on a thread of the consumer.

## Wrong guesses

- Each occurrence of a marked object was first decoded as its own copy, since each had the right mark. But `(remove #{retained} deliveries)` then removed nothing,
  and the transaction acknowledged the task that it meant to keep. A marked object now has a back reference number, as a mutable one has.
- A promise channel was first recognized before the object's identity. A stale handle then turned the acknowledgement of a real delivery into nothing.
- With the report of unmatched values gone, the requeue of an ended delivery on a full channel would have waited for room. It now fails at once.
