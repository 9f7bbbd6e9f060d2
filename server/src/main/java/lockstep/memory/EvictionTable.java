package lockstep.memory;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import lockstep.time.Timeouts;
import org.jspecify.annotations.Nullable;

/**
 * The recent {@link EvictionOffer}s of all leaders, and the disk limits that are nearly reached.
 * Thread-safe.
 */
public final class EvictionTable {
  /** A leader renews its offers about once per failure timeout. */
  private static final int MAX_AGE_TIMEOUT_COUNT = 3;

  /** The segments of {@code shards}, which share a node, may take {@code maxBytes}. */
  public record DiskLimit(long maxBytes, Set<Integer> shards) {}

  private record Entry(List<EvictionOffer> offers, long recordedNanos) {}

  private final long maxAgeNanos;
  private final IntToLongFunction getTerm;
  private final Map<Integer, Entry> ownEntriesByShard = new ConcurrentSkipListMap<>();
  private final Map<Integer, Entry> peerEntriesByNode = new ConcurrentSkipListMap<>();
  private volatile List<DiskLimit> diskLimits = List.of();

  public EvictionTable(Timeouts timeouts) {
    this(timeouts, shard -> 0);
  }

  /** {@code getTerm} returns the latest known term of a shard, which outdates earlier offers. */
  public EvictionTable(Timeouts timeouts, IntToLongFunction getTerm) {
    this.getTerm = getTerm;
    maxAgeNanos = MAX_AGE_TIMEOUT_COUNT * timeouts.getFailureNanos();
  }

  public List<DiskLimit> getDiskLimits() {
    return diskLimits;
  }

  public void setDiskLimits(List<DiskLimit> limits) {
    diskLimits = limits;
  }

  /** Replaces the offers of {@code shard}, which this node leads. */
  public void setOwnOffers(int shard, List<EvictionOffer> offers, long nowNanos) {
    setEntry(ownEntriesByShard, shard, offers, nowNanos);
  }

  /** Replaces the offers of the leaders on {@code nodeId}. */
  public void setPeerOffers(int nodeId, List<EvictionOffer> offers, long nowNanos) {
    setEntry(peerEntriesByNode, nodeId, offers, nowNanos);
  }

  private static void setEntry(
      Map<Integer, Entry> entries, int key, List<EvictionOffer> offers, long nowNanos) {
    if (offers.isEmpty()) {
      entries.remove(key);
    } else {
      entries.put(key, new Entry(offers, nowNanos));
    }
  }

  public List<EvictionOffer> listOwnOffers(long nowNanos) {
    return ownEntriesByShard.isEmpty()
        ? List.of()
        : streamOffers(ownEntriesByShard, nowNanos).toList();
  }

  /** Returns the latest leader's offer for {@code quotaPrefix} of each shard that has one. */
  public List<EvictionOffer> listOffers(@Nullable String quotaPrefix, long nowNanos) {
    Map<Integer, EvictionOffer> offersByShard = new TreeMap<>();
    Stream.concat(
            streamOffers(ownEntriesByShard, nowNanos), streamOffers(peerEntriesByNode, nowNanos))
        .filter(offer -> Objects.equals(offer.quotaPrefix(), quotaPrefix))
        .forEach(
            offer ->
                offersByShard.merge(
                    offer.shard(),
                    offer,
                    (first, second) -> first.term() >= second.term() ? first : second));
    return List.copyOf(offersByShard.values());
  }

  private Stream<EvictionOffer> streamOffers(Map<Integer, Entry> entries, long nowNanos) {
    return entries.values().stream()
        .filter(entry -> nowNanos - entry.recordedNanos() <= maxAgeNanos)
        .flatMap(entry -> entry.offers().stream())
        .filter(offer -> offer.term() >= getTerm.applyAsLong(offer.shard()));
  }
}
