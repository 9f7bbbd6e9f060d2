package lockstep.shard;

import java.util.List;
import lockstep.protocol.ObjectName;
import lockstep.shard.topic.StoredPartition;

/**
 * What a copy of a shard keeps outside its state, or for other shards. A recovery plans with it.
 *
 * @param movedKeys the shard's own keys that a pool has
 * @param pooledKeys the keys of other shards whose object, or last return, this pool has
 */
public record CopySummary(
    List<StoredPartition> partitions, List<MovedKey> movedKeys, List<ObjectName> pooledKeys) {
  public record MovedKey(ObjectName key, int pool) {}
}
