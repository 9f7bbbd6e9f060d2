package lockstep.raft;

import java.util.ArrayList;
import java.util.List;
import lockstep.raft.RaftMessage.LogSuffix;
import lockstep.raft.RaftMessage.VoteRequest;

/**
 * Lets the member order decide an election. Under load a failed leader's last entries often reach
 * only one follower, which would then win although the planner has prepared the other. It relays
 * those entries to the preferred candidate instead.
 */
final class SuffixRelay {
  private static final int MAX_SUFFIX_BYTES = 1 << 20;

  private final RaftState state;
  private final RaftLog log;

  /** One attempt per term, so that a candidate that cannot use the entries blocks no election. */
  private long relayedTerm;

  SuffixRelay(RaftState state) {
    this.state = state;
    this.log = state.log;
  }

  /** Sends the entries that the log of the pre-vote {@code request} lacks, or returns false. */
  boolean tryRelay(ReplicaAddress candidate, VoteRequest request) {
    long term = state.getTerm();
    if (relayedTerm == term
        || request.term() != term + 1
        || request.lastTerm() != term
        || log.getLastTerm() != term
        || request.lastIndex() + 1 < log.getFirstCachedIndex()) {
      return false;
    }
    List<LogEntry> entries = new ArrayList<>();
    long bytes = 0;
    for (long index = request.lastIndex() + 1; index <= log.getLastIndex(); index++) {
      LogEntry entry = log.getCachedEntry(index);
      entries.add(entry);
      bytes += entry.getSizeBytes();
      if (bytes > MAX_SUFFIX_BYTES) {
        return false;
      }
    }
    relayedTerm = term;
    state.send(candidate, new LogSuffix(term, log.getTermId(term), request.lastIndex(), entries));
    return true;
  }

  /** Appends {@code suffix}, which is of the current term, if it continues the log. */
  boolean tryAppend(LogSuffix suffix) {
    if (suffix.previousIndex() != log.getLastIndex()
        || log.getLastTerm() != suffix.term()
        || log.hasOtherTermId(suffix.term(), suffix.termId())) {
      return false;
    }
    suffix.entries().forEach(state::appendEntry);
    return true;
  }
}
