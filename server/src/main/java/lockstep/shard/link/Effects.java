package lockstep.shard.link;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.shard.object.ObjectWrite;

/** What a committed transaction changes. */
public record Effects(List<ObjectWrite> writes, List<DeliveryId> acknowledgements, List<Put> puts) {
  public static final Effects NONE = new Effects(List.of(), List.of(), List.of());

  /** Appends the encoded {@code value} to {@code channel}. */
  public record Put(ObjectName channel, byte[] value) {}

  /** Returns the part on {@code shard}. */
  public Effects selectShard(int shard, int shardCount) {
    return new Effects(
        selectElements(writes, ObjectWrite::name, shard, shardCount),
        selectElements(acknowledgements, DeliveryId::channel, shard, shardCount),
        selectElements(puts, Put::channel, shard, shardCount));
  }

  private static <T> List<T> selectElements(
      List<T> elements, Function<T, ObjectName> nameGetter, int shard, int shardCount) {
    List<T> selected = List.of();
    for (int index = 0; index < elements.size(); index++) {
      T element = elements.get(index);
      if (nameGetter.apply(element).getShard(shardCount) != shard) {
        continue;
      }
      if (selected.isEmpty()) {
        selected = List.of(element);
      } else {
        selected = selected.size() == 1 ? new ArrayList<>(selected) : selected;
        selected.add(element);
      }
    }
    return selected;
  }

  public List<ObjectName> listWrittenKeys() {
    return writes.stream().map(ObjectWrite::name).distinct().toList();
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
}
