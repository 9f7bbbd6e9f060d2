package lockstep.shard.ordering;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The shard that should coordinate the transactions of a busy key. A key takes the affinity of a
 * heavier one with which it is often used.
 *
 * @param weight the load of the key from which this affinity stems or, if that is often used with
 *     other busy keys, of all busy keys that {@code coordinator} serves
 * @param reading the {@link RankClock} of that key's shard when it last confirmed the affinity.
 *     Other shards only copy it, so keys cannot keep an affinity alive among themselves.
 */
public record Affinity(int coordinator, int weight, long reading) {
  private static final long LIFETIME = RankClock.convertToUnits(Duration.ofSeconds(20).toNanos());

  boolean isExpired(long currentReading) {
    return currentReading - reading > LIFETIME;
  }

  /** Returns the one of this and {@code other} that prevails. */
  Affinity selectStronger(@Nullable Affinity other) {
    if (other == null) {
      return this;
    } else if (other.coordinator == coordinator
        && other.weight < 2 * weight
        && weight < 2 * other.weight) {
      return other.reading > reading ? other : this;
    }
    return other.weight > weight || (other.weight == weight && other.coordinator < coordinator)
        ? other
        : this;
  }
}
