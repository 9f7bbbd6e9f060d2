package lockstep.shard.leader;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import lockstep.shard.channel.StagedPuts;
import lockstep.shard.state.Command;

/**
 * Keeps a staged put whose next part is overdue from blocking other writes. Its client may have
 * died, or may have filled its request window with writes that wait for this put.
 */
final class StagedPutTimer {
  private static final long PART_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  private final LeaderLog log;
  private Map<StagedPuts.Progress, Long> startNanosByPut = Map.of();

  StagedPutTimer(LeaderLog log) {
    this.log = log;
  }

  void handleTick(long nowNanos, long graceStartNanos) {
    StagedPuts puts = log.state.channels.stagedPuts;
    Map<StagedPuts.Progress, Long> previousStarts = startNanosByPut;
    startNanosByPut = new HashMap<>();
    boolean hasShortage = log.context.getShortages().containsKey(log.state.shard);
    for (StagedPuts.Progress put : puts.listProgress()) {
      // A shortage refuses the next part until takers have drained the flushed values.
      boolean awaitsTakers =
          hasShortage
              && !put.hasValues()
              && requireNonNull(log.state.channels.findChannel(put.channel())).hasQueuedValue();
      long startNanos = awaitsTakers ? nowNanos : previousStarts.getOrDefault(put, nowNanos);
      startNanosByPut.put(put, startNanos);
      if (Math.min(nowNanos - startNanos, nowNanos - graceStartNanos) < PART_TIMEOUT_NANOS) {
        continue;
      }
      if (hasShortage && put.hasValues()) {
        log.appendCommand(new Command.FlushParts(put.sessionId(), put.channel(), put.putId()));
      } else if (puts.canReleaseRoom(put)) {
        log.appendCommand(
            new Command.ReleaseStagedRoom(put.sessionId(), put.channel(), put.putId()));
      }
    }
  }
}
