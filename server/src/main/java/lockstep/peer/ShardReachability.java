package lockstep.peer;

import java.util.concurrent.atomic.AtomicLongArray;
import lockstep.cluster.Route;
import lockstep.cluster.RoutingTable;
import lockstep.raft.Member;
import lockstep.time.Timeouts;

/** Which shards have recently had a live leader. The control loop writes; any thread reads. */
public final class ShardReachability {
  /** Control ticks without a live leader after which a shard counts as unreachable. */
  private static final int UNREACHABLE_TICK_COUNT = 4 * Timeouts.CONTROL_TICKS_PER_FAILURE_TIMEOUT;

  private final PeerDirectory directory;
  private final RoutingTable routes;
  private final AtomicLongArray lastReachableTicks;
  private volatile long tickCount;

  public ShardReachability(PeerDirectory directory, RoutingTable routes) {
    this.directory = directory;
    this.routes = routes;
    lastReachableTicks = new AtomicLongArray(directory.getDescriptor().shardCount());
  }

  public boolean isReachable(int shard) {
    return tickCount - lastReachableTicks.get(shard) <= UNREACHABLE_TICK_COUNT;
  }

  /** Samples the leaders at control tick number {@code tick}. */
  public void refresh(long tick) {
    for (int shard = 0; shard < lastReachableTicks.length(); shard++) {
      if (hasLiveLeader(routes.getRoute(shard))) {
        lastReachableTicks.set(shard, tick);
      }
    }
    tickCount = tick;
  }

  /** A route outlives the disk of its leader, whose node may be up again without the replica. */
  private boolean hasLiveLeader(Route route) {
    Integer leader = route.leader();
    if (leader == null || !directory.isAlive(leader)) {
      return false;
    }
    Member member = route.membership().findMemberOnNode(leader);
    Peer peer = directory.findPeer(leader);
    return member == null
        || member.incarnation()
            == (peer == null ? directory.getOwnIncarnation() : peer.getIncarnation());
  }
}
