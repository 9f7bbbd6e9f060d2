/**
 * Moves messages between sockets and shard loops. {@link Exchange} describes a cycle and the layout
 * of a frame, and {@link MessageKind} that of an envelope.
 *
 * <p>A follower's acknowledgement waits for the sync of the WAL in the network loop ({@link
 * HeldEnvelopes}), so it needs no further turn of its shard loop. The messages of one loop's
 * leaders to another shard share one envelope per cycle ({@code LinkBatches}). The receiver handles
 * those of all senders as a batch, with the grants last.
 */
package lockstep.exchange;
