package lockstep.shard.routing;

import lockstep.protocol.ObjectName;

/**
 * What the owner of a key tells all servers about it. All of it is a hint.
 *
 * @param isPutKey whether the key is the right to put on channel {@code name}, and not an object
 * @param shard the shard that should coordinate its transactions, which for an object is its owner
 * @param isPooled whether {@code shard} serves it as a pool, which may also be its home
 * @param count its attempts in a window of 2 s
 * @param sharedCount those of them that another busy key could take to another coordinator
 */
public record BusyKey(
    ObjectName name, boolean isPutKey, int shard, boolean isPooled, int count, int sharedCount) {

  /** Returns whether this announces that the key is at its home, and no longer busy. */
  boolean isRemoval() {
    return count == 0 && !isPooled;
  }
}
