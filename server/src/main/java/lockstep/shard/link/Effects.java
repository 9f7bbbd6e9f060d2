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

  /**
   * Returns whether a put is on a channel. One on a topic delays neither other puts nor a result.
   */
  public boolean hasChannelPuts() {
    for (int index = 0; index < puts.size(); index++) {
      if (!puts.get(index).channel().isTopicName()) {
        return true;
      }
    }
    return false;
  }
}
