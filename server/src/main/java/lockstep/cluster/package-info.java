/**
 * The node list, the routes, and the planners of placement. {@code Balancer} runs the planners.
 *
 * <h2>Replicas</h2>
 *
 * <p>{@link ReplicaPlanner} moves light shards first, and leaves a leader in place unless its node
 * or zone must be left. While a node is short of disk or heap, moves for balance start with its
 * shards of more than the mean size, and take each from the fullest such node. A shortage alone
 * starts no move.
 *
 * <p>Moves for balance, of replicas and of leaders, wait for 20 failure timeouts after a node fails
 * or starts. Moves for equal numbers of replicas also wait while a node that has any is down.
 *
 * <h2>Leaders</h2>
 *
 * <p>A loop, or a node's cores together, are overloaded above 60% utilization. A shard then leaves
 * if its target would stay a third less busy. Moves for equal numbers start at a difference of 35%
 * of the mean, stop at 10%, and take no target above both 40% and the source's utilization.
 *
 * <p>{@link MoveBudget} waits until the cause has lasted 12 failure timeouts. It then allows at
 * most one shard per failure timeout and, at the default timeout, 5% of a loop's capacity per
 * second. {@link LeaderPlanner} never moves a node's busiest shard, and gives nothing to a node
 * that is catching up.
 *
 * <h2>Slow, stalled and cold nodes</h2>
 *
 * <p>A node is slow if its delay exceeds a tenth of the failure timeout plus twice the median of
 * its peers' recent peaks. At twice that limit the delay must last one failure timeout, and
 * otherwise a time in inverse proportion to the excess, or a quarter of it with a backlog. A shard
 * that saturates its own loop does not make a node slow. Relapses lengthen the state from 20 up to
 * 320 failure timeouts.
 *
 * <p>A node that is slow, stopping or stalled hands all its shards to the least loaded voters at
 * once, and its busiest shard to the voter that has led longest. A slow node's hand-overs wait for
 * no acknowledgement, which would queue behind its backlog. A node is stalled if its WAL has not
 * synced for one failure timeout, and it chooses nodes that have not stalled for 20. A stopping
 * node chooses any healthy one.
 *
 * <p>A node is cold until it has led shards for 5 s in all. If most of its peers are warm, it
 * returns its shards as soon as input has waited for three shard ticks, and so warms up in short
 * turns.
 */
package lockstep.cluster;
