package lockstep.client.channel;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import lockstep.protocol.Limits;
import lockstep.protocol.Operation;

/** Splits the outputs of a transducer into the values of {@link Operation.BatchPut}s. */
final class PutBatches {
  private static final AtomicLong LAST_PUT_ID = new AtomicLong();

  private PutBatches() {}

  static long createPutId() {
    return LAST_PUT_ID.incrementAndGet();
  }

  /** Returns at least one batch. Requires each value to be within the limit of one. */
  static List<List<byte[]>> split(List<byte[]> values) {
    List<List<byte[]>> batches = new ArrayList<>();
    int start = 0;
    long byteCount = 0;
    for (int index = 0; index < values.size(); index++) {
      if (byteCount + values.get(index).length > Limits.MAX_VALUE_BYTES) {
        batches.add(List.copyOf(values.subList(start, index)));
        start = index;
        byteCount = 0;
      }
      byteCount += values.get(index).length + Operation.BatchPut.FURTHER_VALUE_BYTES;
    }
    batches.add(List.copyOf(values.subList(start, values.size())));
    return batches;
  }
}
