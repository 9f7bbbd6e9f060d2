package lockstep.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Puts or takes on {@code channel} that a client started before a transaction, and that the
 * channel's shard may not have admitted. A run that puts there gets {@link Result.ChannelFull} at
 * once.
 *
 * @param areBlocked whether they wait for room. A run that acknowledges a value of the channel then
 *     passes them, because it may be what they wait for
 */
public record UnadmittedPuts(ObjectName channel, boolean areBlocked) {
  public static @Nullable UnadmittedPuts findPuts(List<UnadmittedPuts> list, ObjectName channel) {
    for (UnadmittedPuts puts : list) {
      if (puts.channel.equals(channel)) {
        return puts;
      }
    }
    return null;
  }
}
