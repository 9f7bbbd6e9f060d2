# A watch survived a deletion, ignored the kind, and started on a closed client

**Found by** two models that wrote none of the code, testing transactions and clients.

| Symptom | Cause | Fix |
|---|---|---|
| A watch received the writes of an object that one transaction had deleted and created again | Both were logged as one `Replace` | A `Delete` precedes it |
| `add-watch` on an atom handle watched a ref | `Watch` had no kind, and the client listed watches by name | The request has the kind, and the client lists watches by handle |
| `add-watch` on a closed client returned normally | It did not await the result if the failure came first | It always awaits it |

**Test.** `watch_test.clj`; all three tests failed without the fix. **Cost:** one more field in `Watch`, in protocol 3.
