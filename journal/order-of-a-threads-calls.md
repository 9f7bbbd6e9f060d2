# The order of a thread's calls

This replaces the two exceptions of [reads after asynchronous swaps](reads-after-asynchronous-swaps.md). Neither part needs a new version.

## Keys that a transaction discovers

A transaction follows all unfinished ordered calls of its own thread.

| Option | Why it lost |
|---|---|
| Follow all calls of the client | One thread's backlog of slow swaps would delay every transaction of the process |
| List the keys in `Transact`, and let the coordinator refuse a run that uses one | It is exact for all threads, but needs new records for the request, its forwarding and the result, and protects nobody before `finalize` |
| Wait through an outage too | A thread that counts on a lost shard could no longer use the others |

## Calls behind a request for a class

The leader holds them as admitted requests that await their copy, a state that every change of leader already produces. The next attach ends the hold.

| Option | Why it lost |
|---|---|
| Name the preceding call in `precedingPut` | It changes the meaning of a released field, and the requests of a hot counter would no longer differ only in their payloads |
| Detach the session at each refusal | A burst on 5,000 atoms would be sent 5,000 times |
| Refuse the successors with the same failure | A client of release 0.4 reports that as an error if the successor has the class |

A first draft started a hold at every refusal. A client of release 0.4 sends held calls again, so it would have got one refusal per tick.
A call that was held and then refused therefore starts none.
