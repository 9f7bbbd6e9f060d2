/**
 * The leader of a shard, whose memory ends with its term. {@link LeaderDispatcher} creates its
 * parts, and a part changes a table only by appending a command. {@code ArchitectureTest} lists the
 * order in which the subpackages may use each other.
 *
 * <h2>The path of a swap</h2>
 *
 * <ol>
 *   <li>{@link RequestAdmission} requires that the request is the session's next one, that the
 *       session has capacity, and that the bundle is loaded. Otherwise the request waits, and the
 *       session's later requests wait behind it.
 *   <li>If the key is free, the leader evaluates the call and appends {@code Swap}, or {@code
 *       Reject} if the call failed. If the key is granted to another shard, the swap waits in its
 *       queue.
 *   <li>The reply leaves when the entry commits.
 * </ol>
 *
 * <p>The swaps that follow it in the client's packet, on the same atom and with calls under 128
 * bytes, share its admission and one further {@code Swap}. Each has its own limits and its own
 * result.
 *
 * <h2>Timers</h2>
 *
 * <p>Timers run at ticks, which are a fifth of the failure timeout apart. An idle shard without
 * buffered or held values appends and sends nothing.
 *
 * <p>By default a session expires after 3 minutes of silence under one leader, or 6 summed over
 * successive leaders. A taker expires after 5 s under one leader, 7 s summed, or 500 ms after its
 * connection closes. A new leader, or one that was paused for about a second, starts its own count
 * at zero, and acts on the sum only once that count passes 2 s ({@code SessionExpiry}).
 *
 * <p>An unanswered outbox command, proposal, vote, query for puts, probe or forwarded call is
 * repeated after 250 ms, or at once for a new leader ({@code Retransmitter}).
 */
package lockstep.shard.leader;
