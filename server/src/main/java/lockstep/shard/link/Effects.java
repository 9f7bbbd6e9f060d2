package lockstep.shard.link;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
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
    Int2ObjectMap<Effects> parts = new Int2ObjectLinkedOpenHashMap<>(4);
    for (ObjectWrite write : writes) {
      getPart(parts, write.name().getShard(shardCount)).writes.add(write);
    }
    for (DeliveryId delivery : acknowledgements) {
      getPart(parts, delivery.channel().getShard(shardCount)).acknowledgements.add(delivery);
    }
    for (Put put : puts) {
      getPart(parts, put.channel().getShard(shardCount)).puts.add(put);
    }
    return parts;
  }

  /** Returns the size of the values, validators and metadata. */
  public long countBytes() {
    long byteCount = 0;
    for (ObjectWrite write : writes) {
      if (write instanceof ObjectWrite.SetValue setValue) {
        byteCount += setValue.value().length;
      } else if (write instanceof ObjectWrite.Replace replace) {
        byteCount += replace.object().countBytes();
      }
    }
    for (Put put : puts) {
      byteCount += put.value().length;
    }
    return byteCount;
  }

  private static Effects getPart(Int2ObjectMap<Effects> parts, int shard) {
    return parts.computeIfAbsent(
        shard,
        (int unused) -> new Effects(new ArrayList<>(1), new ArrayList<>(0), new ArrayList<>(0)));
  }
}
