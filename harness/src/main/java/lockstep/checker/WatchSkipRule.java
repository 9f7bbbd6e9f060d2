package lockstep.checker;

import java.util.List;

/** Decides whether a watch was so far behind that it may skip to the current version. */
@FunctionalInterface
public interface WatchSkipRule {
  WatchSkipRule NEVER = (distance, writerIds) -> false;

  /**
   * Returns whether the watch may advance by {@code distance} versions with one event.
   *
   * @param writerIds the operations that are known to have written those versions
   */
  boolean allowsSkip(long distance, List<Long> writerIds);
}
