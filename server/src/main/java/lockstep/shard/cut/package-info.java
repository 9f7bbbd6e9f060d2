/**
 * The cuts from which clients read snapshots. The leader of shard 0 drives each with the steps of
 * {@code CutMessage}. After a loss it waits two failure timeouts, and starts a new cut.
 *
 * <ol>
 *   <li>At {@code Probe}, each other leader reserves memory, if necessary by evicting the cuts of
 *       another principal. It refuses while a link restarts after {@code force}. The timeout is the
 *       failure timeout.
 *   <li>At {@code Pause}, it holds its inputs, and reports the sent count of each link. When all
 *       have, shard 0 captures its own state. The timeout is 50 ms, doubled per failure, plus four
 *       times the probe's duration, and at most the failure timeout.
 *   <li>At {@code Resume}, it logs the capture with the counts that the others have sent to it, and
 *       continues.
 *   <li>It answers {@code Captured} once the link commands below those counts have arrived and
 *       committed. The timeout is 8 failure timeouts.
 * </ol>
 *
 * <p>Every replica that applies the capture clones the arrays of its object table, and copies a
 * record at its first later write. Each object is on exactly one shard of a cut: its owner, to
 * which the home redirects a read. A leader that evicts its part, or lacks it, tells shard 0, which
 * makes all others drop theirs.
 */
package lockstep.shard.cut;
