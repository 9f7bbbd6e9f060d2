package lockstep.protocol;

/** Maps each name to the shard that owns it. Clients and servers route by this class alone. */
public record ShardMap(int shardCount) {
  /** Returns the shard that owns {@code name}. The mapping is part of the disk format. */
  public int getOwner(ObjectName name) {
    return (int) ((Integer.toUnsignedLong(name.getShardHash()) * shardCount) >>> Integer.SIZE);
  }
}
