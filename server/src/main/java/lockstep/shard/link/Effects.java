package lockstep.shard.link;

import java.util.List;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.shard.object.ObjectWrite;

/** What a committed transaction changes. */
public record Effects(List<ObjectWrite> writes, List<DeliveryId> acknowledgements, List<Put> puts) {
  public static final Effects NONE = new Effects(List.of(), List.of(), List.of());

  /** Appends the encoded {@code value} to {@code channel}. */
  public record Put(ObjectName channel, byte[] value) {}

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
