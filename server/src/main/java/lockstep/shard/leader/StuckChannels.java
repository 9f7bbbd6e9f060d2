package lockstep.shard.leader;

import java.util.List;
import java.util.function.Predicate;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.shard.channel.Channel;
import lockstep.shard.link.Footprint;
import lockstep.shard.transaction.Claim;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a poll or an offer whose failure could be stale, because the transaction that causes it
 * may have ended on an unreachable coordinator. Waiting would make it miss later values and room.
 */
final class StuckChannels {
  private StuckChannels() {}

  /** Returns null if {@code operation} may be applied. */
  static @Nullable Result findRefusal(LeaderLog log, Operation.ChannelOperation operation) {
    boolean isPoll = operation instanceof Operation.Poll;
    Channel channel =
        isPoll || ChannelChanges.isOffer(operation)
            ? log.state.channels.findChannel(operation.channel())
            : null;
    if (channel == null) {
      return null;
    }
    List<Claim> claims =
        isPoll ? findClaimsBlockingPoll(log, channel) : findClaimsBlockingOffer(log, channel);
    return claims.isEmpty() ? null : new Result.ShardUnreachable(claims.get(0).getCoordinator());
  }

  /** Returns the claims of unreachable coordinators that may put on {@code channel}. */
  static List<Claim> findStuckPutClaims(LeaderLog log, ObjectName channel) {
    return findStuckClaims(log, footprint -> footprint.putChannels().contains(channel));
  }

  private static List<Claim> findClaimsBlockingOffer(LeaderLog log, Channel channel) {
    return channel.isFilledByReservations()
        ? findStuckPutClaims(log, channel.getName())
        : List.of();
  }

  private static List<Claim> findClaimsBlockingPoll(LeaderLog log, Channel channel) {
    if (!channel.canAcknowledgementChangePoll() || !StuckKeys.hasOutage(log)) {
      return List.of();
    }
    Predicate<DeliveryId> blocksPoll = channel.createPollBlockerFilter();
    return blocksPoll == null
        ? List.of()
        : findStuckClaims(log, footprint -> footprint.deliveries().stream().anyMatch(blocksPoll));
  }

  static List<Claim> findStuckClaims(LeaderLog log, Predicate<Footprint> filter) {
    return log.state.claims.findClaims(filter).stream()
        .filter(claim -> !log.context.isShardReachable(claim.getCoordinator()))
        .toList();
  }
}
