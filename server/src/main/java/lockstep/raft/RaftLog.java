package lockstep.raft;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The index of one replica's entries. It knows the term and the write-ahead log position of every
 * entry after its base, and keeps the entries themselves only for a suffix, the cache.
 */
public final class RaftLog {
  /** Bounds the terms that the log remembers up to its base. */
  private static final int MAX_EARLIER_TERM_COUNT = 1024;

  private final LongArrayList positions = new LongArrayList();
  private final List<LogEntry> cache = new ArrayList<>();

  /** Each maps the first index at which a value holds, and has a key at or below the base. */
  private final NavigableMap<Long, Long> terms = new TreeMap<>();

  private final NavigableMap<Long, Membership> memberships = new TreeMap<>();

  /** By term. Terms of formats 1 and 2, and those of seeds, have no id. */
  private final NavigableMap<Long, Long> termIds = new TreeMap<>();

  private long baseIndex;
  private long syncedIndex;
  private long cacheBytes;
  private long lastTerm;
  private long lastTermId;
  private long lastTermStartIndex;
  private Membership lastMembership;
  private long lastMembershipIndex;

  public RaftLog(LogPrefix base) {
    lastMembership = base.membership();
    reset(base);
  }

  /** Returns the index before the first entry. */
  public long getBaseIndex() {
    return baseIndex;
  }

  public long getLastIndex() {
    return baseIndex + positions.size();
  }

  public long getLastTerm() {
    return lastTerm;
  }

  public long getSyncedIndex() {
    return syncedIndex;
  }

  public long getFirstCachedIndex() {
    return getLastIndex() - cache.size() + 1;
  }

  public long getCacheBytes() {
    return cacheBytes;
  }

  /** Returns the term at {@code index}, which is from the base index to the last index. */
  public long getTerm(long index) {
    checkIndex(index, baseIndex);
    return index >= lastTermStartIndex ? lastTerm : getFloorEntry(terms, index).getValue();
  }

  /** Returns the lowest known index that has the same term as {@code index}. */
  long getTermStartIndex(long index) {
    return Math.max(baseIndex, getFloorEntry(terms, index).getKey());
  }

  public EntryId getEntryId(long index) {
    return createEntryId(getTerm(index), index);
  }

  private EntryId createEntryId(long term, long index) {
    return new EntryId(term, index, getTermId(term));
  }

  /** Returns the {@link EntryId#termId} of {@code term}, or 0 if the log knows none. */
  public long getTermId(long term) {
    return term == lastTerm ? lastTermId : termIds.getOrDefault(term, 0L);
  }

  /** Returns whether this log has {@code term} from another leader than that of {@code termId}. */
  public boolean hasOtherTermId(long term, long termId) {
    long ownId = termId == 0 ? 0 : getTermId(term);
    return ownId != 0 && ownId != termId;
  }

  /** Returns whether {@code entry} is known to be in the log, or in the snapshot before it. */
  public boolean hasEntry(EntryId entry) {
    Map.Entry<Long, Long> term = terms.floorEntry(entry.index());
    return entry.index() <= getLastIndex()
        && term != null
        && term.getValue() == entry.term()
        && !hasOtherTermId(entry.term(), entry.termId());
  }

  /** The opposite of {@link #hasEntry}, except that both are false before the first known term. */
  public boolean lacksEntry(EntryId entry) {
    return entry.index() >= terms.firstKey() && !hasEntry(entry);
  }

  public long getFirstKnownTerm() {
    return getFloorEntry(terms, terms.firstKey()).getValue();
  }

  /** Returns the lowest known term above {@code term}, or {@code term} if there is none. */
  public long findTermAfter(long term) {
    return terms.values().stream().filter(known -> known > term).findFirst().orElse(term);
  }

  /** Returns the first known entry of each of the last terms up to {@code index}, latest first. */
  public List<EntryId> listTermStarts(long index) {
    return terms.headMap(index, true).descendingMap().entrySet().stream()
        .limit(MAX_EARLIER_TERM_COUNT)
        .map(start -> createEntryId(start.getValue(), start.getKey()))
        .toList();
  }

  /** Replaces the terms before the base by {@code termStarts}, which its snapshot recorded. */
  public void restoreEarlierTerms(List<EntryId> termStarts) {
    long baseTerm = getTerm(baseIndex);
    terms.headMap(baseIndex, true).clear();
    for (EntryId start : termStarts) {
      terms.put(start.index(), start.term());
      termIds.put(start.term(), start.termId());
    }
    setBaseTerm(baseTerm);
    refreshLatestValues();
  }

  private void setBaseTerm(long term) {
    Map.Entry<Long, Long> known = terms.floorEntry(baseIndex);
    if (known == null || known.getValue() != term) {
      terms.put(baseIndex, term);
    }
    while (terms.size() > MAX_EARLIER_TERM_COUNT
        && terms.firstKey() < getFloorEntry(terms, baseIndex).getKey()) {
      terms.pollFirstEntry();
    }
    termIds.headMap(getFirstKnownTerm()).clear();
  }

  public boolean contains(long index, long term) {
    return index >= baseIndex && index <= getLastIndex() && getTerm(index) == term;
  }

  public Membership getMembership(long index) {
    return index >= lastMembershipIndex
        ? lastMembership
        : getFloorEntry(memberships, index).getValue();
  }

  /** Returns the index from which the latest membership holds. */
  public long getLastMembershipIndex() {
    return lastMembershipIndex;
  }

  public LogPrefix getPrefix(long index) {
    return new LogPrefix(index, getTerm(index), getMembership(index));
  }

  public LogEntry getCachedEntry(long index) {
    checkIndex(index, getFirstCachedIndex());
    return cache.get((int) (index - getFirstCachedIndex()));
  }

  public long getPosition(long index) {
    checkIndex(index, baseIndex + 1);
    return positions.getLong((int) (index - baseIndex - 1));
  }

  /**
   * Returns the positions of the entries from {@code startIndex} to {@code endIndex}, exclusive.
   */
  public long[] getPositions(long startIndex, long endIndex) {
    long[] result = new long[(int) (endIndex - startIndex)];
    positions.getElements((int) (startIndex - baseIndex - 1), result, 0, result.length);
    return result;
  }

  /**
   * Moves the entries from {@code firstIndex} on to their copies at {@code copyPositions}. An entry
   * that was replaced after the copy has a higher position, and keeps it.
   */
  public void advancePositions(long firstIndex, long[] copyPositions) {
    long endIndex = Math.min(firstIndex + copyPositions.length, getLastIndex() + 1);
    for (long index = Math.max(firstIndex, baseIndex + 1); index < endIndex; index++) {
      long position = Math.max(getPosition(index), copyPositions[(int) (index - firstIndex)]);
      positions.set((int) (index - baseIndex - 1), position);
    }
  }

  public void append(LogEntry entry, long position) {
    positions.add(position);
    cache.add(entry);
    cacheBytes += entry.getSizeBytes();
    if (entry.term() != lastTerm) {
      terms.put(getLastIndex(), entry.term());
      termIds.put(entry.term(), entry.readTermId());
      refreshLatestValues();
    }
    if (entry.membership() != null) {
      memberships.put(getLastIndex(), entry.membership());
      refreshLatestValues();
    }
  }

  /** Removes the entries from {@code firstRemovedIndex} on. */
  public void truncate(long firstRemovedIndex) {
    checkIndex(firstRemovedIndex, baseIndex + 1);
    removeFromCache((int) Math.max(0, firstRemovedIndex - getFirstCachedIndex()), cache.size());
    positions.size((int) (firstRemovedIndex - baseIndex - 1));
    terms.tailMap(firstRemovedIndex, true).clear();
    termIds.tailMap(getFloorEntry(terms, Long.MAX_VALUE).getValue(), false).clear();
    memberships.tailMap(firstRemovedIndex, true).clear();
    syncedIndex = Math.min(syncedIndex, firstRemovedIndex - 1);
    refreshLatestValues();
  }

  /** Removes all entries. */
  public void reset(LogPrefix base) {
    positions.clear();
    removeFromCache(0, cache.size());
    terms.clear();
    termIds.clear();
    memberships.clear();
    baseIndex = base.index();
    syncedIndex = base.index();
    rebase(base);
  }

  /** Replaces the entries up to {@code base.index()} by {@code base}. */
  public void rebase(LogPrefix base) {
    checkIndex(base.index(), baseIndex);
    evict(base.index());
    positions.removeElements(0, (int) (base.index() - baseIndex));
    positions.trim(2 * positions.size() + 1024);
    baseIndex = base.index();
    syncedIndex = Math.max(syncedIndex, baseIndex);
    setBaseTerm(base.term());
    memberships.headMap(baseIndex, true).clear();
    memberships.put(baseIndex, base.membership());
    refreshLatestValues();
  }

  /** Forgets the uncached entries up to {@code maxIndex} that lie below {@code startPosition}. */
  public void compact(long startPosition, long maxIndex) {
    long limit = Math.min(maxIndex, getFirstCachedIndex() - 1);
    long index = baseIndex;
    while (index < limit && getPosition(index + 1) < startPosition) {
      index++;
    }
    if (index > baseIndex) {
      rebase(getPrefix(index));
    }
  }

  /** Removes the entries up to {@code index} from the cache. */
  public void evict(long index) {
    removeFromCache(0, (int) Math.max(0, index - getFirstCachedIndex() + 1));
  }

  /** Records that the write-ahead log is durable below {@code syncedPosition}. */
  public void markSynced(long syncedPosition) {
    while (syncedIndex < getLastIndex() && getPosition(syncedIndex + 1) < syncedPosition) {
      syncedIndex++;
    }
  }

  private void removeFromCache(int start, int end) {
    List<LogEntry> removed = cache.subList(start, end);
    for (LogEntry entry : removed) {
      cacheBytes -= entry.getSizeBytes();
    }
    removed.clear();
  }

  private void refreshLatestValues() {
    Map.Entry<Long, Long> last = getFloorEntry(terms, Long.MAX_VALUE);
    lastTermStartIndex = last.getKey();
    lastTerm = last.getValue();
    lastTermId = termIds.getOrDefault(lastTerm, 0L);
    lastMembershipIndex = memberships.lastKey();
    lastMembership = getFloorEntry(memberships, lastMembershipIndex).getValue();
  }

  private void checkIndex(long index, long minIndex) {
    if (index < minIndex || index > getLastIndex()) {
      throw new IllegalStateException(
          "log index " + index + " is not in " + minIndex + ".." + getLastIndex());
    }
  }

  private static <V> Map.Entry<Long, V> getFloorEntry(NavigableMap<Long, V> map, long index) {
    Map.Entry<Long, V> entry = map.floorEntry(index);
    if (entry == null) {
      throw new IllegalStateException("log index " + index + " is below the base");
    }
    return entry;
  }
}
