package lockstep.function;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Decides when the large collections that calls keep capturing are promoted from the payload to the
 * bundle, which is sent and decoded once. That happens when sending them again has cost about as
 * much as a new bundle on every shard. Thread-safe.
 *
 * <p>A key is the list of a call's roots, with a {@link CapturedCollection} for each collection.
 */
final class PromotionPolicy {
  private static final int MIN_CALL_COUNT = 64;
  private static final long MIN_SENT_BYTES = 1 << 20;

  /** These bound what a process adds to a shard, which keeps an idle bundle for 30 minutes. */
  private static final int MAX_PROMOTION_COUNT = 64;

  private static final long MAX_PROMOTED_BYTES = 4 << 20;
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(30);

  private static final int TALLY_COUNT = 256;

  /** Holds no collection. Keys with one hash share a tally, and are then promoted early. */
  private record Tally(int keyHash, int callCount, long sentBytes) {}

  private static final class Promotion {
    final int byteCount;
    volatile long lastUseNanos = System.nanoTime();

    Promotion(int byteCount) {
      this.byteCount = byteCount;
    }
  }

  private final Map<List<Object>, Promotion> promotions = new ConcurrentHashMap<>();
  private final Tally[] tallies = new Tally[TALLY_COUNT];

  boolean isPromoted(List<Object> key) {
    Promotion promotion = promotions.get(key);
    if (promotion != null) {
      promotion.lastUseNanos = System.nanoTime();
    }
    return promotion != null;
  }

  /** Counts a call whose payload has {@code byteCount} bytes of promotable collections. */
  synchronized void recordCall(List<Object> key, int byteCount) {
    int keyHash = key.hashCode();
    int index = Math.floorMod(keyHash, TALLY_COUNT);
    Tally previous = tallies[index];
    Tally tally =
        previous == null || previous.keyHash != keyHash
            ? new Tally(keyHash, 1, byteCount)
            : new Tally(keyHash, previous.callCount + 1, previous.sentBytes + byteCount);
    if (tally.callCount >= MIN_CALL_COUNT && tally.sentBytes >= MIN_SENT_BYTES) {
      tally = new Tally(keyHash, 0, 0);
      if (hasRoom(byteCount)) {
        promotions.put(List.copyOf(key), new Promotion(byteCount));
      }
    }
    tallies[index] = tally;
  }

  void cancelPromotion(List<Object> key) {
    promotions.remove(key);
  }

  private boolean hasRoom(int byteCount) {
    long nowNanos = System.nanoTime();
    promotions.values().removeIf(old -> nowNanos - old.lastUseNanos > IDLE_TIMEOUT_NANOS);
    long promotedBytes = promotions.values().stream().mapToLong(old -> old.byteCount).sum();
    return promotions.size() < MAX_PROMOTION_COUNT
        && promotedBytes + byteCount <= MAX_PROMOTED_BYTES;
  }
}
