package lockstep.shard.channel;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.shard.session.Session;

/** Lists the uses of channels that outlast the requests that started them. */
public final class ChannelUses {
  /** A request that waits in a channel, and has had no effect. */
  public record Parked(Session session, long sequence, Operation.ChannelOperation operation) {}

  /**
   * What a taker has outstanding on {@code channel}.
   *
   * @param isClosing whether it is between {@link Operation.StartClose} and the end of its puts
   */
  public record Outstanding(
      ObjectName channel, boolean isTaking, boolean hasReservation, boolean isClosing) {}

  private ChannelUses() {}

  /** Returns the parked requests of all channels, those of each channel oldest first. */
  public static List<Parked> listParkedRequests(ChannelTable table) {
    return table.getChannels().stream()
        .flatMap(
            channel -> Stream.concat(channel.parkedWrites.stream(), channel.parkedAwaits.stream()))
        .map(request -> new Parked(request.session, request.sequence, request.operation))
        .toList();
  }

  public static List<Outstanding> listOutstanding(Taker taker) {
    List<Outstanding> uses = new ArrayList<>();
    for (Subscription subscription : taker.subscriptions.values()) {
      boolean isClosing = subscription.reservations.contains(Subscription.CLOSING_RESERVATION);
      uses.add(
          new Outstanding(
              subscription.channel.name,
              subscription.isTaking(),
              subscription.reservations.size() > (isClosing ? 1 : 0),
              isClosing));
    }
    return uses;
  }
}
