package lockstep.benchmark.operation;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import lockstep.benchmark.workload.Violations;

/** The sum of the acknowledged changes to each of many numbers. Thread-safe. */
final class KeyTally {
  private final AtomicLongArray changes;

  KeyTally(int keyCount) {
    changes = new AtomicLongArray(keyCount);
  }

  /** Returns the sum of {@code tallies}, which {@link #export} produced. */
  static KeyTally merge(List<byte[]> tallies) {
    KeyTally sum = new KeyTally(tallies.get(0).length / Long.BYTES);
    for (byte[] tally : tallies) {
      LongBuffer changes = ByteBuffer.wrap(tally).asLongBuffer();
      for (int key = 0; key < changes.limit(); key++) {
        sum.add(key, changes.get(key));
      }
    }
    return sum;
  }

  void add(int key, long change) {
    changes.addAndGet(key, change);
  }

  byte[] export() {
    ByteBuffer buffer = ByteBuffer.allocate(changes.length() * Long.BYTES);
    for (int key = 0; key < changes.length(); key++) {
      buffer.putLong(changes.get(key));
    }
    return buffer.array();
  }

  void check(int key, long actualChange, Violations violations) {
    if (actualChange != changes.get(key)) {
      violations.add("key %d changed by %d, expected %d", key, actualChange, changes.get(key));
    }
  }
}
