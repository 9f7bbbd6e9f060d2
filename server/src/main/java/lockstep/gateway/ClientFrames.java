package lockstep.gateway;

import java.util.Arrays;
import lockstep.protocol.ServerMessage;
import lockstep.transport.Connection;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;

/** Packs the messages for one client into frames. */
final class ClientFrames {
  /** Bounds the buffer of each client. */
  private static final int MAX_BUFFERED_BYTES = 16 * 1024;

  /** Bytes beyond the socket's own buffer from which the client counts as reading too slowly. */
  private static final long CONGESTED_BYTES = 256 * 1024;

  static final Codec<ServerMessage> CODEC = Codec.of(ServerMessage.class);

  private final Connection connection;
  private final Runnable onFirstMessage;
  private final WireWriter frame = new WireWriter();
  private boolean isFlushDue;

  /** {@code onFirstMessage} must lead to a call of {@link #flush}. */
  ClientFrames(Connection connection, Runnable onFirstMessage) {
    this.connection = connection;
    this.onFirstMessage = onFirstMessage;
  }

  long getQueuedBytes() {
    return connection.getQueuedBytes();
  }

  boolean isCongested() {
    return getQueuedBytes() > CONGESTED_BYTES;
  }

  void add(ServerMessage message) {
    CODEC.write(frame, message);
    finishMessage();
  }

  /** Adds the message that is the rest of {@code encoded}. */
  void addEncoded(WireReader encoded) {
    int length = encoded.getRemainingBytes();
    int offset = encoded.skip(length);
    if (length < MAX_BUFFERED_BYTES) {
      frame.writeRaw(encoded.getBuffer(), offset, length);
    } else {
      sendFrame();
      connection.send(Arrays.copyOfRange(encoded.getBuffer(), offset, offset + length), length);
    }
    finishMessage();
  }

  private void finishMessage() {
    if (frame.size() >= MAX_BUFFERED_BYTES) {
      sendFrame();
    }
    if (!isFlushDue) {
      isFlushDue = true;
      onFirstMessage.run();
    }
  }

  void flush() {
    isFlushDue = false;
    sendFrame();
  }

  private void sendFrame() {
    if (frame.size() > 0) {
      connection.send(frame.getBuffer(), frame.size());
      frame.clear();
    }
  }
}
