/**
 * The shard loops, and the replicas that they drive. Control flows one way. A {@link ShardLoop}
 * passes each input to a step of its {@link Replica}. The step calls Raft and the state machine,
 * which fill the loop's {@code OutputBatch} for the WAL, the peers and the clients.
 *
 * <p>There are three kinds of input:
 *
 * <ul>
 *   <li>A message of a client or of another shard. The leader runs it, or queues it while it is
 *       blocked. Its commands join the open entry, which all requests of one cycle share.
 *   <li>A Raft message, a sync or the end of a cycle. The replica calls Raft, follows its role, and
 *       releases or applies what has committed.
 *   <li>Any other, such as a tick, a checkpoint or a placement change. The replica does the same,
 *       but first closes the open entry, so the input may end the term or append an entry.
 * </ul>
 *
 * <p>The {@code OutputBatch} calls no replica until the cycle ends. Each step that calls Raft ends
 * by checking the order of the log's indexes and terms, and a violated invariant stops the server.
 *
 * <p>A snapshot cannot cover uncommitted entries, so a shard without a majority appends them to the
 * WAL again, which frees their old records. A replica that applied them as leader first reloads its
 * committed state. A leader whose snapshot has waited 64 failure timeouts for a commit steps down
 * to do so.
 *
 * <p>A replica that needs entries which have left its leader's cache gets them from the WAL, unless
 * they are deleted or exceed the state by 4 MiB. Otherwise it gets a snapshot, which is written
 * anew if the log after the published one is large. What the shard appends meanwhile is added to
 * the rate of the {@code TransferBudget}. A voter without which the shard cannot commit waits for
 * no other shard, and gets entries at full speed.
 */
package lockstep.replica;
