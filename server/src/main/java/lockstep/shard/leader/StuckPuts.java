package lockstep.shard.leader;

import java.util.HashSet;
import java.util.Set;
import lockstep.evaluation.Evaluation;
import lockstep.protocol.ObjectName;
import lockstep.shard.link.Footprint;

/**
 * The channels on which an unreachable coordinator may have put, as of the last tick. Transactions
 * that put on them park. If they committed, their held puts would fill the buffer.
 */
final class StuckPuts {
  private final LeaderLog log;
  private final Set<ObjectName> channels = new HashSet<>();

  StuckPuts(LeaderLog log) {
    this.log = log;
  }

  void handleTick() {
    channels.clear();
    if (log.state.claims.getClaimCount() > 0 && StuckKeys.hasOutage(log)) {
      StuckChannels.findStuckClaims(log, footprint -> !footprint.putChannels().isEmpty())
          .forEach(claim -> channels.addAll(claim.getFootprint().putChannels()));
    }
  }

  boolean isStuck(ObjectName channel) {
    return channels.contains(channel);
  }

  boolean hasStuckChannel(Footprint footprint) {
    return !channels.isEmpty() && footprint.putChannels().stream().anyMatch(channels::contains);
  }

  boolean hasStuckChannel(Evaluation.Completed completed) {
    return !channels.isEmpty()
        && completed.puts().stream().anyMatch(put -> channels.contains(put.channel()));
  }
}
