/**
 * The replicated state of channels. {@link ChannelTable} is the entry point, and {@link
 * ChannelMatcher} matches values to demand.
 *
 * <p>The leader advances the clock of {@link DelaySchedule} before a delay starts, at the tick
 * after a TTL is set, when either ends, at least once a second while one runs, and every 10 s while
 * a channel has buffered or held values.
 *
 * <p>A snapshot lists each channel's delayed and blocked values, and a reader rebuilds the index of
 * ordering keys from their envelopes. Each channel ends with the count, by value, of the earlier
 * deliveries that used no attempt, and two flags: whether its first delayed value was found due,
 * and whether its takers were told of its end.
 */
package lockstep.shard.channel;
