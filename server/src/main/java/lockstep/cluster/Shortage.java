package lockstep.cluster;

/**
 * Node {@code nodeId} has nearly used up {@code resource}, so its shards must not grow.
 *
 * @param isCritical whether it has also used the slack for the growth that a shortage allows
 */
public record Shortage(int nodeId, Resource resource, boolean isCritical) {
  public Shortage(int nodeId, Resource resource) {
    this(nodeId, resource, false);
  }

  /** Returns a shortage that refuses whatever either does. One of disk refuses more. */
  public Shortage combineWith(Shortage other) {
    Shortage stricter = resource == Resource.DISK ? this : other;
    return new Shortage(stricter.nodeId, stricter.resource, isCritical || other.isCritical);
  }

  /** What a node can run out of. */
  public enum Resource {
    DISK,
    HEAP
  }

  /** Completes "node N is". */
  public String describeResource() {
    return resource == Resource.DISK ? "nearly out of disk space" : "nearly out of heap";
  }
}
