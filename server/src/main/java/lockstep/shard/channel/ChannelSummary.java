package lockstep.shard.channel;

import java.util.List;
import lockstep.protocol.ChannelBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The state of a channel, without its values.
 *
 * @param bufferedCount values that wait for a taker, or for an earlier value of their key
 * @param delayedCount values that were put or given back with a delay
 * @param parkedWriteCount puts that wait for room
 * @param heldCount deliveries that are not acknowledged yet
 * @param byteCount size of the buffered, delayed and held values
 */
public record ChannelSummary(
    ChannelBuffer buffer,
    boolean isClosed,
    int bufferedCount,
    int delayedCount,
    int parkedWriteCount,
    int heldCount,
    long byteCount,
    List<Holder> holders) {
  /**
   * A session that holds deliveries or asks for {@code demand} more. {@code clientName} and {@code
   * host} are null if unknown.
   */
  public record Holder(
      long sessionId,
      @Nullable String clientName,
      @Nullable String host,
      int heldCount,
      int demand) {}
}
