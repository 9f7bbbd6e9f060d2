package lockstep.shard.channel;

import java.util.Comparator;

/**
 * A {@link BufferedValue} that no taker gets before the shard's clock reaches {@code dueMillis}.
 */
record DelayedValue(long dueMillis, long id, int attempt, int failureCount, byte[] value) {
  static final Comparator<DelayedValue> ORDER =
      Comparator.comparingLong(DelayedValue::dueMillis).thenComparingLong(DelayedValue::id);
}
