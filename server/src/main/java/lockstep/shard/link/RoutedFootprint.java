package lockstep.shard.link;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import lockstep.collection.SmallLists;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ShardMap;

/** A footprint whose names are grouped by their owners, in the order of each owner's first name. */
public final class RoutedFootprint {
  private final Footprint names;
  private int[] owners = new int[4];
  private Footprint[] parts = new Footprint[4];
  private int partCount;

  /** Routes each name to its home. */
  public RoutedFootprint(Footprint names, ShardMap shardMap) {
    this(names, shardMap, shardMap::getOwner);
  }

  /** Routes objects by {@code keyOwners}, and channels and deliveries to their homes. */
  public RoutedFootprint(Footprint names, ShardMap shardMap, ToIntFunction<ObjectName> keyOwners) {
    this.names = names;
    for (int index = 0; index < names.keys().size(); index++) {
      ObjectName key = names.keys().get(index);
      int partIndex = getOrAddPart(keyOwners.applyAsInt(key));
      Footprint part = parts[partIndex];
      parts[partIndex] = new Footprint(SmallLists.append(part.keys(), key), List.of(), List.of());
    }
    for (int index = 0; index < names.deliveries().size(); index++) {
      DeliveryId delivery = names.deliveries().get(index);
      int partIndex = getOrAddPart(shardMap.getOwner(delivery.channel()));
      Footprint part = parts[partIndex];
      parts[partIndex] =
          new Footprint(part.keys(), SmallLists.append(part.deliveries(), delivery), List.of());
    }
    for (int index = 0; index < names.putChannels().size(); index++) {
      ObjectName channel = names.putChannels().get(index);
      int partIndex = getOrAddPart(shardMap.getOwner(channel));
      Footprint part = parts[partIndex];
      parts[partIndex] =
          new Footprint(
              part.keys(), part.deliveries(), SmallLists.append(part.putChannels(), channel));
    }
  }

  public Footprint getNames() {
    return names;
  }

  public int getPartCount() {
    return partCount;
  }

  public int getOwner(int index) {
    return owners[index];
  }

  public Footprint getPart(int index) {
    return parts[index];
  }

  public int[] copyOwners() {
    return Arrays.copyOf(owners, partCount);
  }

  /** Returns the names that {@code shard} owns, which may be none. */
  public Footprint findPart(int shard) {
    for (int index = 0; index < partCount; index++) {
      if (owners[index] == shard) {
        return parts[index];
      }
    }
    return Footprint.EMPTY;
  }

  /** Returns the index of the part of {@code owner}. */
  private int getOrAddPart(int owner) {
    for (int index = 0; index < partCount; index++) {
      if (owners[index] == owner) {
        return index;
      }
    }
    if (partCount == parts.length) {
      owners = Arrays.copyOf(owners, 2 * partCount);
      parts = Arrays.copyOf(parts, 2 * partCount);
    }
    owners[partCount] = owner;
    parts[partCount] = Footprint.EMPTY;
    return partCount++;
  }
}
