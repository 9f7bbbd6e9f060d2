/**
 * The deterministic simulator. docs/testing.md says how to run it, and what it does not cover.
 *
 * <h2>What a seed draws</h2>
 *
 * <p>A cluster has 3 to 6 nodes, 3 or 5 replicas, 1 to 5 shards and 1 to 3 event loops ({@code
 * ClusterProfile}). In three of five seeds all clients send through gateways. WAL segments hold 32
 * to 256 KiB, and sessions expire after 1 to 11 s. A third of the seeds draw a failure timeout of
 * 0.1 to 6 s, and half of those a reconnect timeout. The time limits below are for the default
 * failure timeout, and grow by 30 times the excess of a longer one.
 *
 * <p>The workload ({@code WorkloadProfile}) mixes reads, swaps, transactions across shards and
 * watches with every operation on channels. Transactions discover keys, create and delete objects,
 * set validators, throw, acknowledge deliveries and put. Some requests have short timeouts or are
 * cancelled. In each seed, 1% to 60% of the operations move one of their keys to a random shard.
 *
 * <p>A quarter of the seeds have a channel that is deleted and created again, which also gets the
 * {@code PutAll} requests of transducers. The history leaves that channel out. Four in ten seeds
 * use three topics with blocks of a few values. In a quarter the clients have certificates, and one
 * principal's grant and a quota change three times under faults.
 *
 * <p>Seeds from 1,000,000,000 on also draw {@code ScaledLimits}, which {@code BulkWorkload} reaches
 * and {@code LimitCheckingLeader} checks. Four in ten of them also run a {@code HeapScenario}.
 *
 * <h2>Checks during the faults</h2>
 *
 * <ul>
 *   <li>No task throws, no server halts without an injected disk error, and no server discards an
 *       undamaged data directory.
 *   <li>Replicas commit the same entries, and the same entries give the same snapshot bytes on
 *       leaders, followers and restored replicas.
 *   <li>In 30% of the seeds, every backup and every snapshot that completes is a strictly
 *       serializable read of all keys.
 *   <li>In 10% of the seeds without a spare server, a second server restarts with a proof while a
 *       minority is down, and all shards must resume. With small limits, the minority can be
 *       stalled.
 *   <li>After a rollback in place, the server discards its files if a peer had seen a later write.
 *       If its host stayed up, it does so without any peer.
 *   <li>While one gateway is dead, frozen or cut off for 6 to 9 s, no taker loses a value, even if
 *       all pause for 1 s. With the production taker timeout, no server fault and no single client
 *       pause of up to 1.5 s may revoke a delivery.
 *   <li>While the link between two servers is cut, a new client can use every shard, and every pair
 *       of shards in a transaction.
 *   <li>Shards without a majority answer nothing. A new client can use the other shards, including
 *       keys that a pending transaction shares with a dead shard. Only a key that a dead shard has
 *       asked for, and that a server reports as stuck, may wait.
 *   <li>After {@code node remove}, no leader lists the server.
 * </ul>
 *
 * <h2>Checks at the end</h2>
 *
 * <ul>
 *   <li>Every operation completes and the cluster becomes healthy, each within 30 virtual seconds.
 *   <li>No transaction, outbox message, delivery, retained result, session or moved key is left.
 *   <li>Each WAL is near its budget, and no quarantined file or partial snapshot is left.
 *   <li>A replica that restarts from its own snapshot at about 100 random commands of each log, and
 *       within batches, behaves like one that never restarts. Three seeds in four limit batches of
 *       due puts and TTL deletions to 1, 2 or 3.
 *   <li>The history passes the checkers. A watch may skip only after a fault of its client, or over
 *       32 MiB of values.
 *   <li>After a restore, each key continues from its version in the backup. The channels have
 *       exactly the values whose put is in the backup and whose acknowledgement is not. In 30% of
 *       the restores, a whole workload then runs under faults.
 *   <li>In 10% of the seeds, a further cluster stays at its topic budget through stops, pauses and
 *       wrong wall clocks. It evicts only its oldest values, and only the excess.
 * </ul>
 */
package lockstep.simulation;
