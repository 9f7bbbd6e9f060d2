package lockstep.control;

import java.io.IOException;
import java.util.List;
import lockstep.cluster.Route;
import lockstep.peer.Peer;
import lockstep.peer.PeerDirectory;
import lockstep.raft.EntryId;
import lockstep.raft.Member;
import lockstep.replica.ShardLoops;
import lockstep.replica.context.NodeServices;
import lockstep.replica.recovery.QuarantinedReplica;
import lockstep.shard.link.Epochs;
import lockstep.storage.NodeStorage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Removes the quarantined files once no shard can need them. Runs on the control loop. */
final class QuarantineCleaner {
  private static final Logger LOGGER = LoggerFactory.getLogger(QuarantineCleaner.class);

  private final ShardLoops loops;
  private final NodeStorage storage;
  private final NodeServices services;
  private final PeerDirectory directory;
  private boolean hasQuarantine;

  QuarantineCleaner(ShardLoops loops, NodeStorage storage, NodeServices services) {
    this.loops = loops;
    this.storage = storage;
    this.services = services;
    directory = services.directory();
    hasQuarantine = storage.hasQuarantine();
  }

  /**
   * Returns whether the shard has replaced the quarantined replica, and its other live voters are a
   * majority of a complete group. A quorum without it has committed that change, and so has every
   * earlier entry.
   */
  private boolean hasMajorityElsewhere(Route route) {
    Member own = route.membership().findMemberOnNode(directory.getOwnNodeId());
    return own != null
        && own.incarnation() == directory.getOwnIncarnation()
        && route.membership().getVoters().stream().filter(this::isOnLivePeer).count()
            > directory.getDescriptor().countRequiredReplicas() / 2;
  }

  private boolean isOnLivePeer(Member member) {
    Peer peer = directory.findPeer(member.nodeId());
    return peer != null && peer.isAlive() && peer.getIncarnation() == member.incarnation();
  }

  /**
   * {@code topicsNeedSpace} is whether topics nearly fill the budget that the quarantine leaves.
   */
  void handleTick(boolean topicsNeedSpace) {
    boolean isSpaceNeeded = services.admission().takeRefusal() || topicsNeedSpace;
    // A shard without a leader may need the quarantined files for a forced recovery.
    if (hasQuarantine
        && services.routes().getRoutes().stream()
            .allMatch(
                route ->
                    route.leader() != null
                        && directory.isAlive(route.leader())
                        && (loops.getHost(route.shard()).isSettledFor(route)
                            || (isSpaceNeeded && hasMajorityElsewhere(route))))) {
      hasQuarantine = false;
      List<Route> routes = services.routes().getRoutes();
      services.runInBackground(() -> removeQuarantine(routes, isSpaceNeeded));
    }
  }

  /** Blocks. */
  private void removeQuarantine(List<Route> routes, boolean isSpaceNeeded) throws IOException {
    if (hasOtherHistory(routes)) {
      LOGGER.warn(
          "a forced recovery did not choose the quarantine; renaming its files to unchosen-*");
      storage.keepQuarantineAsUnchosen();
    } else {
      LOGGER.info(
          "{}; deleting the quarantined files",
          isSpaceNeeded
              ? "the rebuild lacks disk space, and every shard has a majority"
              : "every replica has been rebuilt");
      storage.deleteQuarantine();
    }
  }

  /** Such a quarantine may have acknowledged writes that the shard has continued without. */
  private boolean hasOtherHistory(List<Route> routes) throws IOException {
    for (Route route : routes) {
      EntryId commit = services.quarantinedCommits().get(route.shard());
      if (commit != null
          && (Epochs.getEpoch(commit.term()) != Epochs.getEpoch(route.term())
              || Epochs.getTermSkipId(commit.term()) != Epochs.getTermSkipId(route.term()))) {
        return true;
      }
    }
    return QuarantinedReplica.hasOtherGroup(services.environment().disk(), routes);
  }
}
