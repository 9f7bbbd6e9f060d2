package lockstep.shard.link;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The permanent, ordered connection between this shard and one other, in both directions. */
public final class Link {
  private static final int COMMAND_OVERHEAD_BYTES = 32;

  private final int shard;

  /** The encoded commands that the other shard may not have applied. */
  private final ArrayDeque<byte[]> outbox = new ArrayDeque<>(0);

  long firstOutboxSequence;
  long receivedCount;
  private long outboxBytes;

  /** That of {@link #outbox}, which is rarely in the CPU cache. */
  private int outboxSize;

  /** The sequence number that follows the last {@link LinkCommand.Recovery} of the outbox, or 0. */
  private long recoveryEndSequence;

  Link(int shard) {
    this.shard = shard;
  }

  public int getShard() {
    return shard;
  }

  /** Returns the commands of the outbox from sequence number {@code sequence} on. */
  public List<EncodedCommand> copyOutbox(long sequence) {
    return outbox.stream()
        .skip(Math.max(0, sequence - firstOutboxSequence))
        .map(EncodedCommand::new)
        .toList();
  }

  public List<LinkCommand> decodeOutbox() {
    return captureOutbox().get();
  }

  /** Returns a supplier of the present outbox, which any thread may call later. */
  Supplier<List<LinkCommand>> captureOutbox() {
    List<byte[]> commands = List.copyOf(outbox);
    return () -> commands.stream().map(LinkCommand.CODEC::decode).toList();
  }

  public int getOutboxSize() {
    return outboxSize;
  }

  public EncodedCommand getLastCommand() {
    return new EncodedCommand(outbox.getLast());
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
      outboxBytes -= COMMAND_OVERHEAD_BYTES + outbox.removeFirst().length;
      outboxSize--;
    }
    if (recoveryEndSequence <= firstOutboxSequence) {
      recoveryEndSequence = 0;
    }
  }

  /** Returns whether the other shard may still hold claims from before the last restart. */
  public boolean isRestarting() {
    return recoveryEndSequence > 0;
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
    for (LinkCommand command : decodeOutbox()) {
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
    addEncodedCommand(EncodedCommand.encode(command));
    if (command instanceof LinkCommand.Recovery) {
      recoveryEndSequence = getSentCount();
    }
  }

  /** Adds {@code command}, which is no {@link LinkCommand.Recovery}. */
  void addEncodedCommand(EncodedCommand command) {
    outbox.addLast(command.bytes);
    outboxSize++;
    outboxBytes += COMMAND_OVERHEAD_BYTES + command.bytes.length;
  }
}
