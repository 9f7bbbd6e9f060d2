package lockstep.replica.leader;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.gateway.ForwardedClient;
import lockstep.protocol.ReplyRun;
import lockstep.protocol.ServerMessage;
import lockstep.shard.ClientEndpoint;
import lockstep.wire.SpanBuffer;

/**
 * The messages to clients and the completions that wait for one commit, in order. A small message
 * is encoded at once, while its objects are in the CPU cache, and those for one client leave as one
 * run. A large one shares its value with the state until its client has room for it.
 */
final class HeldOutputs {
  private static final int OUTPUT_OVERHEAD_BYTES = 64;
  private static final int RUN_OVERHEAD_BYTES = 192;

  /** Size from which a value is not copied, and counts against its client while it is held. */
  private static final int LARGE_VALUE_BYTES = 1024;

  /** With one more message, a run is still so small that no memory limit delays it. */
  private static final int FULL_RUN_BYTES = 2048;

  /** Bounds the copies of values, of which one input can emit any number. */
  private static final int MAX_ENCODED_BYTES = 256 << 10;

  private interface Output {
    void release(int shard);

    default void discard() {}
  }

  private final class Run implements Output {
    final ForwardedClient client;
    final ReplyRun encoder = new ReplyRun();
    final int firstSpan = encodedMessages.extendChain(SpanBuffer.NO_SPAN);
    int lastSpan = firstSpan;
    int length;

    Run(ForwardedClient client) {
      this.client = client;
    }

    @Override
    public void release(int shard) {
      client.sendEncoded(shard, encodedMessages, firstSpan, length);
    }
  }

  private record Message(ForwardedClient client, ServerMessage message, int countedBytes)
      implements Output {
    @Override
    public void release(int shard) {
      client.send(shard, message);
      discard();
    }

    @Override
    public void discard() {
      client.addHeldBytes(-countedBytes);
    }
  }

  private record HeldCompletion(Completion completion) implements Output {
    @Override
    public void release(int shard) {
      completion.run();
    }

    @Override
    public void discard() {
      completion.onDropped().run();
    }
  }

  private final List<Output> outputs = new ArrayList<>();

  /** By client, the run that is its last output. */
  private final Map<ForwardedClient, Run> openRuns = new HashMap<>();

  final SpanBuffer encodedMessages;

  /** {@code encodedMessages} is an empty buffer. */
  HeldOutputs(SpanBuffer encodedMessages) {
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
    openRuns.remove(client);
    outputs.add(new Message(client, message, countedBytes));
    // Only the reply to a read or a scan has a copy of its own.
    boolean hasCopy =
        message instanceof ServerMessage.ReadReply || message instanceof ServerMessage.ScanReply;
    return OUTPUT_OVERHEAD_BYTES + (hasCopy ? valueBytes : 0);
  }

  private int encodeMessage(ForwardedClient client, ServerMessage message) {
    Run run = openRuns.get(client);
    int overheadBytes = 0;
    if (run == null || run.length >= FULL_RUN_BYTES) {
      run = new Run(client);
      openRuns.put(client, run);
      outputs.add(run);
      overheadBytes = RUN_OVERHEAD_BYTES;
    }
    run.lastSpan = encodedMessages.extendChain(run.lastSpan);
    int startOffset = encodedMessages.size();
    run.encoder.write(encodedMessages.getWriter(), message);
    int length = encodedMessages.size() - startOffset;
    run.length += length;
    return overheadBytes + length;
  }

  /** Returns the memory that holding {@code completion} takes. */
  int addCompletion(Completion completion) {
    outputs.add(new HeldCompletion(completion));
    return OUTPUT_OVERHEAD_BYTES;
  }

  void release(int shard) {
    for (Output output : outputs) {
      output.release(shard);
    }
  }

  void discard() {
    outputs.forEach(Output::discard);
  }
}
