/**
 * The faults of a simulation. {@link FaultMix} lists the kinds.
 *
 * <p>A server can move between three hosts, each with its own tmpfs. A power loss can hit one
 * server or all, also inside a storage call, during recovery or during the creation of the cluster.
 * It keeps an arbitrary subset of the unsynced sectors, some of them torn, and of the unsynced
 * creations, renames and deletions. A failed sync marks the pages clean. A connection reset can
 * lose frames, or leave the connection half open. A clock jumps forward by up to an hour.
 *
 * <h2>Damage to stored data</h2>
 *
 * <p>Damage affects a minority of each shard's replicas until the cluster has repaired it. Damage
 * to the last WAL write happens only while the other servers are up. So does a rollback in place,
 * or else it removes writes whose other holders are down and start last. In that case the remaining
 * servers were first stopped, paused or cut off, possibly after they had heard that those holders
 * were down. Such a rollback can also undo a whole run, on any host and after any kind of stop, and
 * the server can restart again while it waits.
 *
 * <h2>Commands of an operator</h2>
 *
 * <p>After its first faults, a quarter of the seeds change their servers or need a forced recovery,
 * and a quarter of those do so again.
 *
 * <ul>
 *   <li>With {@code node add}, a new server joins, or takes the node id of a lost one at another
 *       address.
 *   <li>With {@code node remove}, a running or a lost server leaves, and is stopped right
 *       afterwards.
 *   <li>{@code force} runs without a loss in three scenarios: a majority is lost in two steps, so
 *       that each commit has reached a survivor; a minority is lost, and the others lose power; or
 *       a majority starts on copies of its disks, and quarantines them. Topics may have gaps if one
 *       of their files was damaged on a survivor, but duplicates and order are still checked.
 *   <li>{@code force} runs with a loss if a majority is lost while the survivors may lag. Some runs
 *       with spare servers end with the loss of a home whose survivor has missed moves of keys.
 *   <li>{@code init --restore} takes the last backup of a seed to new servers, whose number and
 *       replica count are drawn again.
 * </ul>
 *
 * <p>After {@code force}, the lost servers start with empty disks, except that one may return with
 * its own. If no committed entry was lost, all checks apply to the whole history. Otherwise the
 * history is checked up to the loss, and its clients must still finish. A new workload with other
 * names then runs under all checks but the comparison of logs across shards.
 */
package lockstep.simulation.fault;
