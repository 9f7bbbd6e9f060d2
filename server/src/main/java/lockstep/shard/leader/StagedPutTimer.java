package lockstep.shard.leader;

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
    for (StagedPuts.Progress put : puts.listProgress()) {
      long startNanos = previousStarts.getOrDefault(put, nowNanos);
      startNanosByPut.put(put, startNanos);
      if (Math.min(nowNanos - startNanos, nowNanos - graceStartNanos) < PART_TIMEOUT_NANOS) {
        continue;
      }
      if (log.context.getShortages().containsKey(log.state.shard) && puts.hasValues(put)) {
        log.appendCommand(new Command.FlushParts(put.sessionId(), put.channel(), put.putId()));
      }
      if (puts.canReleaseRoom(put)) {
        log.appendCommand(
            new Command.ReleaseStagedRoom(put.sessionId(), put.channel(), put.putId()));
      }
    }
  }
}
