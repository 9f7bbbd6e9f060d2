package lockstep.shard.channel;

import lockstep.evaluation.TransactionInput.PutAccess;
import lockstep.protocol.ObjectName;

/**
 * A transaction's right to put on a channel. It takes up room only if {@code access} is open;
 * {@code NOT_RESERVED} means that the channel was full.
 */
public record Reservation(ObjectName channel, long channelId, PutAccess access) {}
