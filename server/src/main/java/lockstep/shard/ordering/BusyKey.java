package lockstep.shard.ordering;

import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * A key that is used too often to change its coordinator with each transaction.
 *
 * @param affinity null if the key is no longer busy
 */
public record BusyKey(ObjectName name, int attemptCount, @Nullable Affinity affinity) {}
