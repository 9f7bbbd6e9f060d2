package lockstep.sandbox.runtime;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import lockstep.function.LinkedBundle;
import lockstep.memory.MemoryAccount;
import lockstep.protocol.BundleId;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * The loaded bundles, bounded in count and memory. Eviction is by the second-chance algorithm, so
 * that a lookup takes no lock and rarely writes.
 *
 * <p>The bounds are {@code max-loaded-bundles} and 8% of the heap, which includes decoded
 * constants.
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

    /** The bundle that a run needs together with this one. Guarded by the cache. */
    private @Nullable BundleId awaitedId;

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

  /** The entries that one run pins may take this many times the size of the pool. */
  private static final int MAX_PINNED_FACTOR = 2;

  /** An entry is small up to this fraction of the pool. */
  private static final int SMALL_ENTRY_DIVISOR = 32;

  /** Within this fraction of the pool, small entries and large ones do not evict each other. */
  private static final int SMALL_SHARE_DIVISOR = 4;

  /** Ends the reservation of a call that never returns. */
  private static final int MAX_RESERVATION_LOAD_COUNT = 256;

  private final int maxEntryCount;
  private final Runnable onRemoval;
  private final Map<BundleId, Entry> entries = new ConcurrentHashMap<>();
  private final Queue<Entry> evictionQueue = new ArrayDeque<>();
  private final MemoryAccount account;

  /**
   * The bundles of one waiting call, which no load evicts that would fit in the pool without them.
   * Written under this object's monitor.
   */
  private volatile Set<BundleId> reservedIds = Set.of();

  private int reservationLoadCount;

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

  /**
   * Keeps the addition of {@code missingId} from evicting {@code usedEntries}, which one run needs
   * with it. Returns false if they are too many or too large.
   */
  synchronized boolean tryPinUntilAdded(Set<Entry> usedEntries, BundleId missingId) {
    long usedBytes = usedEntries.stream().mapToLong(entry -> entry.heapBytes).sum();
    if (usedEntries.size() >= maxEntryCount
        || (usedEntries.size() > 1
            && usedBytes > MAX_PINNED_FACTOR * account.getPool().getLimitBytes())) {
      return false;
    }
    usedEntries.forEach(entry -> entry.awaitedId = missingId);
    Set<BundleId> ids = collectIds(usedEntries);
    if (!ids.isEmpty() && ids.containsAll(reservedIds)) {
      ids.add(missingId);
      reservedIds = ids;
      reservationLoadCount = 0;
    }
    return true;
  }

  boolean hasReservation() {
    return !reservedIds.isEmpty();
  }

  /** Ends the reservation if {@code usedEntries}, those of a finished call, include its bundles. */
  void releaseReservation(Set<Entry> usedEntries) {
    Set<BundleId> ids = reservedIds;
    if (collectIds(usedEntries).containsAll(ids)) {
      synchronized (this) {
        if (ids.equals(reservedIds)) {
          reservedIds = Set.of();
        }
      }
    }
  }

  private static Set<BundleId> collectIds(Set<Entry> usedEntries) {
    Set<BundleId> ids = new HashSet<>();
    usedEntries.forEach(entry -> ids.add(entry.id));
    return ids;
  }

  /** Returns whether {@code entry} and those pinned for it may be loaded besides the reserved. */
  private boolean canKeepReservation(Entry entry) {
    List<Entry> pinnedEntries =
        evictionQueue.stream().filter(other -> entry.id.equals(other.awaitedId)).toList();
    return reservedIds.size() + pinnedEntries.size() < maxEntryCount
        && entry.heapBytes + pinnedEntries.stream().mapToLong(other -> other.heapBytes).sum()
            <= account.getPool().getLimitBytes();
  }

  /** An entry that exceeds the limit by itself replaces all others that are not pinned for it. */
  synchronized void add(Entry entry) {
    Entry previous = entries.get(entry.id);
    if (previous != null) {
      remove(previous);
    }
    long limitBytes = account.getPool().getLimitBytes();
    Predicate<Entry> isSmall = other -> other.heapBytes <= limitBytes / SMALL_ENTRY_DIVISOR;
    boolean keepsSmallEntries =
        entries.size() < maxEntryCount
            && evictionQueue.stream().filter(isSmall).mapToLong(other -> other.heapBytes).sum()
                < limitBytes / SMALL_SHARE_DIVISOR;
    boolean evictsNothing = keepsSmallEntries && isSmall.test(entry);
    if (hasReservation() && ++reservationLoadCount > MAX_RESERVATION_LOAD_COUNT) {
      reservedIds = Set.of();
    }
    boolean keepsReservation = canKeepReservation(entry);
    List<Entry> pinnedEntries =
        evictionQueue.stream()
            .filter(
                other ->
                    evictsNothing
                        || entry.id.equals(other.awaitedId)
                        || (keepsReservation && reservedIds.contains(other.id))
                        || (keepsSmallEntries && isSmall.test(other)))
            .toList();
    evictionQueue.removeAll(Set.copyOf(pinnedEntries));
    int chancesLeft = evictionQueue.size();
    while (!evictionQueue.isEmpty()
        && (entries.size() >= maxEntryCount
            || entry.heapBytes > account.getPool().getFreeBytes())) {
      Entry oldest = evictionQueue.element();
      if (oldest.wasUsed && chancesLeft-- > 0) {
        oldest.wasUsed = false;
        evictionQueue.add(evictionQueue.remove());
      } else {
        remove(oldest);
      }
    }
    pinnedEntries.stream()
        .filter(pinned -> entry.id.equals(pinned.awaitedId))
        .forEach(pinned -> pinned.awaitedId = null);
    evictionQueue.addAll(pinnedEntries);
    entries.put(entry.id, entry);
    evictionQueue.add(entry);
    account.addBytes(entry.heapBytes);
  }

  synchronized void remove(Entry entry) {
    if (entries.remove(entry.id, entry)) {
      evictionQueue.remove(entry);
      if (reservedIds.contains(entry.id)) {
        reservedIds = Set.of();
      }
      account.addBytes(-entry.heapBytes);
      onRemoval.run();
    }
  }
}
