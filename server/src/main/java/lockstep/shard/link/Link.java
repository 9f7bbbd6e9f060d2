package lockstep.shard.link;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The permanent, ordered connection between this shard and one other, in both directions. */
public final class Link {
  private static final int COMMAND_OVERHEAD_BYTES = 64;

  /** A link is usually not in the CPU cache, so a list of these is cheaper than arrays. */
  private static final class OutboxNode {
    final LinkCommand command;
    final long bytes;
    @Nullable OutboxNode next;

    OutboxNode(LinkCommand command) {
      this.command = command;
      bytes = estimateBytes(command);
    }
  }

  private final int shard;

  /** The outbox: the commands that the other shard may not have applied. */
  private @Nullable OutboxNode first;

  private @Nullable OutboxNode last;
  private int outboxSize;

  long firstOutboxSequence;
  long receivedCount;
  private long outboxBytes;
  private int recoveryCommandCount;

  Link(int shard) {
    this.shard = shard;
  }

  public int getShard() {
    return shard;
  }

  public List<LinkCommand> copyOutbox() {
    List<LinkCommand> commands = new ArrayList<>(outboxSize);
    for (OutboxNode node = first; node != null; node = node.next) {
      commands.add(node.command);
    }
    return commands;
  }

  public int getOutboxSize() {
    return outboxSize;
  }

  public LinkCommand getLastCommand() {
    return requireNonNull(last).command;
  }

  public long getOutboxBytes() {
    return outboxBytes;
  }

  public long getFirstOutboxSequence() {
    return firstOutboxSequence;
  }

  /** Returns the number of commands ever sent, which is also the sequence number of the next. */
  public long getSentCount() {
    return firstOutboxSequence + outboxSize;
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
      OutboxNode node = requireNonNull(first);
      first = node.next;
      // A promoted node would otherwise keep its successors alive until an old collection.
      node.next = null;
      outboxSize--;
      outboxBytes -= node.bytes;
      recoveryCommandCount -= node.command instanceof LinkCommand.Recovery ? 1 : 0;
    }
    if (first == null) {
      last = null;
    }
  }

  /** Returns whether the other shard may still hold claims from before the last restart. */
  public boolean isRestarting() {
    return recoveryCommandCount > 0;
  }

  public int getEpoch() {
    return Epochs.getEpoch(receivedCount);
  }

  /**
   * Renumbers both directions from the start of {@code epoch}, because one side has forgotten some
   * of their commands. No attempt of this shard may still involve the other. The committed
   * decisions in the outbox are sent again, and then the other shard drops whatever else it holds
   * for this one.
   */
  public void restart(int epoch) {
    List<LinkCommand.Replay> replays = createReplays();
    trimOutbox(getSentCount());
    firstOutboxSequence = Epochs.getBase(epoch);
    receivedCount = Epochs.getBase(epoch);
    replays.forEach(this::addCommand);
    addCommand(new LinkCommand.DropAttempts());
  }

  /** Returns the committed effects in the outbox, as commands that need no sequence number. */
  public List<LinkCommand.Replay> createReplays() {
    List<LinkCommand.Replay> replays = new ArrayList<>();
    for (LinkCommand command : copyOutbox()) {
      if (command instanceof LinkCommand.Replay replay) {
        replays.add(replay);
      } else if (command instanceof LinkCommand.Decision decision
          && !decision.apply().effects().isEmpty()) {
        replays.add(
            new LinkCommand.Replay(new LinkCommand.Commit(decision.apply(), decision.position())));
      }
    }
    return replays;
  }

  void addCommand(LinkCommand command) {
    OutboxNode node = new OutboxNode(command);
    if (last == null) {
      first = node;
    } else {
      last.next = node;
    }
    last = node;
    outboxSize++;
    outboxBytes += node.bytes;
    recoveryCommandCount += command instanceof LinkCommand.Recovery ? 1 : 0;
  }

  private static long estimateBytes(LinkCommand command) {
    long byteCount = COMMAND_OVERHEAD_BYTES;
    if (command instanceof LinkCommand.Decision decision) {
      LinkCommand.Bundle bundle = decision.apply().bundle();
      byteCount +=
          decision.apply().effects().countBytes() + (bundle == null ? 0 : bundle.content().length);
    }
    if (command instanceof LinkCommand.Complete complete && complete.result() != null) {
      byteCount += complete.result().countPayloadBytes();
    }
    return byteCount;
  }
}
