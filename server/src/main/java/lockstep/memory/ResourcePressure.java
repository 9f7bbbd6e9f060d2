package lockstep.memory;

/**
 * Node {@code nodeId} has nearly used up {@code resource}, so its shards must not grow. Messages
 * for operators call this a shortage.
 *
 * @param isCritical whether it has also used the slack for the growth that is still admitted
 */
public record ResourcePressure(int nodeId, Resource resource, boolean isCritical) {
  /** What a node can run out of. */
  public enum Resource {
    DISK,
    HEAP
  }

  /** Returns a pressure that refuses whatever either does. Disk pressure refuses more. */
  public ResourcePressure combineWith(ResourcePressure other) {
    ResourcePressure stricter = resource == Resource.DISK ? this : other;
    return new ResourcePressure(stricter.nodeId, stricter.resource, isCritical || other.isCritical);
  }

  /** Completes "node N is". */
  public String describeResource() {
    return resource == Resource.DISK ? "nearly out of disk space" : "nearly out of heap";
  }
}
