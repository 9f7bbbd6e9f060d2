package lockstep.cluster;

import java.util.List;

/**
 * What a node can store, and what it stores now.
 *
 * @param stateCeilingBytes the size of the state above which the node unloads replicas; 0 if
 *     unknown
 * @param spareDiskBytes space that further data may use, once the write-ahead log is shortened
 */
public record NodeCapacity(
    long maxStateBytes, long stateCeilingBytes, long spareDiskBytes, List<ReplicaSize> replicas) {
  /** Stands for a node that has not reported. It has room for nothing. */
  public static final NodeCapacity UNKNOWN = new NodeCapacity(0, 0, 0, List.of());

  /** The estimated size of a replica in the heap, and as a snapshot. */
  public record ReplicaSize(int shard, long heapBytes, long snapshotBytes, long topicBytes) {}
}
