package lockstep.peers.run;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntToLongFunction;
import lockstep.benchmark.measurement.ZipfDistribution;
import lockstep.benchmark.workload.Violations;
import org.jspecify.annotations.Nullable;

/** The keys of the counter workloads, their update function, and the tally for the audit. */
public final class Counters {
  /** Consensus groups; key {@code k} is in group {@code k % GROUP_COUNT}. */
  public static final int GROUP_COUNT = 16;

  private static final int ZIPF_KEY_COUNT = 100_000;
  private static final int ZIPF_VALUE_BYTES = 200;

  private final long seed;
  private final int keyCount;
  private final ZipfDistribution keys;
  private final AtomicLongArray acknowledgedCounts;
  private final LongAdder retryCount = new LongAdder();

  public Counters(RunSettings settings) {
    seed = settings.seed();
    keyCount = settings.row() == Row.ZIPF ? ZIPF_KEY_COUNT : 1;
    keys = new ZipfDistribution(keyCount, 0.99);
    acknowledgedCounts = new AtomicLongArray(keyCount);
  }

  /** Returns a copy of {@code value} with 1 added to its first 8 bytes. */
  public static byte[] incrementValue(byte @Nullable [] value, int valueBytes) {
    byte[] copy = value == null ? new byte[valueBytes] : value.clone();
    ByteBuffer.wrap(copy).putLong(0, decodeCount(copy) + 1);
    return copy;
  }

  public static long decodeCount(byte @Nullable [] value) {
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  public int getKeyCount() {
    return keyCount;
  }

  public int getValueBytes() {
    return keyCount == 1 ? Long.BYTES : ZIPF_VALUE_BYTES;
  }

  public int drawKey(long operationIndex) {
    if (keyCount == 1) {
      return 0;
    }
    SplittableRandom random = ZipfDistribution.createRandom(seed, operationIndex);
    return keys.drawIndex(random);
  }

  public void recordAcknowledgement(int key) {
    acknowledgedCounts.incrementAndGet(key);
  }

  /** Records a failed attempt. It may have been applied, since the peers do not deduplicate. */
  public void recordRetry() {
    retryCount.increment();
  }

  /** Checks that no update is lost, and that only retries have caused duplicates. */
  public String audit(IntToLongFunction countByKey) {
    Violations violations = new Violations();
    long duplicateCount = 0;
    for (int key = 0; key < keyCount; key++) {
      long count = countByKey.applyAsLong(key);
      if (count < acknowledgedCounts.get(key)) {
        violations.add("key %d is %d after %d updates", key, count, acknowledgedCounts.get(key));
      } else {
        duplicateCount += count - acknowledgedCounts.get(key);
      }
    }
    if (duplicateCount > retryCount.sum()) {
      violations.add("%d duplicate updates after %d retries", duplicateCount, retryCount.sum());
    }
    return violations.describe();
  }
}
