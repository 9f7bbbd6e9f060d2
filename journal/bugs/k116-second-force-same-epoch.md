# A second `force` reused the epoch of the first

**Replaced in part.** [`force` is final](../final-force.md), and no clock chooses a history.

**Found by** a model that wrote none of the code, testing operations.

**Symptom.** `force` on node 0, which then failed; `force` on node 1. When node 0 returned, each shard had two leaders, and acknowledged increments were repeated.

**Cause.** The epoch is one above the highest that the answering servers know, and replica ids came from the epoch alone. Two unrelated groups had equal ids and comparable terms.

**Fix.** Replica ids also contain the time of the command. Routes, the recovery gate and the choice of a survivor compare that before any term, so the
earlier group's replicas delete themselves like any that a recovery has replaced. An epoch made unique by the node id was rejected: it can order the two the wrong way,
and the returning node would then delete the current history. The two recoveries share no server, so only a clock can order them.

**Test.** `RepeatedForceTest` fails without the time in the id.

**Cost.** This one case depends on the operator's clock, to within the time between the two commands.
