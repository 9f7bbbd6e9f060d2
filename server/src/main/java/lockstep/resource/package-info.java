/**
 * Decides what a node may write, from the state of its disk and its heap. The control loop samples
 * both five times per failure timeout. The worse of the two is the node's {@link ResourceLevel},
 * which it reports in its answers to pings, and which applies to every shard that has a replica
 * there.
 *
 * <ul>
 *   <li>A node refuses growth if less than {@code disk-reserve} is free besides the room for
 *       snapshots, or if its state exceeds {@code max-state-size}. Writes that drain a backlog are
 *       still admitted. Under disk pressure the rate of the log is limited too.
 *   <li>It is critical if less than half of the reserve is free, or if the state exceeds its limit
 *       by a quarter. Most exceptions then end, and the rate of the log falls to an eighth.
 * </ul>
 *
 * <p>Which requests add data depends on a shard's state, so its leader decides that.
 */
package lockstep.resource;
