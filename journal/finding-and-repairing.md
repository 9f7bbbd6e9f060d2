# Finding a stuck value, and repairing a channel

A trial as a new user could see that a channel had one held value, but not which value, nor which of 400 processes held it. No alert could name a channel, and a full channel could only be deleted.

## Listings

| Question | Choice | Rejected |
|---|---|---|
| The holder's name | One command when a named session opens | The leader's memory, from each attach. The holder of interest is frozen, and never attaches to the next leader |
| The age | That of the value, from the ranges of ids that `:oldest-age-ms` already logs. The clock now also runs while a value is only held | The time of each delivery, which costs a field in every delivery and a logged clock reading in every entry |
| The request | An operation whose result the leader logs, at most 1 MiB plus one value. So it follows the client's puts and waits for granted acknowledgements, as statistics do | A query, which would need both mechanisms again |
| A stopped subscription | A cursor reads its files off the loop | Filling its window, which changes state, and restarts the ages of the values |

No delivery has a new field, and no task a new command. The CPU time per task was not compared.
On one server of a busy machine, the median of 21 listings of 20 values took 2 ms on a channel with one value, and as long with 156,000 buffered ones.
It took 5 ms with 94,000 held values and 4 ms with 250,000 delayed ones, which a listing scans.

The first merge of partitions sorted by age, and read the clock once for each block. A later block then looked older than an earlier one, and a test found values of one key out of order.
The merge now keeps each partition's order whatever the clocks say.

## Buffers

`SetBuffer` replaces the buffer and settles the channel. Only a channel's first buffer waits for claims, because a claim has read that the channel refuses transactions.
A dropping or sliding buffer refuses a size that would drop a value, instead of keeping an excess that its next put would drop.

## Metrics

A label for every channel has no bound, since applications create a reply channel per request. So `monitored-channels` lists them, and each shard reports at most 256.
They are measured only when a status is requested. The first version broke the whole status page with an undefined function, which the tests of its JSON could not see. The table now has a test in a browser.

## Small gaps

- `clojure.core/name` needs `Named.getName`, which returns a `String`. The method of handles that returns an `ObjectName` is now `getObjectName`.
- Programs compare the message "Invalid reference state" with Clojure's, and the tutorial prints it. So the cause names the object, and the message stays. A suppressed exception would have kept the cause as in Clojure too, but the REPL does not print those.
- A dead letter must not have its ordering key, or one letter would block the next. The key follows the stored failure, whose released layout is a prefix of the new one.
- A consumer that ends asks once whether its channel is closed. Any other answer means a deletion, also if the channel has been created again.

## An independent trial

It used three server processes with TLS.

| Trial | Result |
|---|---|
| A hung handler, before and after a SIGKILL of its shard's leader | One command names the value, the client and the age, which fell by 0.6 s |
| Six producers, half of them in transactions, with 863 changes of the buffer's size and that kill | All 4,323 values arrived once and in order |
| 332 listings during seeks, trims, new subscriptions and a SIGKILL, with values up to 1.5 MB | No gap and no reordering |
| Validators and a comparator that 0.3.0 stored, and that call `getName` of a handle | **After the upgrade every write to a validator's object failed with `NoSuchMethodError`** |

The new return type of `getName` had been taken for a change of source code alone. But stored code is never recompiled, so the sandbox now links the old descriptor to `getObjectName`.
No other public method of the handles, their options and their errors has been removed since 0.3.0.
