/**
 * The replicated state of topics. {@link TopicCommand} lists its changes.
 *
 * <p>A value joins the tail of its partition, and the window of each subscription that is current
 * and has takers. The end of the log entry gives new values their time and seals full blocks, which
 * the replica writes once they have committed. The leader refills a window when it is half empty. A
 * window without takers drops the values after its last delivery, and will read them again.
 *
 * <p>A subscription that needed a deleted segment loses its window, and is lagged. A seek replaces
 * the window, which revokes its deliveries and tells its takers.
 *
 * <p>A put names its topic and the hash of its key, and a transaction treats that as a channel that
 * always has room. Its decision appends the value at once, and its reply does not wait for that.
 * Instead a plain put waits for the holders of its key, and an empty poll, statistics and a seek
 * wait for the claims on their partition.
 */
package lockstep.shard.topic;
