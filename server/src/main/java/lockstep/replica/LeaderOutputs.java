package lockstep.replica;

import java.util.function.Consumer;
import lockstep.protocol.ServerMessage;
import lockstep.shard.ClientEndpoint;
import org.jspecify.annotations.Nullable;

/** Accounts for a leader's outputs while an {@link OutputQueue} holds them, and then sends them. */
final class LeaderOutputs {
  private static final int OUTPUT_OVERHEAD_BYTES = 64;

  /** Size from which a value counts against its client while it is held. */
  private static final int MIN_COUNTED_VALUE_BYTES = 1024;

  /**
   * A message for {@code client} or, if that is null, for another shard or a {@link Completion}.
   */
  private record Output(@Nullable ClientEndpoint client, Object message, int countedBytes) {
    void endHold() {
      if (client != null && countedBytes > 0) {
        client.addHeldBytes(-countedBytes);
      }
    }
  }

  private final int shard;
  private final ReplicaContext context;
  private final OutputQueue<Output> outputs;
  private final Consumer<Output> sink = this::deliver;

  LeaderOutputs(int shard, ReplicaContext context) {
    this.shard = shard;
    this.context = context;
    outputs = new OutputQueue<>(context::nanoTime, context.getActivity().getCommitLatencies());
  }

  void addClientMessage(ClientEndpoint client, ServerMessage message) {
    int valueBytes = message.countValueBytes();
    int countedBytes = valueBytes < MIN_COUNTED_VALUE_BYTES ? 0 : valueBytes;
    if (countedBytes > 0) {
      client.addHeldBytes(countedBytes);
    }
    // Only the reply to a read or a scan has a copy of its own.
    int copiedBytes =
        message instanceof ServerMessage.ReadReply || message instanceof ServerMessage.ScanReply
            ? valueBytes
            : 0;
    outputs.add(new Output(client, message, countedBytes), OUTPUT_OVERHEAD_BYTES + copiedBytes);
  }

  void addLinkMessage(ReplicaMessage.Link message) {
    outputs.add(new Output(null, message, 0), OUTPUT_OVERHEAD_BYTES);
  }

  void addCompletion(Completion completion) {
    outputs.add(new Output(null, completion, 0), OUTPUT_OVERHEAD_BYTES);
  }

  boolean hasUnsealedOutputs() {
    return outputs.hasUnsealedOutputs();
  }

  long getHeldBytes() {
    return outputs.getHeldBytes();
  }

  void seal(long index, long readRound, long entryBytes) {
    outputs.seal(index, readRound, entryBytes);
  }

  void release(long commitIndex, long confirmedReadRound) {
    outputs.release(commitIndex, confirmedReadRound, sink);
  }

  /** Drops the held outputs at the end of the term. */
  void discard() {
    outputs.forEachHeld(
        output -> {
          output.endHold();
          if (output.message() instanceof Completion completion) {
            completion.onDropped().run();
          }
        });
  }

  private void deliver(Output output) {
    if (output.client() != null) {
      context.sendToClient(shard, output.client(), (ServerMessage) output.message());
      output.endHold();
      return;
    } else if (output.message() instanceof Completion completion) {
      completion.run();
      return;
    }

    sendLinkMessage((ReplicaMessage.Link) output.message());
  }

  /** Sends {@code link} without holding it. */
  void sendLinkMessage(ReplicaMessage.Link link) {
    Integer targetNodeId = context.getServices().routes().getRoute(link.shard()).leader();
    if (targetNodeId != null) {
      context.sendToNode(targetNodeId, link);
    }
  }
}
