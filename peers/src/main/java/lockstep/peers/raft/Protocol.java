package lockstep.peers.raft;

import java.nio.ByteBuffer;

/**
 * The messages between {@link FrontendClient} and {@link Frontend}.
 *
 * <p>A command is four ints: caller, key, value size and operation. A log entry is a sequence of
 * commands. A reply is the caller, the value size or {@link #FAILURE}, and the new value.
 */
final class Protocol {
  static final int MAX_CALLER_COUNT = 16_384;
  static final int COMMAND_BYTES = 16;
  static final int KEY_OFFSET = 4;
  static final int VALUE_SIZE_OFFSET = 8;
  static final int OPERATION_OFFSET = 12;
  static final int REPLY_HEADER_BYTES = 8;
  static final int FAILURE = -1;
  static final int INCREMENT = 0;
  static final int READ = 1;

  private Protocol() {}

  static byte[] encodeCommand(int caller, int key, int valueBytes, int operation) {
    return ByteBuffer.allocate(COMMAND_BYTES)
        .putInt(caller)
        .putInt(key)
        .putInt(valueBytes)
        .putInt(operation)
        .array();
  }

  static byte[] encodeFailures(byte[] entry) {
    ByteBuffer commands = ByteBuffer.wrap(entry);
    ByteBuffer replies = ByteBuffer.allocate(entry.length / COMMAND_BYTES * REPLY_HEADER_BYTES);
    for (int offset = 0; offset < entry.length; offset += COMMAND_BYTES) {
      replies.putInt(commands.getInt(offset)).putInt(FAILURE);
    }
    return replies.array();
  }
}
