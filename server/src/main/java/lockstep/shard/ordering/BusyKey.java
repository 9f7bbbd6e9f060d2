package lockstep.shard.ordering;

import lockstep.protocol.ObjectName;

/** A key that is used too often to change its coordinator with each transaction. */
public record BusyKey(ObjectName name, int attemptsPerSecond, Affinity affinity) {}
