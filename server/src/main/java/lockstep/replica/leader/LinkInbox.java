package lockstep.replica.leader;

import java.util.ArrayList;
import java.util.List;
import lockstep.shard.LinkInput;
import lockstep.shard.LinkMessage;
import lockstep.wire.WireReader;

/**
 * Collects the link messages that reach a leader in one cycle, from all sources, so that it handles
 * them as a batch.
 */
final class LinkInbox {
  /** Each message can run a function, and a batch is not interrupted. */
  private static final int MAX_MESSAGES = 48;

  private static final int MAX_BYTES = 64 << 10;

  private final List<LinkInput> inputs = new ArrayList<>();

  /** These run functions, whose code stays in the CPU cache if they run one after the other. */
  private final List<LinkInput> grants = new ArrayList<>();

  private int byteCount;

  /** Reads the next message of the body of an envelope of {@code LinkBatches}. */
  void readMessage(WireReader body) {
    int startOffset = body.getOffset();
    LinkInput input = new LinkInput(body.readVarInt(), LinkMessage.CODEC.read(body));
    if (input.message() instanceof LinkMessage.Deliver deliver) {
      // The caller closes the connection of a node that sends a malformed command.
      deliver.encoded().decode();
    }
    (input.message() instanceof LinkMessage.Granted ? grants : inputs).add(input);
    byteCount += body.getOffset() - startOffset;
  }

  boolean isEmpty() {
    return byteCount == 0;
  }

  boolean isFull() {
    return inputs.size() + grants.size() >= MAX_MESSAGES || byteCount >= MAX_BYTES;
  }

  /** Removes and returns the messages, in their order except that the grants come last. */
  List<LinkInput> takeBatch() {
    List<LinkInput> batch = new ArrayList<>(inputs.size() + grants.size());
    batch.addAll(inputs);
    batch.addAll(grants);
    inputs.clear();
    grants.clear();
    byteCount = 0;
    return batch;
  }
}
