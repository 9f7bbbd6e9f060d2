package lockstep.shard.expiry;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;
import lockstep.protocol.ObjectName;
import lockstep.protocol.TimeToLive;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.wire.Codec;

/**
 * The TTLs of a shard's objects, or of its channels. A name without one has no entry.
 *
 * <p>A TTL starts at the next logged reading of the shard's clock. The last reading can be much
 * older than the command that sets the TTL, so starting there would end it early.
 */
public final class ExpiryTable {
  /** The heap that an entry takes, beyond the bytes of its name. */
  private static final int ENTRY_OVERHEAD_BYTES = 144;

  /** {@code millis} is a TTL until that starts, and then a reading of the clock. */
  private record Entry(ObjectName name, long millis) {}

  private static final ObjectName LOWEST_NAME = new ObjectName(new byte[1]);
  private static final Codec<Entry> ENTRY_CODEC = Codec.of(Entry.class);
  private static final Comparator<Entry> ORDER =
      Comparator.comparingLong(Entry::millis).thenComparing(Entry::name);

  private final Map<ObjectName, Entry> unstartedEntries = new Object2ObjectOpenHashMap<>();
  private final Map<ObjectName, Entry> startedEntries = new Object2ObjectOpenHashMap<>();
  private final TreeSet<Entry> deadlines = new TreeSet<>(ORDER);
  private long heapBytes;

  /** Returns the heap that a TTL for {@code name} takes. */
  public static int estimateEntryBytes(ObjectName name) {
    return ENTRY_OVERHEAD_BYTES + name.getBytes().length;
  }

  public long estimateHeapBytes() {
    return heapBytes;
  }

  public boolean isEmpty() {
    return heapBytes == 0;
  }

  public boolean hasTtl(ObjectName name) {
    return startedEntries.containsKey(name) || unstartedEntries.containsKey(name);
  }

  /** Returns what is left of the TTL of {@code name} at {@code clockMillis}, rounded up. */
  public TimeToLive getRemainingTtl(ObjectName name, long clockMillis) {
    Entry started = startedEntries.get(name);
    if (started != null) {
      // The deadline includes a millisecond, which the next start adds again.
      return new TimeToLive(Math.max(1, started.millis() - 1 - clockMillis));
    }
    Entry unstarted = unstartedEntries.get(name);
    return unstarted == null ? TimeToLive.UNLIMITED : new TimeToLive(unstarted.millis());
  }

  public void setTtl(ObjectName name, TimeToLive ttl) {
    removeTtl(name);
    if (ttl.isLimited()) {
      addUnstartedEntry(new Entry(name, ttl.millis()));
    }
  }

  public void removeTtl(ObjectName name) {
    if (isEmpty()) {
      return;
    }
    Entry started = startedEntries.remove(name);
    if (started != null) {
      deadlines.remove(started);
    }
    if (started != null || unstartedEntries.remove(name) != null) {
      heapBytes -= estimateEntryBytes(name);
    }
  }

  /** Starts the TTLs that were set since the previous reading of the clock. */
  public void startTtls(long clockMillis) {
    if (unstartedEntries.isEmpty()) {
      return;
    }
    for (Entry entry : List.copyOf(unstartedEntries.values())) {
      removeTtl(entry.name());
      // A reading is rounded down, by less than a millisecond.
      addStartedEntry(new Entry(entry.name(), clockMillis + 1 + entry.millis()));
    }
  }

  /** Returns when the reading after {@code clockMillis} is needed, or {@link Long#MAX_VALUE}. */
  public long findNextDueMillis(long clockMillis) {
    if (!unstartedEntries.isEmpty()) {
      return clockMillis;
    }
    Entry next = deadlines.ceiling(new Entry(LOWEST_NAME, clockMillis + 1));
    return next == null ? Long.MAX_VALUE : next.millis();
  }

  public boolean isExpired(ObjectName name, long clockMillis) {
    Entry entry = startedEntries.get(name);
    return entry != null && entry.millis() <= clockMillis;
  }

  /** Returns the first {@code maxCount} expired names that satisfy {@code filter}. */
  public List<ObjectName> findExpiredNames(
      long clockMillis, Predicate<ObjectName> filter, int maxCount) {
    return deadlines.stream()
        .takeWhile(entry -> entry.millis() <= clockMillis)
        .map(Entry::name)
        .filter(filter)
        .limit(maxCount)
        .toList();
  }

  private void addUnstartedEntry(Entry entry) {
    unstartedEntries.put(entry.name(), entry);
    heapBytes += estimateEntryBytes(entry.name());
  }

  private void addStartedEntry(Entry entry) {
    startedEntries.put(entry.name(), entry);
    deadlines.add(entry);
    heapBytes += estimateEntryBytes(entry.name());
  }

  public void capture(SnapshotWriter snapshot) {
    for (Map<ObjectName, Entry> entries : List.of(unstartedEntries, startedEntries)) {
      List<Entry> copy = new ArrayList<>(entries.values());
      snapshot.addLazily(ENTRY_CODEC, () -> copy.stream().sorted(ORDER).toList());
    }
  }

  public void restore(SnapshotReader snapshot) throws IOException {

    snapshot.readAll(ENTRY_CODEC).forEach(this::addUnstartedEntry);
    snapshot.readAll(ENTRY_CODEC).forEach(this::addStartedEntry);
  }
}
