# The recipes doubled an event, lost the order of keys, and dropped an offer

**Found by** a model, as a tester that built a service from the manual.

| Symptom | Cause | Fix |
|---|---|---|
| Replaying a subscription's dead letter billed an event twice. | The refusal of the put said "put on its topic". | The message and a new recipe consume the dead-letter channel with the subscription's handler. |
| Replayed dead letters of one key ran concurrently. | The move omitted the key. | It passes the `:key` of `get-failure`. |
| The next offer of a parcel did nothing. | The expired offer kept the name for a day. | The expiry deletes the offer, and an offer beside an existing one throws. An id for each offer would have allowed two open ones. |
| An empty `Idempotency-Key` merged orders, and a long one closed the connection. | The key was not checked. | Both get 400. |
| A failure of 3 s ended the singleton job for good. | The manual advised `:dead-letter` for every consumer. | The recipe starts its consumer without one, and the advice excludes it. |
| The repair from a backup recreated a driver that was removed on purpose. | It took absence for damage. | It requires the index to list the driver. |

**Cause of all.** The tests ran each recipe only without a failure.

**Cost.** None in the product.

**Test.** `recipe_test.clj` evaluates the page's own code, and runs it through closed channels, dead workers, a stopped service and failing handlers. Six of its eight tests failed with the old page, two of them because their code was absent.
The page's stated result covers the repair.
