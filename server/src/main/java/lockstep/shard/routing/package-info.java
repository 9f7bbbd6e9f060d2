/**
 * Finds the busy keys, and assigns them to pools. Nothing here is replicated, and it affects only
 * speed.
 *
 * <p>Each owner counts the attempts on its keys over about 2 s ({@link KeyLoadTracker}):
 *
 * <ul>
 *   <li>A key is busy if it has about 3 attempts a second, and a change of coordinator for each
 *       would take 5% of its time. It stays busy until its load falls to half of that.
 *   <li>It is pooled if a quarter of its attempts, and at least 4 a second, have a busy key of
 *       another shard, and a change of coordinator for each of those would take 20% of its time. It
 *       stays pooled for at least 4 s, and until that share halves or that rate falls to a third.
 * </ul>
 *
 * <p>A home has at most 2,048 busy keys divided by the number of shards, but at least 16, and twice
 * as many pooled ones. A pooled object moves to its pool. A put key stays with its channel, and its
 * pool only coordinates, so transactions bypass a pool that is unreachable unless the key is
 * granted to it.
 *
 * <p>Owners announce changes to the {@link KeyTable} of each server every 250 ms, at once after a
 * move or if three ranks wait for a key, and all their keys every 2 s. An entry expires after 10 s.
 *
 * <p>Keys fill the pools in the order of their rates, and skip a pool that is unreachable or has a
 * shortage. Every 2 s each pool adjusts its own limit on keys by its utilization. It lowers the
 * limit only after two readings in a row, and doubles it when it is underloaded. {@link
 * PoolPlanner} has the thresholds.
 */
package lockstep.shard.routing;
