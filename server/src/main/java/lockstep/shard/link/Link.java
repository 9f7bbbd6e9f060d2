package lockstep.shard.link;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/** The permanent, ordered connection between this shard and one other, in both directions. */
public final class Link {
  private static final int COMMAND_OVERHEAD_BYTES = 64;

  private final int shard;

  /** The commands that the other shard may not have applied. */
  final ArrayDeque<LinkCommand> outbox = new ArrayDeque<>();

  /** The estimated size of each command, so that trimming need not visit the commands. */
  private final IntArrayFIFOQueue commandSizes = new IntArrayFIFOQueue();

  long firstOutboxSequence;
  long receivedCount;
  private long outboxBytes;

  Link(int shard) {
    this.shard = shard;
  }

  public int getShard() {
    return shard;
  }

  public Collection<LinkCommand> getOutbox() {
    return Collections.unmodifiableCollection(outbox);
  }

  public LinkCommand getLastCommand() {
    return outbox.getLast();
  }

  public long getOutboxBytes() {
    return outboxBytes;
  }

  public long getFirstOutboxSequence() {
    return firstOutboxSequence;
  }

  /** Returns the number of commands ever sent, which is also the sequence number of the next. */
  public long getSentCount() {
    return firstOutboxSequence + outbox.size();
  }

  /** Returns the number of commands that were applied from the other shard. */
  public long getReceivedCount() {
    return receivedCount;
  }

  public void countReceivedCommand() {
    receivedCount++;
  }

  /** Drops the commands below {@code sequence}, which the other shard has applied. */
  public void trimOutbox(long sequence) {
    for (; firstOutboxSequence < sequence; firstOutboxSequence++) {
      outbox.removeFirst();
      outboxBytes -= commandSizes.dequeueInt();
    }
  }

  public int getEpoch() {
    return Epochs.getEpoch(receivedCount);
  }

  /**
   * Renumbers both directions from the start of {@code epoch}, because one side has forgotten some
   * of their commands. No attempt of this shard may still involve the other. Committed effects are
   * sent again, and then the other shard drops whatever else it holds for this one.
   */
  public void restart(int epoch) {
    List<LinkCommand> commands = List.copyOf(outbox);
    trimOutbox(getSentCount());
    firstOutboxSequence = Epochs.getBase(epoch);
    receivedCount = Epochs.getBase(epoch);
    for (LinkCommand command : commands) {
      if (command instanceof LinkCommand.Replay) {
        addCommand(command);
      } else if (command instanceof LinkCommand.Apply apply
          && !apply.effects().equals(Effects.NONE)) {
        addCommand(new LinkCommand.Replay(apply));
      }
    }
    addCommand(new LinkCommand.DropAttempts());
  }

  void addCommand(LinkCommand command) {
    outbox.addLast(command);
    int bytes = Math.toIntExact(estimateBytes(command));
    commandSizes.enqueue(bytes);
    outboxBytes += bytes;
  }

  private static long estimateBytes(LinkCommand command) {
    if (command instanceof LinkCommand.Apply apply) {
      LinkCommand.Bundle bundle = apply.bundle();
      return COMMAND_OVERHEAD_BYTES
          + apply.effects().countBytes()
          + (bundle == null ? 0 : bundle.content().length);
    } else if (command instanceof LinkCommand.Propose propose) {
      return COMMAND_OVERHEAD_BYTES * (1L + propose.footprint().keys().size());
    }
    return COMMAND_OVERHEAD_BYTES;
  }
}
