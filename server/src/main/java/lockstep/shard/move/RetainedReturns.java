package lockstep.shard.move;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import lockstep.protocol.ObjectName;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.link.LinkTable;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.wire.Codec;

/**
 * The last {@link LinkCommand.Return} of each key that this pool has given back. A forced home can
 * lack a return that it has acknowledged, and its copy lacks the pool's writes, so a restarted link
 * repeats them.
 */
public final class RetainedReturns {
  /** {@code sequence} is that of its last transmission on the link to {@code home}. */
  private record Entry(int home, long sequence, LinkCommand.Return command, int heapBytes) {}

  private static final Codec<Entry> ENTRY_CODEC = Codec.of(Entry.class);

  private final LinkTable links;

  /** The oldest first. */
  private final Map<ObjectName, Entry> entries = new LinkedHashMap<>();

  private long heapBytes;

  RetainedReturns(LinkTable links) {
    this.links = links;
  }

  public long estimateHeapBytes() {
    return heapBytes;
  }

  public Set<ObjectName> getKeys() {
    return Collections.unmodifiableSet(entries.keySet());
  }

  public boolean hasReturn(ObjectName key) {
    return entries.containsKey(key);
  }

  void sendReturn(int home, LinkCommand.Return command) {
    int entryBytes = MovedKeys.ENTRY_OVERHEAD_BYTES + LinkCommand.CODEC.encode(command).length;
    addEntry(new Entry(home, links.getLink(home).getSentCount(), command, entryBytes));
    links.sendCommand(home, command);
  }

  public void repeatReturns(int home) {
    listEntries(home, Long.MAX_VALUE).forEach(entry -> sendReturn(home, entry.command()));
  }

  private void addEntry(Entry entry) {
    removeReturn(entry.command().key());
    entries.put(entry.command().key(), entry);
    heapBytes += entry.heapBytes();
  }

  void removeReturn(ObjectName key) {
    Entry entry = entries.remove(key);
    heapBytes -= entry == null ? 0 : entry.heapBytes();
  }

  public void clear() {
    entries.clear();
    heapBytes = 0;
  }

  /** Drops the returns among the first {@code commandCount} commands to {@code home}. */
  public void releaseReturns(int home, long commandCount) {
    listEntries(home, commandCount).forEach(entry -> removeReturn(entry.command().key()));
  }

  /** Returns whether {@link #releaseReturns} would drop any. */
  public boolean canRelease(int home, long commandCount) {
    return !listEntries(home, commandCount).isEmpty();
  }

  private List<Entry> listEntries(int home, long commandCount) {
    return entries.values().stream()
        .filter(entry -> entry.home() == home && entry.sequence() < commandCount)
        .toList();
  }

  /** Returns, by home, the command count that releases all but the newest {@code keptBytes}. */
  public Map<Integer, Long> findExcess(long keptBytes) {
    Map<Integer, Long> countsByHome = new TreeMap<>();
    long remainingBytes = heapBytes;
    for (Entry entry : entries.values()) {
      if (remainingBytes <= keptBytes) {
        break;
      }
      countsByHome.put(entry.home(), entry.sequence() + 1);
      remainingBytes -= entry.heapBytes();
    }
    return countsByHome;
  }

  void capture(SnapshotWriter snapshot) {
    snapshot.addAll(ENTRY_CODEC, new ArrayList<>(entries.values()));
  }

  void restore(SnapshotReader snapshot) throws IOException {
    snapshot.readAll(ENTRY_CODEC).forEach(this::addEntry);
  }
}
