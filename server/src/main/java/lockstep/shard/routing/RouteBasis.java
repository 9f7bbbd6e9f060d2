package lockstep.shard.routing;

/** Why an attempt has its coordinator. The owners of its keys measure their sharing from this. */
public enum RouteBasis {
  /** The coordinator knew none of its keys as busy. */
  NO_BUSY_KEY,
  /** It has one busy key, or several at one home and in no pool. */
  ONE_OWNER,
  /** It has busy keys on several shards, and none in a pool. */
  SEVERAL_OWNERS,
  /** It has a pooled key, and another busy one. */
  POOL
}
