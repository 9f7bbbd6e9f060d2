package lockstep.client.channel;

import java.util.LinkedHashMap;
import java.util.Map;
import lockstep.protocol.ObjectName;

/**
 * The keywords and other shared objects of which a taker has lost a delivery. Nothing tells when
 * that taker stops using the object, so an entry is removed only to bound the memory. Not
 * thread-safe.
 */
final class RevokedSharedValues {
  private static final int MAX_ENTRY_COUNT = 16_384;

  private record Entry(ObjectName channel, Object value) {}

  /** A thread that called {@code take!} after {@code revocationCount} revocations. */
  record Requester(CallerContext.ThreadState thread, long revocationCount) {}

  /** The number of each value's latest revocation, in ascending order. */
  private final Map<Entry, Long> revocationNumbers = new LinkedHashMap<>();

  private long revocationCount;

  void addValue(ObjectName channel, Object value) {
    Entry entry = new Entry(channel, value);
    revocationNumbers.remove(entry);
    revocationNumbers.put(entry, ++revocationCount);
    if (revocationNumbers.size() > MAX_ENTRY_COUNT) {
      revocationNumbers.remove(revocationNumbers.keySet().iterator().next());
    }
  }

  Requester createRequester(CallerContext.ThreadState thread) {
    return new Requester(thread, revocationCount);
  }

  /**
   * Returns whether {@code thread} could mean a revoked delivery instead of the equal {@code
   * delivery}. It means the latter if it requested that after the revocation was known.
   */
  boolean isAmbiguous(Delivery<?> delivery, CallerContext.ThreadState thread) {
    Long number =
        revocationNumbers.isEmpty()
            ? null
            : revocationNumbers.get(new Entry(delivery.getId().channel(), delivery.getValue()));
    Requester requester = delivery.requester;
    return number != null
        && (requester == null
            || !requester.thread().equals(thread)
            || requester.revocationCount() < number);
  }
}
