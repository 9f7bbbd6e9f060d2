package lockstep.shard.leader;

import lockstep.shard.LinkMessage;
import lockstep.shard.link.Epochs;
import lockstep.shard.link.Link;
import lockstep.shard.state.Command;

/**
 * Moves links to a new epoch after a forced recovery, and keeps out the messages of other epochs.
 */
final class LinkRestarts {
  private final LeaderLog log;
  private final LinkTransport transport;
  private final CoordinatorLeader coordinator;

  LinkRestarts(LeaderLog log, LinkTransport transport, CoordinatorLeader coordinator) {
    this.log = log;
    this.transport = transport;
    this.coordinator = coordinator;
  }

  /** Returns whether {@code message} needs no further handling. */
  boolean consumeMessage(int source, LinkMessage message) {
    Link link = log.state.links.getLink(source);
    if (link.isRestarting() && !(message instanceof LinkMessage.BusyKeys)) {
      transport.activateLink(source);
    }
    int linkEpoch = link.getEpoch();
    if (message instanceof LinkMessage.Deliver deliver) {
      return Epochs.getEpoch(deliver.sequence()) != linkEpoch;
    } else if (message instanceof LinkMessage.Propose propose) {
      return propose.epoch() != linkEpoch;
    } else if (message instanceof LinkMessage.Acknowledgement acknowledgement) {
      return Epochs.getEpoch(acknowledgement.receivedCount()) != linkEpoch;
    } else if (message instanceof LinkMessage.Restart restart) {
      if (restart.epoch() > linkEpoch) {
        // What the other shard reported to these attempts may be part of what it has lost.
        coordinator.abortAttempts(source);
        log.appendCommand(new Command.RestartLink(source, restart.epoch()));
        transport.restartPeer(source);
      }
      return true;
    }
    return false;
  }

  /** Restarts all links if an operator has let this shard continue without its absent voters. */
  void start() {
    int epoch = Epochs.getLinkEpoch(log.context.getTerm());
    if (epoch > log.state.links.getOwnEpoch()) {
      log.appendCommand(
          new Command.RestartAllLinks(Math.max(epoch, log.state.links.findHighestEpoch() + 1)));
    }
  }
}
