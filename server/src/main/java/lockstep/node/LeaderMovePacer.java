package lockstep.node;

import java.util.HashMap;
import java.util.Map;
import lockstep.cluster.LeaderPlanner;
import lockstep.cluster.NodeCondition;
import lockstep.raft.RaftTimeouts;

/** Limits how often leaders move under load, and how much a node gets after a start or a lag. */
final class LeaderMovePacer {
  /** Under a significant load, a hand-over delays transactions for about this many rounds. */
  private static final int ROUNDS_PER_BUSY_MOVE = 3;

  private static final int WARM_UP_STEP_COUNT = 4;

  private final RaftTimeouts timeouts;
  private final Map<Integer, Long> lastLagNanosByNode = new HashMap<>();

  LeaderMovePacer(RaftTimeouts timeouts) {
    this.timeouts = timeouts;
  }

  /** {@code totalLoad} is in inputs per second, over all shards. */
  boolean canMoveLeader(long round, double totalLoad) {
    return totalLoad < LeaderPlanner.SIGNIFICANT_LOAD || round % ROUNDS_PER_BUSY_MOVE == 0;
  }

  /** Records that a voter on {@code nodeId} was behind its leader, or had not loaded its state. */
  void recordLag(int nodeId, long nowNanos) {
    lastLagNanosByNode.put(nodeId, nowNanos);
  }

  /**
   * Returns {@link NodeCondition#warmth}. It is 0 until the node has been healthy and current on
   * all its shards for the settling time, and then doubles at fixed intervals up to 1.
   */
  double computeWarmth(int nodeId, long healthyNanos, long nowNanos) {
    Long lagNanos = lastLagNanosByNode.get(nodeId);
    long readyNanos = lagNanos == null ? healthyNanos : Math.min(healthyNanos, nowNanos - lagNanos);
    if (readyNanos < timeouts.getSettlingNanos()) {
      return 0;
    }
    long remainingNanos = Math.max(0, timeouts.getWarmUpNanos() - readyNanos);
    long rampNanos = timeouts.getWarmUpNanos() - timeouts.getSettlingNanos();
    return Math.scalb(
        1.0, -(int) Math.ceil((double) WARM_UP_STEP_COUNT * remainingNanos / rampNanos));
  }
}
