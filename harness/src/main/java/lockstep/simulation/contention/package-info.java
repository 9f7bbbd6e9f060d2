/**
 * {@code lockstep simulate contention}, which fails if a write is lost.
 *
 * <p>Two thirds of {@code --commit-ms} are a network round trip. With {@code --hop-ms} a latency
 * counts hops. A loaded real server has a {@code --cycle-us} of about 700. {@code
 * --lose-majority-at} prints the share of the tasks that need a lost shard, and the share of the
 * others that take at most 1 s.
 *
 * <p>{@code --check-logs} also requires that each abort has a moved key or a change of coordinator
 * as its cause, and that a coordinator owns a key or a channel, or is a pool if the transaction
 * puts.
 */
package lockstep.simulation.contention;
