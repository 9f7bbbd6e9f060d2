package lockstep.replica.leader;

import java.util.ArrayDeque;
import lockstep.invariant.Invariants;
import lockstep.protocol.ServerMessage;
import lockstep.replica.context.LinkBatches;
import lockstep.replica.context.OutputBatch;
import lockstep.replica.context.ReplicaContext;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.LinkMessage;
import lockstep.wire.SpanBuffer;
import lockstep.wire.WireWriter;

/**
 * Holds a leader's outputs, in order, until their entry commits and a majority confirms the leader.
 */
final class OutputQueue {
  /** About the number of commits that are in flight at once. */
  private static final int MAX_SPARE_BUFFERS = 4;

  /** Guards {@code outputs} and the encoded {@code linkMessages}. */
  private record Barrier(
      long index,
      long readRound,
      HeldOutputs outputs,
      byte[] linkMessages,
      long bytes,
      long sealNanos) {}

  private final int shard;
  private final ReplicaContext context;
  private final OutputBatch batch;
  private final ArrayDeque<SpanBuffer> spareBuffers = new ArrayDeque<>();
  private final ArrayDeque<Barrier> barriers = new ArrayDeque<>();

  /** Encoded at once, while their objects are in the CPU cache. */
  private final WireWriter unsealedLinkMessages = new WireWriter();

  private HeldOutputs unsealedOutputs = new HeldOutputs(new SpanBuffer());
  private long unsealedBytes;
  private long heldBytes;
  private long sealedIndex;

  OutputQueue(int shard, ReplicaContext context) {
    this.shard = shard;
    this.context = context;
    batch = context.getBatch();
  }

  void addClientMessage(ClientEndpoint client, ServerMessage message) {
    batch.getActivity().countOutput(message);
    countOutput(unsealedOutputs.addMessage(client, message));
  }

  void addLinkMessage(int targetShard, LinkMessage message) {
    int startOffset = unsealedLinkMessages.size();
    LinkBatches.encodeMessage(unsealedLinkMessages, targetShard, message);
    countOutput(unsealedLinkMessages.size() - startOffset);
  }

  void addCompletion(Completion completion) {
    countOutput(unsealedOutputs.addCompletion(completion));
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
            unsealedOutputs,
            unsealedLinkMessages.toByteArray(),
            unsealedBytes + entryBytes,
            context.nanoTime()));
    unsealedLinkMessages.clear();
    heldBytes += entryBytes;
    unsealedOutputs =
        new HeldOutputs(spareBuffers.isEmpty() ? new SpanBuffer() : spareBuffers.pop());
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
      barrier.outputs().release(shard);
      if (spareBuffers.size() < MAX_SPARE_BUFFERS) {
        barrier.outputs().encodedMessages.clear();
        spareBuffers.push(barrier.outputs().encodedMessages);
      }
    }
    Invariants.checkOrder("unsealed bytes", unsealedBytes, "held bytes", heldBytes);
  }

  /** Drops the held outputs at the end of the term. */
  void discard() {
    barriers.forEach(barrier -> barrier.outputs().discard());
    unsealedOutputs.discard();
  }
}
