package lockstep.cluster;

/**
 * A node as the planner sees it.
 *
 * @param warmth the fraction of an even share of a significant load that the node may lead. It is
 *     below 1 while the node's JVM may still be compiling the code of a leader.
 */
public record NodeCondition(int nodeId, String zone, Health health, double warmth) {
  /** Ordered from best to worst. */
  public enum Health {
    /** Can take replicas. */
    HEALTHY,

    /**
     * Just failed, degraded or just restarted. It keeps its replicas, and balancing waits for it.
     */
    UNSTABLE,

    /** Down for the settling time. It keeps its replicas; leaders are balanced without it. */
    DOWN,

    /** Draining, or down for so long that its replicas are rebuilt elsewhere. */
    LEAVING
  }
}
