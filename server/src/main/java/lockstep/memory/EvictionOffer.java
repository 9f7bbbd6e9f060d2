package lockstep.memory;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the leader of {@code shard} in {@code term} has measured of a limit, and the values that it
 * could delete before the end of their retention. Both describe the same instant, so an offer that
 * precedes a deletion causes no second one.
 *
 * @param quotaPrefix the quota that is the limit, or null for the disk budgets of the shard's nodes
 * @param usedBytes what the shard counts toward the limit
 * @param batches the deletable values, oldest first
 */
public record EvictionOffer(
    int shard, long term, @Nullable String quotaPrefix, long usedBytes, List<Batch> batches) {
  /** After this many, each batch of an offer merges twice as many as its predecessor. */
  private static final int UNMERGED_BATCH_COUNT = 8;

  /** Values that free {@code byteCount}, and are not due before others from {@code millis}. */
  public record Batch(long millis, long byteCount) {}

  /**
   * Shortens {@code batches}, which are sorted. A merged batch has the time of its oldest part, so
   * other shards can only delete less because of it.
   */
  public static List<Batch> mergeBatches(List<Batch> batches) {
    List<Batch> merged = new ArrayList<>();
    int count = 1;
    for (int index = 0; index < batches.size(); index += count) {
      count = merged.size() < UNMERGED_BATCH_COUNT ? 1 : 2 * count;
      List<Batch> parts = batches.subList(index, Math.min(index + count, batches.size()));
      merged.add(
          new Batch(parts.get(0).millis(), parts.stream().mapToLong(Batch::byteCount).sum()));
    }
    return merged;
  }

  /** Returns the size of the batches that precede one of {@code otherShard} from {@code millis}. */
  public long countBytesBefore(long millis, int otherShard) {
    long byteCount = 0;
    for (Batch batch : batches) {
      if (batch.millis() > millis || (batch.millis() == millis && shard > otherShard)) {
        break;
      }
      byteCount += batch.byteCount();
    }
    return byteCount;
  }
}
