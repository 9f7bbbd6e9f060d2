package lockstep.cluster;

/** Node {@code nodeId} has nearly used up {@code resource}, so its shards must not grow. */
public record Shortage(int nodeId, Resource resource) {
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
