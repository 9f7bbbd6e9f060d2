/**
 * Consensus for one replica, with pre-vote, learners, ReadIndex and no leases. {@link RaftReplica}
 * is the entry point, and {@code Timeouts} derives every duration from the failure timeout.
 *
 * <h2>Elections</h2>
 *
 * <p>When the failure detector reports a leader's node as down, its followers start a pre-vote at
 * once, in the order of the member list. That order also decides the election: a later voter
 * withdraws its own pre-vote for an earlier one, and sends it the entries that it lacks ({@link
 * SuffixRelay}).
 *
 * <p>A leader whose node answers but whose loop is stuck is replaced after 8 failure timeouts.
 * While a node reports a long call that it can still abort, its replicas and their peers wait for
 * up to 64, because the next leader would run the same call. Under overload every message is late,
 * so a candidate that can still win, and its voters, wait up to 8 failure timeouts before the next
 * election. A hand-over starts only once its target has answered within one failure timeout.
 *
 * <h2>Replication</h2>
 *
 * <p>Under load the followers take turns: a majority gets an entry at once, and the others get it
 * with the next entry.
 *
 * <p>Rolled-back disks can elect a second leader in a lost term. Each leader therefore logs a
 * random term id of 42 bits, which receipts and replication compare along with the term ({@link
 * EntryId}). Snapshots keep the first index and the id of the last 1,024 terms. The terms of
 * formats 1 and 2 have no id, so the first election after a restart also skips up to 1,023 terms.
 */
package lockstep.raft;
