package lockstep.shard.routing;

import org.jspecify.annotations.Nullable;

/**
 * What a {@link KeyTable} has on the keys of one transaction.
 *
 * @param leadingKey the key whose shard should coordinate, or null if none is busy
 */
public record KeyMatch(@Nullable BusyKey leadingKey, RouteBasis basis) {
  public static final KeyMatch NONE = new KeyMatch(null, RouteBasis.NO_BUSY_KEY);

  /** Returns this match with {@code key}. The lowest pool leads, or else the busiest key. */
  KeyMatch addKey(BusyKey key) {
    if (leadingKey == null) {
      return new KeyMatch(key, RouteBasis.ONE_OWNER);
    } else if (key.equals(leadingKey)) {
      return this;
    } else if (key.isPooled() || leadingKey.isPooled()) {
      boolean isLeading =
          !leadingKey.isPooled() || (key.isPooled() && key.shard() < leadingKey.shard());
      return new KeyMatch(isLeading ? key : leadingKey, RouteBasis.POOL);
    }
    boolean isBusier =
        key.count() > leadingKey.count()
            || (key.count() == leadingKey.count() && key.shard() < leadingKey.shard());
    return new KeyMatch(
        isBusier ? key : leadingKey,
        key.shard() == leadingKey.shard() ? basis : RouteBasis.SEVERAL_OWNERS);
  }
}
