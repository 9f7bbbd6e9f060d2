package lockstep.client.channel;

import clojure.lang.IPersistentSet;
import clojure.lang.PersistentHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The deliveries of shared objects to a go block or a callback. It is immutable, so the blocks that
 * inherit it do not see each other's deliveries.
 */
public final class TakenDeliveries {
  private static final int MAX_LATEST_COUNT = 16;

  public static final TakenDeliveries EMPTY =
      new TakenDeliveries(List.of(), PersistentHashSet.EMPTY, MAX_LATEST_COUNT);

  /** Newest first. */
  final List<Delivery<?>> latest;

  /** Those that later deliveries have evicted from {@link #latest}. */
  final IPersistentSet evicted;

  /** The size of {@link #evicted} at which its settled deliveries are removed. */
  private final int pruneThreshold;

  private TakenDeliveries(List<Delivery<?>> latest, IPersistentSet evicted, int pruneThreshold) {
    this.latest = latest;
    this.evicted = evicted;
    this.pruneThreshold = pruneThreshold;
  }

  TakenDeliveries prependDelivery(Delivery<?> delivery) {
    List<Delivery<?>> deliveries =
        Stream.concat(Stream.of(delivery), latest.stream().filter(taken -> !taken.isFinished))
            .toList();
    if (deliveries.size() <= MAX_LATEST_COUNT) {
      return new TakenDeliveries(deliveries, evicted, pruneThreshold);
    }
    List<Delivery<?>> nextLatest = List.copyOf(deliveries.subList(0, MAX_LATEST_COUNT));
    IPersistentSet nextEvicted = (IPersistentSet) evicted.cons(deliveries.get(MAX_LATEST_COUNT));
    if (nextEvicted.count() < pruneThreshold) {
      return new TakenDeliveries(nextLatest, nextEvicted, pruneThreshold);
    }
    List<?> unsettled =
        ((Set<?>) nextEvicted).stream().filter(taken -> !((Delivery<?>) taken).isSettled).toList();
    return new TakenDeliveries(
        nextLatest, PersistentHashSet.create(unsettled), MAX_LATEST_COUNT + 2 * unsettled.size());
  }
}
