/**
 * The guards against rolled-back disks, and against the histories that a forced recovery leaves
 * behind. {@link RecoveryState} owns them all.
 *
 * <p>After a start, {@link RecoveryGate} keeps a replica out of its group until one of these holds:
 *
 * <ul>
 *   <li>All other members, learners included, have reported. One of them has every committed entry.
 *       A sole voter, as after {@code force}, needs the reports of all nodes.
 *   <li>A majority has reported that is verified and includes the leader, which suffices for the
 *       same reason.
 *   <li>A majority has reported, 8 failure timeouts have passed, and the node has a restart proof
 *       for the shard. The disk has then forgotten nothing, so plain Raft applies.
 *   <li>A majority has reported, and an operator accepts the risk.
 * </ul>
 *
 * <p>Without a proof, the replica then supports only candidates with the most recent reported log.
 * If an unloaded replica has that log, it leads without its state until a majority has the log too.
 *
 * <p>A node also reports the last committed entry in its quarantine, from the snapshots and all
 * valid WAL pages, including those after the damage. If no reported log reaches that entry, the
 * replica keeps waiting.
 *
 * <p>A client sends its latest receipt with each read and attach. A leader whose log lacks that
 * entry, and that a majority then confirms, stops the shard ({@link LostCommitGuard}).
 *
 * <p>A leader that sees a member with a new incarnation replaces it by a learner with a new replica
 * id, if the other voters can commit that. A replica that was removed in its absence, or that
 * missed a {@code force}, gives up its log only once the leader confirms that it has every entry of
 * it that may have committed ({@link RemovalCheck}). If the leader lacks one, the replica stops as
 * diverged. If a {@code force} has decided against it, it is saved to a file and rebuilt.
 */
package lockstep.replica.recovery;
