# The agent actions of a committed local `ls/dosync` were refused

Found by a model that wrote none of the code, testing clients.
About half of the actions could not write to the cluster.

**Cause.** The transaction counted as committed only after Clojure had run the watches and dispatched the actions.

**Fix.** The check reads the status of Clojure's transaction. A flag set when the body returns was rejected, since a validator or a retry can still abort it.

**Test.** `body_test.clj`: `an-agent-action-of-a-committed-local-body-reaches-the-cluster`. Seen to fail without the fix.

**Cost.** It reads four fields of Clojure by reflection.
