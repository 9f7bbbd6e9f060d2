package lockstep.admin;

import java.util.List;
import lockstep.raft.EntryId;
import lockstep.raft.RaftLog;

/**
 * The entries that a copy of a shard has.
 *
 * @param termStarts the first entry of each recent term, latest first
 */
public record LogTerms(List<EntryId> termStarts, EntryId lastCommit, EntryId lastEntry) {
  public static LogTerms of(RaftLog log, long commitIndex) {
    return new LogTerms(
        log.listTermStarts(log.getLastIndex()),
        log.getEntryId(commitIndex),
        log.getEntryId(log.getLastIndex()));
  }

  public boolean hasEntry(EntryId entry) {
    return entry.index() <= lastEntry.index()
        && termStarts.stream()
            .filter(start -> start.index() <= entry.index())
            .findFirst()
            .filter(start -> start.term() == entry.term() && start.termId() == entry.termId())
            .isPresent();
  }
}
