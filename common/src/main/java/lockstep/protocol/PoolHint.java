package lockstep.protocol;

import org.jspecify.annotations.Nullable;

/**
 * Names the shard that coordinates the transactions of a busy key.
 *
 * @param isPutKey whether {@code name} is a channel that transactions put on, and not an object
 * @param pool null if the key is in no pool
 */
public record PoolHint(ObjectName name, boolean isPutKey, @Nullable Integer pool) {}
