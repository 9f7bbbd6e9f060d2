package lockstep.peers.raft;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import lockstep.peers.run.Counters;

/** The state machine of one group. It has no deduplication and no snapshots. */
final class CounterState {
  private final Map<Integer, byte[]> values = new HashMap<>();

  /** Applies the commands in {@code entry}, and returns their replies. */
  byte[] applyEntry(ByteBuffer entry) {
    int replyBytes = 0;
    for (int offset = entry.position(); offset < entry.limit(); offset += Protocol.COMMAND_BYTES) {
      replyBytes += Protocol.REPLY_HEADER_BYTES + entry.getInt(offset + Protocol.VALUE_SIZE_OFFSET);
    }
    ByteBuffer replies = ByteBuffer.allocate(replyBytes);
    for (int offset = entry.position(); offset < entry.limit(); offset += Protocol.COMMAND_BYTES) {
      int key = entry.getInt(offset + Protocol.KEY_OFFSET);
      int valueBytes = entry.getInt(offset + Protocol.VALUE_SIZE_OFFSET);
      byte[] value =
          entry.getInt(offset + Protocol.OPERATION_OFFSET) == Protocol.READ
              ? values.getOrDefault(key, new byte[valueBytes])
              : values.compute(key, (unused, old) -> Counters.incrementValue(old, valueBytes));
      replies.putInt(entry.getInt(offset)).putInt(valueBytes).put(value);
    }
    return replies.array();
  }
}
