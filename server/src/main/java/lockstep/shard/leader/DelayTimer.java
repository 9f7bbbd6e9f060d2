package lockstep.shard.leader;

import java.util.concurrent.TimeUnit;
import lockstep.shard.channel.DelaySchedule;
import lockstep.shard.state.Command;

/**
 * Advances the replicated clock of delayed values. A leader adds the time of its own term to the
 * last logged reading, and never compares two machines' clocks. So the clock cannot run ahead of
 * real time; a failover sets it back by the election and the time since the last logged reading.
 */
final class DelayTimer {
  /** The longest time between logged readings while a delay is running. */
  private static final long MAX_STEP_MILLIS = 1000;

  private final LeaderLog log;
  private final DelaySchedule schedule;
  private final long startMillis;
  private final long startNanos;

  DelayTimer(LeaderLog log) {
    this.log = log;
    schedule = log.state.channels.delays;
    startMillis = schedule.getClockMillis();
    startNanos = log.context.nanoTime();
  }

  /** Logs the current time. Call it before a command that starts a delay. */
  void advanceClock() {
    long nowMillis = getNowMillis();
    if (nowMillis > schedule.getClockMillis()) {
      log.appendCommand(new Command.AdvanceClock(nowMillis));
    }
  }

  void handleTick() {
    if (schedule.hasRunningDelay()) {
      // The first steps are short, so that delays also end while the leader keeps changing.
      long loggedMillis = schedule.getClockMillis();
      long stepMillis = Math.min(loggedMillis - startMillis, MAX_STEP_MILLIS);
      if (getNowMillis() >= Math.min(schedule.getNextDueMillis(), loggedMillis + stepMillis)) {
        advanceClock();
      }
    }
  }

  private long getNowMillis() {
    return startMillis + TimeUnit.NANOSECONDS.toMillis(log.context.nanoTime() - startNanos);
  }
}
