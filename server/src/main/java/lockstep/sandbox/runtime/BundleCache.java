package lockstep.sandbox.runtime;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import lockstep.function.LinkedBundle;
import lockstep.memory.MemoryAccount;
import lockstep.protocol.BundleId;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * The loaded bundles, bounded in count and memory. Eviction is by the second-chance algorithm, so
 * that a lookup takes no lock and rarely writes.
 */
final class BundleCache {
  /** A bundle that is either linked or refused. */
  static final class Entry {
    final BundleId id;
    final @Nullable LinkedBundle bundle;
    final Result.@Nullable Failed refusal;
    private final long heapBytes;

    /** Racy: a lost update only changes which bundle is evicted. */
    private boolean wasUsed = true;

    /** Racy: a lost update only changes how many keys a run may guess. */
    int latestKeyCount;

    Entry(
        BundleId id,
        long heapBytes,
        @Nullable LinkedBundle bundle,
        Result.@Nullable Failed refusal) {
      this.id = id;
      this.heapBytes = heapBytes;
      this.bundle = bundle;
      this.refusal = refusal;
    }
  }

  private final int maxEntryCount;
  private final Runnable onRemoval;
  private final Map<BundleId, Entry> entries = new ConcurrentHashMap<>();
  private final Queue<Entry> evictionQueue = new ArrayDeque<>();
  private final MemoryAccount account;

  BundleCache(int maxEntryCount, MemoryAccount account, Runnable onRemoval) {
    this.account = account;
    this.onRemoval = onRemoval;
    this.maxEntryCount = maxEntryCount;
  }

  @Nullable Entry get(BundleId id) {
    Entry entry = entries.get(id);
    if (entry != null && !entry.wasUsed) {
      entry.wasUsed = true;
    }
    return entry;
  }

  /** An entry that exceeds the limit by itself replaces all others. */
  synchronized void add(Entry entry) {
    Entry previous = entries.get(entry.id);
    if (previous != null) {
      remove(previous);
    }
    int chancesLeft = evictionQueue.size();
    while (entries.size() >= maxEntryCount
        || (!entries.isEmpty() && entry.heapBytes > account.getPool().getFreeBytes())) {
      Entry oldest = evictionQueue.element();
      if (oldest.wasUsed && chancesLeft-- > 0) {
        oldest.wasUsed = false;
        evictionQueue.add(evictionQueue.remove());
      } else {
        remove(oldest);
      }
    }
    entries.put(entry.id, entry);
    evictionQueue.add(entry);
    account.addBytes(entry.heapBytes);
  }

  synchronized void remove(Entry entry) {
    if (entries.remove(entry.id, entry)) {
      evictionQueue.remove(entry);
      account.addBytes(-entry.heapBytes);
      onRemoval.run();
    }
  }
}
