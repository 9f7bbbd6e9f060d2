# Seed 69475: operations waited on a live shard

Known from [simulator.md](../simulator.md). Replayed on f9c4bf4, with the replicas' status printed.

Shard 1 had its leader on server 2, and followers on 1 and 3. Both followers lost power and restarted. When the simulator took the cluster for healthy,
their logs ended at 96 and 98 and the leader's at 101, so neither was verified. It then stopped server 2. The followers could not rule out that they had
acknowledged the missing entries, and waited for it, [as they must](k21-power-loss-while-a-peer-is-down.md).

The check was wrong, not the servers: `lockstep status` does not call that cluster healthy. `MajorityLossFault` now also waits until every replica is verified.
Its probe and its limits are unchanged.
