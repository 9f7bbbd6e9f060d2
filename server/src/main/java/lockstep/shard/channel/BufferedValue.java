package lockstep.shard.channel;

/**
 * A value that waits in a channel.
 *
 * @param attempt the number of times that it was matched to a taker
 * @param failureCount the number of those deliveries that failed
 */
record BufferedValue(long id, int attempt, int failureCount, byte[] value) {}
