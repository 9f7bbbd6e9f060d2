package lockstep.protocol;

/** Maps each name to the shard that owns it. Clients and servers route by this class alone. */
public record ShardMap(int shardCount) {
  public int getOwner(ObjectName name) {
    return name.getShard(shardCount);
  }
}
