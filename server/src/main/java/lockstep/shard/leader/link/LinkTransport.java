package lockstep.shard.leader.link;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import lockstep.shard.LinkMessage;
import lockstep.shard.leader.term.Term;
import lockstep.shard.link.EncodedCommand;
import lockstep.shard.link.Epochs;
import lockstep.shard.link.Link;
import lockstep.shard.link.LinkPosition;
import lockstep.shard.link.LinkTable;
import lockstep.shard.state.Command;
import org.jspecify.annotations.Nullable;

/**
 * Carries outbox commands to other shards exactly once and in order. The receiver acknowledges
 * cumulatively and reports gaps. A sender in doubt repeats only its last command, which yields
 * either an acknowledgement or a gap.
 *
 * <p>A forced recovery restarts every link of a shard. One with nothing to replay stays inactive
 * until either side needs it, or a slow sweep reaches it.
 */
public final class LinkTransport implements LinkTable.Listener, Retransmitter.Sender {
  private static final int MAX_UNREPORTED_COMMANDS = 256;

  private static final long NO_GAP = -1;

  /** The interval at which the sweeps of all shards together activate links. */
  private static final long CLUSTER_SWEEP_INTERVAL_NANOS = Duration.ofMillis(1).toNanos();

  private static final class Peer {
    final Link link;
    long acknowledgedCount;
    long lastProgressNanos;

    /** The received count that the other shard was last told. */
    long reportedCount;

    long firstUnreportedNanos;

    /** The received count at which a gap was last reported. */
    long gapCount = NO_GAP;

    long gapNanos;

    Peer(Link link) {
      this.link = link;
      acknowledgedCount = link.getFirstOutboxSequence();
      reportedCount = link.getReceivedCount();
    }
  }

  private final Term term;
  private final LinkTable linkTable;
  private final long acknowledgementDelayNanos;
  private final @Nullable Peer[] peers;
  private final IntArrayList unsweptShards = new IntArrayList();
  private long lastSweepNanos;

  public LinkTransport(Term term, LinkTable linkTable) {
    this.term = term;
    this.linkTable = linkTable;
    acknowledgementDelayNanos = term.timeouts.getAcknowledgementDelayNanos();
    peers = new Peer[term.shardMap.shardCount()];
  }

  private Peer getPeer(int shard) {
    Peer peer = peers[shard];
    if (peer == null) {
      peer = new Peer(linkTable.getLink(shard));
      peers[shard] = peer;
      if (peer.link.isRestarting()) {
        repeatLastCommand(peer);
      }
    }
    return peer;
  }

  /** First restarts all links, if an operator has let this shard continue without absent voters. */
  public void start() {
    int epoch = Epochs.getLinkEpoch(term.context.getTerm());
    if (epoch > linkTable.getOwnEpoch()) {
      term.appendCommand(
          new Command.RestartAllLinks(Math.max(epoch, linkTable.findHighestEpoch() + 1)));
    }
    lastSweepNanos = term.context.nanoTime();
    for (Link link : linkTable.findUsedLinks()) {
      if (!link.isRestarting()) {
        repeatLastCommand(getPeer(link.getShard()));
      } else if (link.getOutboxSize() > 1) {
        activateLink(link.getShard());
      } else {
        unsweptShards.add(link.getShard());
      }
    }
    // Otherwise all shards would send to the same one at a time.
    Collections.rotate(unsweptShards, term.shard);
  }

  /** Starts sending on the restarting link to {@code shard}, unless it is active. */
  public void activateLink(int shard) {
    getPeer(shard);
  }

  public int getEpoch(int shard) {
    return linkTable.getLink(shard).getEpoch();
  }

  public long getSentCount(int shard) {
    return linkTable.getLink(shard).getSentCount();
  }

  public long getReceivedCount(int shard) {
    return linkTable.getLink(shard).getReceivedCount();
  }

  public long getAcknowledgedCount(int shard) {
    return getPeer(shard).acknowledgedCount;
  }

  public boolean isCongested(int shard) {
    Link link = getPeer(shard).link;
    return link.isRestarting()
        || link.getOutboxSize() >= term.limits.maxOutboxCommands()
        || isOutboxFull(shard);
  }

  /** Returns whether the outbox to {@code shard} has no room for further values. */
  public boolean isOutboxFull(int shard) {
    return linkTable.getLink(shard).getOutboxBytes() >= term.limits.maxOutboxBytes();
  }

  @Override
  public void onCommandAdded(Link link, EncodedCommand command) {
    Peer peer = getPeer(link.getShard());
    long sequence = link.getSentCount() - 1;
    if (peer.acknowledgedCount == sequence) {
      peer.lastProgressNanos = term.context.nanoTime();
    }
    term.context.sendToShard(link.getShard(), new LinkMessage.Deliver(sequence, command));
  }

  public void handleAcknowledgement(int source, LinkMessage.Acknowledgement message) {
    Peer peer = getPeer(source);
    // A deposed leader can be told of commands that only its successor sent.
    long count = Math.min(message.receivedCount(), peer.link.getSentCount());
    if (count > peer.acknowledgedCount) {
      peer.acknowledgedCount = count;
      peer.lastProgressNanos = term.context.nanoTime();
    }
    if (message instanceof LinkMessage.Resend && count == peer.acknowledgedCount) {
      resendCommands(peer);
    }
  }

  /** If it leaves commands out, the last one makes the receiver report the remaining gap. */
  private void resendCommands(Peer peer) {
    long sequence = peer.acknowledgedCount;
    long byteCount = 0;
    for (EncodedCommand command : peer.link.copyOutbox(sequence)) {
      if (byteCount >= term.limits.maxResentBytes()) {
        repeatLastCommand(peer);
        return;
      }
      byteCount += command.countBytes();
      term.context.sendToShard(peer.link.getShard(), new LinkMessage.Deliver(sequence++, command));
    }
  }

  /** Returns whether command {@code sequence} of {@code source} is next; otherwise answers it. */
  public boolean acceptSequence(int source, long sequence) {
    Peer peer = getPeer(source);
    long receivedCount = peer.link.getReceivedCount();
    long nowNanos = term.context.nanoTime();
    if (sequence == receivedCount && peer.reportedCount == receivedCount) {
      peer.firstUnreportedNanos = nowNanos;
    } else if (sequence == receivedCount - 1) {
      sendAcknowledgement(source);
    } else if (sequence > receivedCount
        && (peer.gapCount != receivedCount
            || nowNanos - peer.gapNanos > acknowledgementDelayNanos)) {
      peer.gapCount = receivedCount;
      peer.gapNanos = nowNanos;
      term.context.sendToShard(source, new LinkMessage.Resend(reportReceivedCount(source)));
    }
    return sequence == receivedCount;
  }

  /** Returns the received count for a message that the caller is about to send to {@code shard}. */
  public long reportReceivedCount(int shard) {
    Peer peer = getPeer(shard);
    peer.reportedCount = peer.link.getReceivedCount();
    return peer.reportedCount;
  }

  public boolean isAcknowledgementDue(int shard) {
    Peer peer = getPeer(shard);
    return peer.link.getReceivedCount() - peer.reportedCount >= MAX_UNREPORTED_COMMANDS;
  }

  public void sendAcknowledgement(int shard) {
    term.context.sendToShard(shard, new LinkMessage.Acknowledge(reportReceivedCount(shard)));
  }

  /**
   * Follows {@code shard} to {@code epoch}, and forgets what it acknowledged in the previous one.
   */
  public void restartLink(int shard, int epoch) {
    term.appendCommand(new Command.RestartLink(shard, epoch));
    peers[shard] = null;
    activateLink(shard);
  }

  /** The new leader of {@code shard} does not know of the gap that was reported. */
  public void handleReset(int shard) {
    Peer peer = peers[shard];
    if (peer != null) {
      peer.gapCount = NO_GAP;
    }
  }

  @Override
  public void retransmitMessages(Retransmitter.LossDetector detector) {
    for (Peer peer : peers) {
      if (peer != null
          && peer.acknowledgedCount < peer.link.getSentCount()
          && detector.isLost(peer.link.getShard(), peer.lastProgressNanos)) {
        repeatLastCommand(peer);
      }
    }
  }

  public void handleTick() {
    long nowNanos = term.context.nanoTime();
    long sweepIntervalNanos = CLUSTER_SWEEP_INTERVAL_NANOS * peers.length;
    while (!unsweptShards.isEmpty() && nowNanos - lastSweepNanos >= sweepIntervalNanos) {
      lastSweepNanos += sweepIntervalNanos;
      activateLink(unsweptShards.popInt());
    }
    List<LinkPosition> trimPositions = new ArrayList<>();
    for (Peer peer : peers) {
      if (peer == null) {
        continue;
      }
      Link link = peer.link;
      if (peer.reportedCount < link.getReceivedCount()
          && nowNanos - peer.firstUnreportedNanos >= acknowledgementDelayNanos) {
        sendAcknowledgement(link.getShard());
      }

      if (peer.acknowledgedCount > link.getFirstOutboxSequence()) {
        trimPositions.add(new LinkPosition(link.getShard(), peer.acknowledgedCount));
      }
    }
    if (!trimPositions.isEmpty()) {
      term.appendCommand(new Command.TrimOutboxes(trimPositions));
    }
  }

  private void repeatLastCommand(Peer peer) {
    Link link = peer.link;
    peer.lastProgressNanos = term.context.nanoTime();
    int ownEpoch = linkTable.getOwnEpoch();
    if (ownEpoch > 0 && peer.acknowledgedCount == Epochs.getBase(ownEpoch)) {
      term.context.sendToShard(link.getShard(), new LinkMessage.Restart(ownEpoch));
    }
    if (peer.acknowledgedCount < link.getSentCount()) {
      term.context.sendToShard(
          link.getShard(), new LinkMessage.Deliver(link.getSentCount() - 1, link.getLastCommand()));
    }
  }

  /** Returns whether {@code message} belongs to another epoch of the link, and must be dropped. */
  public boolean isFromOtherEpoch(int source, LinkMessage message) {
    Link link = linkTable.getLink(source);
    if (link.isRestarting()) {
      activateLink(source);
    }
    if (message instanceof LinkMessage.Deliver deliver) {
      return Epochs.getEpoch(deliver.sequence()) != link.getEpoch();
    } else if (message instanceof LinkMessage.Propose propose) {
      return propose.epoch() != link.getEpoch();
    } else if (message instanceof LinkMessage.Granted granted) {
      return Epochs.getEpoch(granted.receivedCount()) != link.getEpoch();
    } else if (message instanceof LinkMessage.Acknowledgement acknowledgement) {
      return Epochs.getEpoch(acknowledgement.receivedCount()) != link.getEpoch();
    }
    return message instanceof LinkMessage.Restart restart && restart.epoch() <= link.getEpoch();
  }
}
