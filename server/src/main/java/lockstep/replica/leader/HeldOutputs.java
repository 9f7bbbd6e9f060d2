package lockstep.replica.leader;

import java.util.ArrayList;
import java.util.List;
import lockstep.gateway.ForwardedClient;
import lockstep.protocol.ServerMessage;
import lockstep.shard.ClientEndpoint;
import lockstep.wire.Codec;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The messages to clients and the completions that wait for one commit, in order. A small message
 * is encoded at once, while its objects are in the CPU cache, and consecutive ones for one client
 * leave as one run. A large one shares its value with the state until its client has room for it.
 */
final class HeldOutputs {
  private static final Codec<ServerMessage> CODEC = Codec.of(ServerMessage.class);
  private static final int OUTPUT_OVERHEAD_BYTES = 64;

  /** Size from which a value is not copied, and counts against its client while it is held. */
  private static final int LARGE_VALUE_BYTES = 1024;

  /** With one more message, a run is still so small that no memory limit delays it. */
  private static final int FULL_RUN_BYTES = 2048;

  /** Bounds the copies of values, of which one input can emit any number. */
  private static final int MAX_ENCODED_BYTES = 256 << 10;

  /** A message, a {@link Completion} without a client, or a run if {@link #item} is null. */
  private static final class Output {
    final @Nullable ForwardedClient client;
    final @Nullable Object item;

    /** The length of a run, or what a message counts against its client. */
    int byteCount;

    Output(@Nullable ForwardedClient client, @Nullable Object item, int byteCount) {
      this.client = client;
      this.item = item;
      this.byteCount = byteCount;
    }

    void endHold() {
      if (client != null && item != null && byteCount > 0) {
        client.addHeldBytes(-byteCount);
      }
    }
  }

  private final List<Output> outputs = new ArrayList<>();

  /** The runs, back to back. */
  final WireWriter encodedMessages;

  /** {@code encodedMessages} is an empty buffer. */
  HeldOutputs(WireWriter encodedMessages) {
    this.encodedMessages = encodedMessages;
  }

  /** Returns the memory that holding {@code message} takes. */
  int addMessage(ClientEndpoint endpoint, ServerMessage message) {
    ForwardedClient client = (ForwardedClient) endpoint;
    int valueBytes = message.countValueBytes();
    if (valueBytes < LARGE_VALUE_BYTES && encodedMessages.size() < MAX_ENCODED_BYTES) {
      return encodeMessage(client, message);
    }
    int countedBytes = valueBytes < LARGE_VALUE_BYTES ? 0 : valueBytes;
    client.addHeldBytes(countedBytes);
    outputs.add(new Output(client, message, countedBytes));
    // Only the reply to a read or a scan has a copy of its own.
    boolean hasCopy =
        message instanceof ServerMessage.ReadReply || message instanceof ServerMessage.ScanReply;
    return OUTPUT_OVERHEAD_BYTES + (hasCopy ? valueBytes : 0);
  }

  private int encodeMessage(ForwardedClient client, ServerMessage message) {
    int startOffset = encodedMessages.size();
    CODEC.write(encodedMessages, message);
    int length = encodedMessages.size() - startOffset;
    Output last = outputs.isEmpty() ? null : outputs.get(outputs.size() - 1);
    if (last != null
        && last.item == null
        && client.equals(last.client)
        && last.byteCount < FULL_RUN_BYTES) {
      last.byteCount += length;
      return length;
    }
    outputs.add(new Output(client, null, length));
    return OUTPUT_OVERHEAD_BYTES + length;
  }

  /** Returns the memory that holding {@code completion} takes. */
  int addCompletion(Completion completion) {
    outputs.add(new Output(null, completion, 0));
    return OUTPUT_OVERHEAD_BYTES;
  }

  void release(int shard) {
    int offset = 0;
    for (Output output : outputs) {
      if (output.item instanceof Completion completion) {
        completion.run();
      } else if (output.client != null && output.item == null) {
        output.client.sendEncoded(shard, encodedMessages.getBuffer(), offset, output.byteCount);
        offset += output.byteCount;
      } else if (output.client != null && output.item instanceof ServerMessage message) {
        output.client.send(shard, message);
        output.endHold();
      }
    }
  }

  void discard() {
    for (Output output : outputs) {
      output.endHold();
      if (output.item instanceof Completion completion) {
        completion.onDropped().run();
      }
    }
  }
}
