/**
 * Orders and runs transactions. docs/state-machine.md has the four steps of the protocol, and the
 * subpackages have its three roles.
 *
 * <h2>Ranks</h2>
 *
 * <p>Ranks and clocks decide only who waits. The ranks of queued attempts are not logged, and a
 * coordinator logs nothing of an attempt before it ends. Attempt ids contain the term and its
 * epoch, and a leader aborts those that it does not know.
 *
 * <ul>
 *   <li>If a key is already granted at a higher rank, the participant answers with a rank above it,
 *       and the coordinator proposes that one to all participants.
 *   <li>A coordinator's new attempts on a key share the rank of its last one there, until one of
 *       them executes. New ranks are half the longest wait apart, so batches grow with a backlog.
 *   <li>Attempts of one coordinator share a grant, and the coordinator substitutes its own later
 *       writes. So two hot keys with one coordinator have no rate limit.
 *   <li>On the coordinator's own keys, an attempt that has its values runs ahead of one that lacks
 *       them, and gets the lower position. So a hot key does not wait for the network.
 * </ul>
 *
 * <p>A decision that does not match the participant's state blocks its link. The leader then logs a
 * warning, and {@code status} lists its keys as stuck.
 *
 * <h2>Keys that were not predicted</h2>
 *
 * <p>If a call uses a key or a channel that its attempt lacks, the attempt is proposed again with
 * it, and delays nothing on the coordinator meanwhile. For keys of topics it keeps its rank and its
 * grants. From the third discovery on it always does, and nothing overtakes it. {@code
 * SpeculationPolicy} and {@code PredictionFilter} make discoveries and unused keys rare.
 *
 * <p>Predicted or guessed names can fill the limit on keys or bytes, or be unavailable while a
 * shard is unreachable. A first run lacks only the keys of unreachable shards. Otherwise the
 * transaction starts again with the names that its last run used up to its first miss, and may
 * guess half as many as were dropped. It also drops the deliveries of an unreachable shard, until a
 * run uses one.
 *
 * <h2>Routing</h2>
 *
 * <p>An origin that is not the coordinator forwards the call before a rank is proposed, and takes
 * part itself: its {@code Grant} binds the request to one attempt, and the decision brings the
 * result. If a key that an attempt waits for or discovers is busy and names another coordinator,
 * the attempt is aborted, and the origin routes the transaction again, at most once.
 *
 * <p>A shard that lacks a moved key answers {@code Moved}, with the pool if it is the home, and
 * otherwise with the home. The coordinator aborts, both it and the origin correct their tables, and
 * the transaction starts again. From the third time on it parks until its probes are answered.
 *
 * <p>An ordered call, such as {@code swap-async!}, is never forwarded: the home of its key
 * coordinates it, even if the key has moved. If it uses further keys, the session's later ordered
 * calls on its key acquire their own keys, and wait until it ends. They leave the queues if it
 * parks or gets a higher rank.
 *
 * <h2>Large values and code</h2>
 *
 * <p>If the remote values exceed 32 KiB plus 512 bytes per key, participants send their sizes, and
 * the coordinator asks for the values once it has reserved memory. Without memory the transaction
 * parks. A leader remembers recent sizes, which saves that round trip. If the code of a forwarded
 * call or of a validator is on another shard, the coordinator fetches and installs it.
 *
 * <h2>Puts</h2>
 *
 * <p>A channel has one coordinator at a time, so its puts follow the order in which their
 * transactions executed, even if those share no other key. Plain puts and takes do not wait for
 * that key. A channel holds a committed put until no claim on it can get a lower position, and the
 * reply waits for that.
 *
 * <p>A put on an unbuffered channel throws {@code function-rejected}, because no commit can meet a
 * taker. If a run that missed no key puts on a full channel, the transaction parks until the
 * channel's shard reports room ({@code TurnQueue}). The same holds if its only room is a delivery
 * of that channel that it does not acknowledge.
 *
 * <p>The creation, closing, deletion or expiry of a channel, and its first buffer, wait until the
 * claims on it end ({@code ChannelChanges}), and so do that session's later puts on it. A deletion
 * also waits for the claims on its deliveries. An offer waits if only reservations fill the channel
 * and their coordinators are reachable.
 *
 * <h2>Outages</h2>
 *
 * <p>If a participant is unreachable or refuses, the attempt is aborted, and the transaction parks
 * until a probe succeeds on each shard that it needs. If a coordinator is unreachable, the keys
 * granted to it are stuck, and transactions that put on its channels park. Its other attempts, and
 * the attempts that are queued on stuck keys, are dropped. A call on one stuck object, such as a
 * swap, waits in its queue.
 *
 * <h2>Invariants</h2>
 *
 * <p>A server checks these in production, and stops if one fails:
 *
 * <ul>
 *   <li>A transaction changes its state only as {@code TransactionState} allows, and a request is
 *       bound to at most one claim.
 *   <li>A key moves only from its owner, and only without a claim.
 *   <li>An attempt has at most one claim on a shard, and its rank never falls.
 *   <li>An attempt queues only above the ranks of the holders that it must wait for.
 *   <li>The holders of a key belong to one term of one coordinator, and a delivery has one holder.
 *   <li>The positions that a shard executes increase, and each effect is on a shard of its attempt.
 * </ul>
 */
package lockstep.shard.leader.transaction;
