package lockstep.exchange;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The envelopes that one thread sends in a cycle, by node. A node receives a prefix of what was
 * sent to it between two changes of its connection.
 */
public final class Outbox {
  private static final class Buffer {
    final Outlet outlet;
    WireWriter writer = new WireWriter();
    boolean isListed;

    Buffer(Outlet outlet) {
      this.outlet = outlet;
    }

    void publish() {
      if (writer.size() > 0) {
        writer = outlet.add(writer);
      }
    }
  }

  private final Int2ObjectMap<Buffer> buffersByNode = new Int2ObjectOpenHashMap<>();
  private final List<Buffer> usedBuffers = new ArrayList<>();
  private final Runnable onFirstMessage;

  /** The writer of an envelope for a node without a connection. */
  private final WireWriter discarded = new WireWriter();

  private @Nullable Buffer current;
  private int bodyOffset;

  Outbox(Runnable onFirstMessage) {
    this.onFirstMessage = onFirstMessage;
  }

  public boolean isConnected(int nodeId) {
    return buffersByNode.containsKey(nodeId);
  }

  /** Returns whether so much awaits sending to {@code nodeId} that large values should wait. */
  public boolean isCongested(int nodeId) {
    Buffer buffer = buffersByNode.get(nodeId);
    return buffer != null && buffer.outlet.isCongested();
  }

  /** Starts an envelope and returns the writer for its body. {@link #finishMessage} must follow. */
  public WireWriter startMessage(int nodeId, MessageKind kind, int address) {
    Buffer buffer = buffersByNode.get(nodeId);
    current = buffer;
    if (buffer == null) {
      return discarded;
    }
    markUsed(buffer);
    bodyOffset = startEnvelope(buffer.writer, kind, address);
    return buffer.writer;
  }

  /**
   * Sends an envelope to another node once the WAL is durable beyond {@code position}, unless the
   * connection changes first. Later envelopes may overtake it.
   */
  public void sendAfterSync(int nodeId, long position, MessageKind kind, int address, byte[] body) {
    Buffer buffer = buffersByNode.get(nodeId);
    if (buffer != null) {
      markUsed(buffer);
      buffer.outlet.heldEnvelopes.add(position, kind, address, body);
    }
  }

  private void markUsed(Buffer buffer) {
    if (!buffer.isListed) {
      buffer.isListed = true;
      usedBuffers.add(buffer);
      onFirstMessage.run();
    }
  }

  public void finishMessage() {
    Buffer buffer = current;
    if (buffer == null) {
      discarded.clear();
      return;
    }
    buffer.writer.finishBytes(bodyOffset);
    if (buffer.writer.size() >= Mailbox.CHUNK_BYTES) {
      buffer.publish();
    }
  }

  /** Returns the offset for {@link WireWriter#finishBytes}. */
  static int startEnvelope(WireWriter writer, MessageKind kind, int address) {
    writer.writeByte(kind.ordinal());
    writer.writeVarInt(address);
    return writer.startBytes();
  }

  void setOutlet(int nodeId, @Nullable Outlet outlet) {
    if (outlet == null) {
      buffersByNode.remove(nodeId);
    } else {
      buffersByNode.put(nodeId, new Buffer(outlet));
    }
  }

  /** Closes the connection to {@code nodeId}, if there is one. */
  void closeOutlet(int nodeId) {
    Buffer buffer = buffersByNode.get(nodeId);
    if (buffer != null && buffer.outlet.connection != null) {
      buffer.outlet.close();
    }
  }

  /** Hands the envelopes to their outlets, and returns whether there were any. */
  boolean publish() {
    if (usedBuffers.isEmpty()) {
      return false;
    }
    for (int index = 0; index < usedBuffers.size(); index++) {
      usedBuffers.get(index).isListed = false;
      usedBuffers.get(index).publish();
    }
    usedBuffers.clear();
    return true;
  }
}
