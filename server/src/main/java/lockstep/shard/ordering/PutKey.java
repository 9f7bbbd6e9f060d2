package lockstep.shard.ordering;

import lockstep.protocol.ObjectName;

/**
 * The key that an attempt needs to put on {@code channel}. Like an object it has one coordinator at
 * a time, so the positions of puts follow the order in which their transactions executed.
 */
public record PutKey(ObjectName channel) {}
