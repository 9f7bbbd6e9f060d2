package lockstep.cluster;

/** A node as the planners see it. One that {@code hasResourcePressure} takes no further replica. */
public record NodeCondition(int nodeId, String zone, Health health, boolean hasResourcePressure) {
  /** Ordered from best to worst. */
  public enum Health {
    /** Can take replicas. */
    HEALTHY,

    /**
     * Just failed, degraded or just restarted. It keeps its replicas, and balancing waits for it.
     */
    UNSTABLE,

    /**
     * Down or degraded for the settling time. It keeps its replicas; leaders are balanced without
     * it.
     */
    DOWN,

    /** Draining, or down or stalled for so long that its replicas are rebuilt elsewhere. */
    LEAVING
  }
}
