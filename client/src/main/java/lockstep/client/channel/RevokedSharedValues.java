package lockstep.client.channel;

import java.util.LinkedHashSet;
import java.util.Set;
import lockstep.protocol.ObjectName;

/**
 * The keywords and other shared objects of which a taker has lost a delivery. Nothing tells when
 * that taker stops using the object, so an entry is removed only to bound the memory. Not
 * thread-safe.
 */
final class RevokedSharedValues {
  private static final int MAX_ENTRY_COUNT = 16_384;

  private record Entry(ObjectName channel, Object value) {}

  private final Set<Entry> entries = new LinkedHashSet<>();

  void addValue(ObjectName channel, Object value) {
    Entry entry = new Entry(channel, value);
    entries.remove(entry);
    entries.add(entry);
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.remove(entries.iterator().next());
    }
  }

  boolean containsValue(ObjectName channel, Object value) {
    return !entries.isEmpty() && entries.contains(new Entry(channel, value));
  }
}
