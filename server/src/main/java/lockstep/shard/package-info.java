/**
 * The replicated state machine of a shard. docs/state-machine.md is the overview. This package has
 * the interfaces to the replica, and the messages between leaders.
 *
 * <p>Each subpackage uses only those before it in this list, which {@code ArchitectureTest}
 * enforces:
 *
 * <ol>
 *   <li>{@code collection}: hash tables whose entries are their own nodes.
 *   <li>{@code snapshot}: captures immutable records on the loop, and encodes them on another
 *       thread.
 *   <li>{@code session}: sequence numbers, retained results and pending requests.
 *   <li>{@code expiry}: the TTLs of objects and of channels.
 *   <li>{@code object}: atoms and refs, bundles and watches.
 *   <li>{@code channel}: buffers, delays, ordering keys, demand, deliveries and takers.
 *   <li>{@code topic}: partitions, and the feed of each subscription.
 *   <li>{@code access}: the shard's copy of the grants and quotas.
 *   <li>{@code link}: outboxes, and the commands that shards send each other.
 *   <li>{@code transaction}: claims, held puts, and the replicated side of coordinator and
 *       participant.
 *   <li>{@code move}: the keys that have moved from this shard, and those that it has adopted.
 *   <li>{@code ordering}: ranks and the queues of keys, in the leader's memory.
 *   <li>{@code routing}: key loads, busy keys and pools, none of them replicated.
 *   <li>{@code cut}: the cuts from which clients read snapshots.
 *   <li>{@code state}: {@code ShardState}, and {@code Command}, the log format.
 *   <li>{@code inspection}: queries and reports for {@code lockstep inspect}.
 *   <li>This package.
 *   <li>{@code leader}: everything whose memory ends with a term.
 *   <li>{@code legacy}: the frozen rules of formats 1 to 3.
 *   <li>{@code machine}: the {@link StateMachine} that joins {@code state}, {@code leader} and
 *       {@code legacy}.
 * </ol>
 */
package lockstep.shard;
