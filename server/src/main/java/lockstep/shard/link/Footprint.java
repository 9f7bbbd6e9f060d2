package lockstep.shard.link;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;

/** The objects, deliveries and channels that a transaction may use, each listed once. */
public record Footprint(
    List<ObjectName> keys, List<DeliveryId> deliveries, List<ObjectName> putChannels) {
  public static final Footprint EMPTY = new Footprint(List.of(), List.of(), List.of());

  public boolean isEmpty() {
    return keys.isEmpty() && deliveries.isEmpty() && putChannels.isEmpty();
  }

  public int countNames() {
    return keys.size() + deliveries.size() + putChannels.size();
  }

  public List<ObjectName> listKeysAndChannels() {
    return putChannels.isEmpty() ? keys : concatenate(keys, putChannels);
  }

  /** Returns those of the given names that this footprint lacks, in order and up to the limits. */
  public Footprint findAddition(List<ObjectName> neededKeys, List<ObjectName> neededChannels) {
    return new Footprint(
        findNewNames(
            neededKeys, keys, Limits.MAX_TRANSACTION_KEYS - keys.size() - deliveries.size()),
        List.of(),
        findNewNames(
            neededChannels, putChannels, Limits.MAX_TRANSACTION_PUTS - putChannels.size()));
  }

  /** Returns this footprint with the keys and channels of {@code other}, up to the limits. */
  public Footprint addNames(Footprint other) {
    return merge(findAddition(other.keys, other.putChannels));
  }

  private static List<ObjectName> findNewNames(
      List<ObjectName> names, List<ObjectName> knownNames, int limit) {
    if (names.isEmpty()) {
      return List.of();
    }
    Set<ObjectName> seenNames = new HashSet<>(knownNames);
    List<ObjectName> newNames = new ArrayList<>();
    for (ObjectName name : names) {
      if (newNames.size() < limit && seenNames.add(name)) {
        newNames.add(name);
      }
    }
    return newNames;
  }

  /** Returns the union with {@code other}, which must be disjoint from this footprint. */
  public Footprint merge(Footprint other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    return new Footprint(
        concatenate(keys, other.keys),
        concatenate(deliveries, other.deliveries),
        concatenate(putChannels, other.putChannels));
  }

  private static <T> List<T> concatenate(List<? extends T> first, List<? extends T> second) {
    List<T> elements = new ArrayList<>(first);
    elements.addAll(second);
    return elements;
  }
}
