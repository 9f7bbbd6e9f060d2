# A new user's trial

## Method

A model read only the README and docs/, and built a seat-reservation application outside the checkout: 1,000 seats as
refs with a validator, a channel of 4,000 requests for 1 to 4 seats each, two worker processes, one `dosync` per
request (book all seats or none, create an outcome atom, update the statistics, acknowledge), and a watch on the
statistics. It set up three servers with `server` and `init`, and killed one server and one worker under load.

The program worked on its first run. All 4,000 requests had exactly one outcome, no seat was booked twice, the seats
agreed with the outcomes, and the watch got 4,000 events. The trial then tried about 45 forms, most of them likely mistakes.

## Stumbles

| Stumble | Change |
|---|---|
| The body passed a map of the whole venue to a helper, so every call carried 1,000 handles. The docs warned of it in one sentence, but it is the natural way to write the program. | Such a collection is now sent once per shard ([breadth.md](breadth.md)) |
| Creating 1,000 refs in a loop took 2 to 5 s. With `ref-async` or in one `dosync` it takes under 0.2 s. | The Clojure page says so |
| `(lsa/chan client :tasks)`, a missing client, swapped arguments of `consume` and a local channel each threw `ClassCastException` | They name the expected argument, as `ls/atom` does |
| `(a/>!! channel x)` inside `ls/dosync` reported a `ThreadLocal` of Lockstep's own | The error says to use `lsa/put!` |
| A reply channel from `a/chan` in a request was refused with "use defrecord instead", and a captured one with "a local atom" | The error says to use `lsa/chan` or `lsa/promise-chan` |
| `atom` takes keyword options, but `connect` and `consume` threw `ArityException` for them | All take keywords or a map |
| A channel can have the name of a ref; the docs did not say | Documented |

Left as they are: `swap!` on a ref and `alter` on an atom throw `ClassCastException`, and a refused value gives
"Invalid reference state" without the object's name. Both are what Clojure does.

## A wrong guess

The run managed about 200 bookings a second and wrote 100 MiB of WAL per server, which matched 4,000 calls of 25 KB so
well that the captured map took the blame. With the map sent once, the WAL was as large as before, and the run only
went from 18.5 to 14.8 s. A profile of the servers showed 55% of their CPU time in the JIT compiler and most of the
rest in messages: a booking discovers its keys in several rounds over about six shards, and 16 handlers leave little to
batch. Seven cold JVMs shared ten cores with other work. The rate was still rising, at 400 a second, when the run ended.
