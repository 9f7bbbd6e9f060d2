package lockstep.shard.link;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.shard.object.ObjectWrite;

/** What a committed transaction changes. */
public record Effects(List<ObjectWrite> writes, List<DeliveryId> acknowledgements, List<Put> puts) {
  public static final Effects NONE = new Effects(List.of(), List.of(), List.of());

  /** Appends the encoded {@code value} to {@code channel}. */
  public record Put(ObjectName channel, byte[] value) {}

  /** Returns the part on each shard that has one. */
  public Int2ObjectMap<Effects> splitByShard(int shardCount) {
    Int2ObjectMap<Effects> parts = new Int2ObjectArrayMap<>(4);
    for (int index = 0; index < writes.size(); index++) {
      ObjectWrite write = writes.get(index);
      getPart(parts, write.name().getShard(shardCount)).writes.add(write);
    }
    for (int index = 0; index < acknowledgements.size(); index++) {
      DeliveryId delivery = acknowledgements.get(index);
      getPart(parts, delivery.channel().getShard(shardCount)).acknowledgements.add(delivery);
    }
    for (int index = 0; index < puts.size(); index++) {
      Put put = puts.get(index);
      getPart(parts, put.channel().getShard(shardCount)).puts.add(put);
    }
    return parts;
  }

  public boolean isEmpty() {
    return writes.isEmpty() && acknowledgements.isEmpty() && puts.isEmpty();
  }

  /** Returns the size of the values, deltas, validators and metadata. */
  public long countBytes() {
    long byteCount = 0;
    for (int index = 0; index < writes.size(); index++) {
      ObjectWrite write = writes.get(index);
      if (write instanceof ObjectWrite.SetValue setValue) {
        byteCount += setValue.value().length;
      } else if (write instanceof ObjectWrite.Patch patch) {
        byteCount += patch.delta().edits().length;
      } else if (write instanceof ObjectWrite.Replace replace) {
        byteCount += replace.object().countBytes();
      }
    }
    for (int index = 0; index < puts.size(); index++) {
      byteCount += puts.get(index).value().length;
    }
    return byteCount;
  }

  private Effects getPart(Int2ObjectMap<Effects> parts, int shard) {
    Effects part = parts.get(shard);
    if (part == null) {
      part =
          new Effects(
              createPartList(writes), createPartList(acknowledgements), createPartList(puts));
      parts.put(shard, part);
    }
    return part;
  }

  /** Returns an empty list to which the elements of {@code elements} can be added. */
  static <T> List<T> createPartList(List<T> elements) {
    return elements.isEmpty() ? List.of() : new ArrayList<>(0);
  }
}
