package lockstep.shard.link;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;

/** The objects, deliveries and channels that a transaction may use, each listed once. */
public record Footprint(
    List<ObjectName> keys, List<DeliveryId> deliveries, List<ObjectName> putChannels) {
  public static final Footprint EMPTY = new Footprint(List.of(), List.of(), List.of());

  public boolean isEmpty() {
    return keys.isEmpty() && deliveries.isEmpty() && putChannels.isEmpty();
  }

  /** Returns what a transaction locks: each {@link ObjectName} and {@link DeliveryId}. */
  public List<?> listLockKeys() {
    if (deliveries.isEmpty()) {
      return keys;
    }
    return keys.isEmpty() ? deliveries : Footprint.<Object>concatenate(keys, deliveries);
  }

  /** Returns the union with {@code other}, which must be disjoint from this footprint. */
  public Footprint merge(Footprint other) {
    return new Footprint(
        concatenate(keys, other.keys),
        concatenate(deliveries, other.deliveries),
        concatenate(putChannels, other.putChannels));
  }

  /** Returns the part on each shard that has one. */
  public Int2ObjectMap<Footprint> splitByShard(int shardCount) {
    Int2ObjectMap<Footprint> parts = new Int2ObjectLinkedOpenHashMap<>(4);
    for (ObjectName key : keys) {
      getPart(parts, key.getShard(shardCount)).keys.add(key);
    }
    for (DeliveryId delivery : deliveries) {
      getPart(parts, delivery.channel().getShard(shardCount)).deliveries.add(delivery);
    }
    for (ObjectName channel : putChannels) {
      getPart(parts, channel.getShard(shardCount)).putChannels.add(channel);
    }
    return parts;
  }

  private static Footprint getPart(Int2ObjectMap<Footprint> parts, int shard) {
    return parts.computeIfAbsent(
        shard,
        (int unused) -> new Footprint(new ArrayList<>(1), new ArrayList<>(0), new ArrayList<>(0)));
  }

  private static <T> List<T> concatenate(List<? extends T> first, List<? extends T> second) {
    List<T> elements = new ArrayList<>(first);
    elements.addAll(second);
    return elements;
  }
}
