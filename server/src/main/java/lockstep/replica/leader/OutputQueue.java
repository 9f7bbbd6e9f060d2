package lockstep.replica.leader;

import java.util.ArrayDeque;
import lockstep.invariant.Invariants;
import lockstep.protocol.ServerMessage;
import lockstep.replica.context.LinkBatches;
import lockstep.replica.context.OutputBatch;
import lockstep.replica.context.ReplicaContext;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.LinkMessage;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Holds a leader's outputs, in order, until their entry commits and a majority confirms the leader.
 */
final class OutputQueue {
  private static final int OUTPUT_OVERHEAD_BYTES = 64;

  /** Size from which a value counts against its client while it is held. */
  private static final int MIN_COUNTED_VALUE_BYTES = 1024;

  /** A message for {@code client} or, if that is null, a {@link Completion}. */
  private record Output(@Nullable ClientEndpoint client, Object message, int countedBytes) {
    void endHold() {
      if (client != null && countedBytes > 0) {
        client.addHeldBytes(-countedBytes);
      }
    }
  }

  /** Guards the next {@code outputCount} outputs, and the encoded {@code linkMessages}. */
  private record Barrier(
      long index,
      long readRound,
      int outputCount,
      byte[] linkMessages,
      long bytes,
      long sealNanos) {}

  private final int shard;
  private final ReplicaContext context;
  private final OutputBatch batch;
  private final ArrayDeque<Output> outputs = new ArrayDeque<>();
  private final ArrayDeque<Barrier> barriers = new ArrayDeque<>();

  /** Encoded at once, while their objects are in the CPU cache. */
  private final WireWriter unsealedLinkMessages = new WireWriter();

  private int unsealedCount;
  private long unsealedBytes;
  private long heldBytes;
  private long sealedIndex;

  OutputQueue(int shard, ReplicaContext context) {
    this.shard = shard;
    this.context = context;
    batch = context.getBatch();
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
    add(new Output(client, message, countedBytes), OUTPUT_OVERHEAD_BYTES + copiedBytes);
  }

  void addLinkMessage(int targetShard, LinkMessage message) {
    int startOffset = unsealedLinkMessages.size();
    LinkBatches.encodeMessage(unsealedLinkMessages, targetShard, message);
    countOutput(unsealedLinkMessages.size() - startOffset);
  }

  void addCompletion(Completion completion) {
    add(new Output(null, completion, 0), OUTPUT_OVERHEAD_BYTES);
  }

  private void add(Output output, long bytes) {
    outputs.add(output);
    unsealedCount++;
    countOutput(bytes);
  }

  /** Only outputs request a flush. An entry without any stays open until the next tick at most. */
  private void countOutput(long bytes) {
    if (unsealedBytes == 0) {
      batch.requestFlush(shard);
    }
    unsealedBytes += bytes;
    heldBytes += bytes;
  }

  boolean hasUnsealedOutputs() {
    return unsealedBytes > 0;
  }

  /** Returns the size of the held outputs and of the uncommitted entries that they wait for. */
  long getHeldBytes() {
    return heldBytes;
  }

  /** Makes the outputs since the last call wait for {@code index} and {@code readRound}. */
  void seal(long index, long readRound, long entryBytes) {
    Invariants.checkOrder("sealed index", sealedIndex, "next sealed index", index);
    sealedIndex = index;
    barriers.add(
        new Barrier(
            index,
            readRound,
            unsealedCount,
            unsealedLinkMessages.toByteArray(),
            unsealedBytes + entryBytes,
            context.nanoTime()));
    unsealedLinkMessages.clear();
    heldBytes += entryBytes;
    unsealedCount = 0;
    unsealedBytes = 0;
  }

  void release(long commitIndex, long confirmedReadRound) {
    Barrier barrier;
    while ((barrier = barriers.peek()) != null
        && barrier.index() <= commitIndex
        && barrier.readRound() <= confirmedReadRound) {
      barriers.remove();
      batch.getActivity().getCommitLatencies().record(context.nanoTime() - barrier.sealNanos());
      heldBytes -= barrier.bytes();
      batch.getLinkBatches().addMessages(shard, barrier.linkMessages());
      for (int count = 0; count < barrier.outputCount(); count++) {
        deliver(outputs.remove());
      }
    }
    Invariants.checkOrder("unsealed bytes", unsealedBytes, "held bytes", heldBytes);
  }

  /** Drops the held outputs at the end of the term. */
  void discard() {
    for (Output output : outputs) {
      output.endHold();
      if (output.message() instanceof Completion completion) {
        completion.onDropped().run();
      }
    }
  }

  private void deliver(Output output) {
    if (output.client() != null) {
      batch.addReply(shard, output.client(), (ServerMessage) output.message());
      output.endHold();
    } else {
      ((Completion) output.message()).run();
    }
  }
}
