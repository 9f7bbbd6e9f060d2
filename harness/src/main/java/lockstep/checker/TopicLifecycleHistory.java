package lockstep.checker;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The creations and deletions of one name of a topic, and the check of its last generation. */
public final class TopicLifecycleHistory {
  /** One deletion. It can take effect until {@link #endTime}. */
  public static final class Deletion {
    public long endTime = TopicHistory.NEVER;
    public boolean isNotApplied;
  }

  private final String name;
  private final List<Deletion> deletions = new ArrayList<>();

  /** Each creation states another retention, which so identifies its generation. */
  private final Map<Long, Long> creationTimesByRetention = new HashMap<>();

  public TopicLifecycleHistory(String name) {
    this.name = name;
  }

  public Deletion addDeletion() {
    Deletion deletion = new Deletion();
    deletions.add(deletion);
    return deletion;
  }

  /** Records that the opening with {@code retentionMillis} has returned at {@code time}. */
  public void recordCreation(long retentionMillis, long time) {
    creationTimesByRetention.put(retentionMillis, time);
  }

  /**
   * Checks that the last generation has each committed put that no deletion can have removed, and
   * no refused one.
   *
   * @param puts those through the handles of all partition counts
   * @param values those of the last generation, which has {@code retentionMillis}
   */
  public void checkValues(
      Collection<TopicHistory.Put> puts, long retentionMillis, Set<Long> values) {
    long lastDeletionTime =
        deletions.stream()
            .filter(deletion -> !deletion.isNotApplied)
            .mapToLong(deletion -> deletion.endTime)
            .max()
            .orElse(0);
    long safeTime =
        Math.min(
            lastDeletionTime,
            creationTimesByRetention.getOrDefault(retentionMillis, TopicHistory.NEVER));
    // A transaction that started earlier is still later if it has written a later version.
    Map<Integer, Long> safeVersionsByKey = new HashMap<>();
    puts.stream()
        .filter(put -> put.startTime > safeTime && put.version != 0)
        .forEach(put -> safeVersionsByKey.merge(put.key, put.version, Math::min));
    for (TopicHistory.Put put : puts) {
      boolean isSafe =
          put.startTime > safeTime
              || put.version >= safeVersionsByKey.getOrDefault(put.key, Long.MAX_VALUE);
      if (isSafe && put.commitTime != TopicHistory.NEVER && !values.contains(put.value)) {
        throw new ViolationException(
            "topic", name + " lacks " + put + ", which committed after its last deletion");
      } else if (put.isNotApplied && values.contains(put.value)) {
        throw new ViolationException("topic", name + " has " + put + ", which was refused");
      }
    }
  }
}
