package lockstep.node;

import java.util.List;
import lockstep.peer.Peer;
import lockstep.peer.PeerDirectory;

/** Decides how long a node that was asked to stop continues to serve. Not thread-safe. */
public final class PendingStop {
  private final PeerDirectory directory;

  /** The peers that were alive and not degraded at the request. */
  private final List<Peer> workingPeers;

  private boolean hasPeerStopped;

  PendingStop(PeerDirectory directory) {
    this.directory = directory;
    workingPeers = directory.getPeers().stream().filter(PendingStop::isWorking).toList();
  }

  /**
   * Returns whether the node should still serve: while its shards would overload a cold peer, and
   * from the time that another peer stops. The same warm-up ends the wait of every node, so without
   * the second rule nodes that were asked at different times would stop together. The caller polls
   * until this returns false or its timeout expires.
   */
  public boolean shouldWait() {
    hasPeerStopped |= !workingPeers.stream().allMatch(PendingStop::isWorking);
    return hasPeerStopped || directory.isNeededByColdPeer();
  }

  private static boolean isWorking(Peer peer) {
    return peer.isAlive() && !peer.isDegraded();
  }
}
