package lockstep.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import lockstep.wire.Codec;
import lockstep.wire.MalformedDataException;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;

/**
 * Builds a client's frame. The frame has one <i>packet</i> per shard: the shard plus 1, a length,
 * and the shard's messages in order. A gateway forwards a packet without decoding it. A heartbeat
 * is the byte 0. Not thread-safe.
 */
public final class ClientFrame {
  /** The result of {@link #readShard} for a heartbeat. */
  public static final int HEARTBEAT = -1;

  private static final int NO_SPAN = -1;
  private static final Codec<ClientMessage> CODEC = Codec.of(ClientMessage.class);

  /** The messages in the order of {@link #add}. A <i>span</i> is a series of them for one shard. */
  private final WireWriter messages = new WireWriter();

  private int[] spanEnds = new int[8];

  /** By span, the next one of its shard. */
  private int[] nextSpans = new int[8];

  private int spanCount;
  private int lastShard;

  /** By packet, its shard and its first span. */
  private int[] packetShards = new int[8];

  private int[] firstSpans = new int[8];
  private int packetCount;

  /** By shard, its last span plus 1, or 0. */
  private int[] lastSpans = {};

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
    int shard = getShard(message);
    if (spanCount == 0 || shard != lastShard) {
      startSpan(shard);
    }
    CODEC.write(messages, message);
    spanEnds[spanCount - 1] = messages.size();
  }

  /** Before JDK 23, checking a class against a second interface writes a field of that class. */
  private static int getShard(ClientMessage message) {
    if (message instanceof ClientMessage.Request request) {
      return request.shard();
    }
    return message instanceof ClientMessage.Read read
        ? read.shard()
        : ((ClientMessage.ShardMessage) message).shard();
  }

  private void startSpan(int shard) {
    if (spanCount == spanEnds.length) {
      spanEnds = Arrays.copyOf(spanEnds, 2 * spanCount);
      nextSpans = Arrays.copyOf(nextSpans, 2 * spanCount);
      packetShards = Arrays.copyOf(packetShards, 2 * spanCount);
      firstSpans = Arrays.copyOf(firstSpans, 2 * spanCount);
    }
    if (shard >= lastSpans.length) {
      lastSpans = Arrays.copyOf(lastSpans, shard + 1);
    }
    if (lastSpans[shard] == 0) {
      packetShards[packetCount] = shard;
      firstSpans[packetCount++] = spanCount;
    } else {
      nextSpans[lastSpans[shard] - 1] = spanCount;
    }
    nextSpans[spanCount++] = NO_SPAN;
    lastSpans[shard] = spanCount;
    lastShard = shard;
  }

  /** Appends the frame to {@code frame}, and starts an empty one. */
  public void moveTo(WireWriter frame) {
    for (int packet = 0; packet < packetCount; packet++) {
      int length = 0;
      for (int span = firstSpans[packet]; span != NO_SPAN; span = nextSpans[span]) {
        length += spanEnds[span] - getSpanStart(span);
      }
      frame.writeVarInt(packetShards[packet] + 1);
      frame.writeVarInt(length);
      for (int span = firstSpans[packet]; span != NO_SPAN; span = nextSpans[span]) {
        int start = getSpanStart(span);
        frame.writeRaw(messages.getBuffer(), start, spanEnds[span] - start);
      }
      lastSpans[packetShards[packet]] = 0;
    }
    for (; heartbeatCount > 0; heartbeatCount--) {
      frame.writeVarInt(HEARTBEAT + 1);
    }
    messages.clear();
    spanCount = 0;
    packetCount = 0;
  }

  private int getSpanStart(int span) {
    return span == 0 ? 0 : spanEnds[span - 1];
  }

  /** Returns {@link #HEARTBEAT}, or the shard of a packet whose length and messages follow. */
  public static int readShard(WireReader frame) {
    return frame.readVarInt() - 1;
  }

  /** Reads the next message of a packet for {@code shard}. */
  public static ClientMessage.ShardMessage readMessage(WireReader packet, int shard) {
    packet.setMaxListLength(Limits.MAX_CLIENT_LIST_LENGTH);
    if (!(CODEC.read(packet) instanceof ClientMessage.ShardMessage message)
        || message.shard() != shard) {
      throw new MalformedDataException("expected a message for shard " + shard);
    }
    return message;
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
      for (WireReader packet = frame.readSlice(); packet.hasRemaining(); ) {
        messages.add(readMessage(packet, shard));
      }
    }
    return messages;
  }
}
