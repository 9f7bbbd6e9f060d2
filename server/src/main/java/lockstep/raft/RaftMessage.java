package lockstep.raft;

import java.util.List;
import lockstep.wire.Tag;

/** A message between two replicas of one shard. Any may be lost, duplicated or reordered. */
public sealed interface RaftMessage {
  /** Returns the sender's term, except in a pre-vote and its grant, where it is the next term. */
  long term();

  /**
   * Returns whether only the leader of {@link #term} sends this message. Before JDK 23, a test
   * against a second interface would write a field that all threads read.
   */
  default boolean isFromLeader() {
    return this instanceof Append || this instanceof TimeoutNow || this instanceof SnapshotRequired;
  }

  /**
   * AppendEntries; a heartbeat if {@code entries} is empty.
   *
   * @param readRound the leader's latest ReadIndex round, which replies echo
   */
  @Tag(0)
  record Append(
      long term,
      long previousIndex,
      long previousTerm,
      long previousTermId,
      List<LogEntry> entries,
      long commitIndex,
      long readRound)
      implements RaftMessage {}

  /**
   * The follower's log equals the leader's up to {@code matchIndex}.
   *
   * @param syncedIndex how much of that prefix is durable; only this counts toward a commit
   */
  @Tag(1)
  record AppendAccepted(
      long term, long matchIndex, long syncedIndex, long readRound, boolean isReadyToLead)
      implements RaftMessage {}

  /** The follower lacks {@code previousIndex}, and its log may match up to {@code hintIndex}. */
  @Tag(2)
  record AppendRejected(long term, long previousIndex, long hintIndex, long readRound)
      implements RaftMessage {}

  /** RequestVote. A pre-vote changes no state (Ongaro's thesis, section 9.6). */
  @Tag(3)
  record VoteRequest(long term, long lastIndex, long lastTerm, boolean isPreVote)
      implements RaftMessage {}

  /** Answers a {@link VoteRequest}. */
  @Tag(4)
  record VoteReply(long term, boolean isPreVote, boolean isGranted) implements RaftMessage {}

  /** Tells a follower to start an election without a pre-vote (section 3.10). */
  @Tag(5)
  record TimeoutNow(long term) implements RaftMessage {}

  /**
   * The heartbeat for a follower that must get the entries up to {@code baseIndex} as a snapshot.
   */
  @Tag(6)
  record SnapshotRequired(long term, long baseIndex, long commitIndex, long readRound)
      implements RaftMessage {}

  /**
   * Entries that the leader of {@code term} appended after the last entry of a candidate, relayed
   * by a follower. The effect is that of a delayed {@link Append} from that leader.
   */
  @Tag(7)
  record LogSuffix(long term, long termId, long previousIndex, List<LogEntry> entries)
      implements RaftMessage {}
}
