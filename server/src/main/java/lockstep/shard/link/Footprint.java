package lockstep.shard.link;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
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
  public Object[] collectLockKeys() {
    int keyCount = keys.size();
    Object[] lockKeys = new Object[keyCount + deliveries.size()];
    for (int index = 0; index < lockKeys.length; index++) {
      lockKeys[index] = index < keyCount ? keys.get(index) : deliveries.get(index - keyCount);
    }
    return lockKeys;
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
    Int2ObjectMap<Footprint> parts = new Int2ObjectArrayMap<>(4);
    for (int index = 0; index < keys.size(); index++) {
      ObjectName key = keys.get(index);
      getPart(parts, key.getShard(shardCount)).keys.add(key);
    }
    for (int index = 0; index < deliveries.size(); index++) {
      DeliveryId delivery = deliveries.get(index);
      getPart(parts, delivery.channel().getShard(shardCount)).deliveries.add(delivery);
    }
    for (int index = 0; index < putChannels.size(); index++) {
      ObjectName channel = putChannels.get(index);
      getPart(parts, channel.getShard(shardCount)).putChannels.add(channel);
    }
    return parts;
  }

  private Footprint getPart(Int2ObjectMap<Footprint> parts, int shard) {
    Footprint part = parts.get(shard);
    if (part == null) {
      part =
          new Footprint(
              Effects.createPartList(keys),
              Effects.createPartList(deliveries),
              Effects.createPartList(putChannels));
      parts.put(shard, part);
    }
    return part;
  }

  private static <T> List<T> concatenate(List<? extends T> first, List<? extends T> second) {
    List<T> elements = new ArrayList<>(first);
    elements.addAll(second);
    return elements;
  }
}
