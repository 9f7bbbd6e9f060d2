package lockstep.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import lockstep.wire.SpanBuffer;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Builds a client's frame. The frame has one <i>packet</i> per shard: the shard plus 1, a length,
 * and the shard's messages as a {@link RequestRun}. A gateway forwards a packet without decoding
 * it. A heartbeat is the byte 0. Not thread-safe.
 */
public final class ClientFrame {
  /** The result of {@link #readShard} for a heartbeat. */
  public static final int HEARTBEAT = -1;

  private static final class Packet {
    final int shard;
    final int firstSpan;
    final RequestRun run = new RequestRun();
    int lastSpan;
    int length;

    Packet(int shard, int firstSpan) {
      this.shard = shard;
      this.firstSpan = firstSpan;
      lastSpan = firstSpan;
    }
  }

  private final SpanBuffer messages = new SpanBuffer();
  private final List<Packet> packets = new ArrayList<>();
  private @Nullable Packet[] packetsByShard = {};
  private int heartbeatCount;

  /** Returns the size without the headers of the packets. */
  public int size() {
    return messages.size() + heartbeatCount;
  }

  public void add(ClientMessage message) {
    if (message instanceof ClientMessage.Heartbeat) {
      heartbeatCount++;
      return;
    }
    ClientMessage.ShardMessage shardMessage = (ClientMessage.ShardMessage) message;
    Packet packet = getPacket(shardMessage.shard());
    packet.lastSpan = messages.extendChain(packet.lastSpan);
    int startOffset = messages.size();
    packet.run.write(messages.getWriter(), shardMessage);
    packet.length += messages.size() - startOffset;
  }

  private Packet getPacket(int shard) {
    if (shard >= packetsByShard.length) {
      packetsByShard = Arrays.copyOf(packetsByShard, shard + 1);
    }
    Packet packet = packetsByShard[shard];
    if (packet == null) {
      packet = new Packet(shard, messages.extendChain(SpanBuffer.NO_SPAN));
      packetsByShard[shard] = packet;
      packets.add(packet);
    }
    return packet;
  }

  /** Appends the frame to {@code frame}, and starts an empty one. */
  public void moveTo(WireWriter frame) {
    for (Packet packet : packets) {
      frame.writeVarInt(packet.shard + 1);
      frame.writeVarInt(packet.length);
      messages.copyChain(packet.firstSpan, frame);
      packetsByShard[packet.shard] = null;
    }
    for (; heartbeatCount > 0; heartbeatCount--) {
      frame.writeVarInt(HEARTBEAT + 1);
    }
    messages.clear();
    packets.clear();
  }

  /** Returns {@link #HEARTBEAT}, or the shard of a packet whose length and messages follow. */
  public static int readShard(WireReader frame) {
    return frame.readVarInt() - 1;
  }

  public static byte[] encode(List<? extends ClientMessage> messages) {
    ClientFrame frame = new ClientFrame();
    messages.forEach(frame::add);
    WireWriter writer = new WireWriter();
    frame.moveTo(writer);
    return writer.toByteArray();
  }

  public static List<ClientMessage> decode(WireReader frame) {
    List<ClientMessage> messages = new ArrayList<>();
    while (frame.hasRemaining()) {
      int shard = readShard(frame);
      if (shard == HEARTBEAT) {
        messages.add(new ClientMessage.Heartbeat());
        continue;
      }
      RequestRun run = new RequestRun();
      for (WireReader packet = frame.readSlice(); packet.hasRemaining(); ) {
        messages.add(run.read(packet, shard));
      }
    }
    return messages;
  }
}
