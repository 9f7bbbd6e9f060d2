package lockstep.checker;

import java.util.List;

/**
 * Checks that each lost snapshot had a documented cause: its TTL, or a leader that had loaded its
 * state since the snapshot was requested. The servers must have had ample memory.
 */
public final class SnapshotLossChecker {
  /** A read at {@code lossTime} found no snapshot, which was requested at {@code requestTime}. */
  public record Loss(long cutId, long requestTime, long ttlNanos, long lossTime) {}

  /** A term of any shard, whose leader had loaded its state at {@code loadTime}. */
  public record Term(long loadTime, long startTime) {}

  private SnapshotLossChecker() {}

  /** {@code history} has the clock faults, which can end a TTL early. */
  public static void checkLosses(List<Loss> losses, List<Term> terms, List<HistoryEvent> history) {
    for (Loss loss : losses) {
      if (loss.lossTime() - loss.requestTime() < loss.ttlNanos()
          && terms.stream().noneMatch(term -> mayLackCut(term, loss))
          && history.stream().noneMatch(event -> mayShortenTtl(event, loss))) {
        throw new ViolationException("snapshot", loss + " has no cause");
      }
    }
  }

  private static boolean mayLackCut(Term term, Loss loss) {
    return term.loadTime() >= loss.requestTime() && term.startTime() <= loss.lossTime();
  }

  private static boolean mayShortenTtl(HistoryEvent event, Loss loss) {
    return event instanceof HistoryEvent.ClockFault fault
        && fault.endTime() >= loss.requestTime()
        && fault.startTime() <= loss.lossTime();
  }
}
