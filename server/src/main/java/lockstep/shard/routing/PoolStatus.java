package lockstep.shard.routing;

/**
 * The load of a shard that can be a pool.
 *
 * @param utilizationPercent the share of one thread that it takes, for any work
 * @param maxKeyCount how many of the pooled keys it serves, after those of the lower pools
 */
public record PoolStatus(int utilizationPercent, int maxKeyCount) {
  public static final int UNLIMITED = Integer.MAX_VALUE;

  /** The status of a shard that has announced none. */
  public static final PoolStatus IDLE = new PoolStatus(0, UNLIMITED);
}
