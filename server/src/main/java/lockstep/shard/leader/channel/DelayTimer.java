package lockstep.shard.leader.channel;

import java.util.concurrent.TimeUnit;
import lockstep.shard.ShardOptions;
import lockstep.shard.channel.ArrivalTimes;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.channel.DelaySchedule;
import lockstep.shard.leader.term.Term;
import lockstep.shard.state.Command;

/**
 * Advances the replicated clock of delays and TTLs. A leader adds the time of its own term to the
 * last logged reading, and never compares two machines' clocks. So the clock cannot run ahead of
 * real time; a failover sets it back by the election and the time since the last logged reading.
 */
public final class DelayTimer {
  /** The longest time between logged readings while a delay is running. */
  private static final long MAX_STEP_MILLIS = 1000;

  /** The same while values are buffered or held, so that a failover does not reset their age. */
  private static final long BACKLOG_STEP_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Values that are due within this time share a reading, which is a commit. */
  private static final long WAKE_UP_INTERVAL_MILLIS = 5;

  final OutageDelays outageDelays;

  private final Term term;
  private final ChannelTable channelTable;
  private final DelaySchedule schedule;
  private final int maxPutCount;
  private final long startMillis;
  private final long startNanos;
  private final ArrivalTimes arrivalTimes;

  /** The last value id that {@link #arrivalTimes} covers. */
  private long lastArrivalId;

  private boolean isReadingScheduled;
  private long lastWakeUpMillis;
  private long wakeUpMillis = Long.MAX_VALUE;

  public DelayTimer(Term term, ChannelTable channelTable, ShardOptions options) {
    this.term = term;
    this.channelTable = channelTable;
    maxPutCount = options.maxBatchSize();
    schedule = channelTable.delays;
    outageDelays = new OutageDelays(term, schedule);
    arrivalTimes = channelTable.arrivalTimes;
    lastArrivalId = arrivalTimes.isEmpty() ? 0 : channelTable.getLastId();
    startMillis = arrivalTimes.getLatestMillis(schedule.getClockMillis());
    startNanos = term.context.nanoTime();
    term.timers.schedulePeriodically(
        BACKLOG_STEP_NANOS,
        () -> {
          if (channelTable.hasBacklog()) {
            advanceClock();
          }
        });
  }

  /** Logs the current time. Call it before a command that starts a delay. */
  void advanceClock() {
    long nowMillis = getNowMillis();
    if (nowMillis > schedule.getClockMillis()) {
      term.appendCommand(new Command.AdvanceClock(nowMillis, maxPutCount));
    }
  }

  /** Logs the current time in an input of its own, so that requests are served in between. */
  void scheduleReading() {
    if (!isReadingScheduled) {
      isReadingScheduled = true;
      term.executeInput(
          () -> {
            isReadingScheduled = false;
            if (schedule.needsReading()) {
              term.appendCommand(new Command.AdvanceClock(getNowMillis(), maxPutCount));
            }
          });
    }
  }

  /** Logs the arrival time of new values, unless the last one logged is recent enough. */
  public void recordArrivals() {
    long lastId = channelTable.getLastId();
    if (lastId > lastArrivalId) {
      long nowMillis = getNowMillis();
      if (arrivalTimes.isEmpty()
          || nowMillis - arrivalTimes.getLastStartMillis() >= ArrivalTimes.RESOLUTION_MILLIS) {
        term.appendCommand(new Command.RecordArrival(lastArrivalId + 1, nowMillis));
      }
      lastArrivalId = lastId;
    }
  }

  /** Returns the time since value {@code valueId} joined its queue. It logs nothing. */
  public long estimateAgeMillis(long valueId) {
    return valueId > lastArrivalId ? 0 : arrivalTimes.estimateAgeMillis(valueId, getNowMillis());
  }

  public void handleTick() {
    if (schedule.needsReading()) {
      scheduleReading();
    }

    if (schedule.hasRunningDelay() || schedule.hasSuspendedValues()) {
      keepClockRunning(schedule.getNextDueMillis());
    }
    outageDelays.handleTick(getNowMillis());
    scheduleWakeUp();
  }

  /** Ensures a reading for a value that is due before the next tick, even if no request comes. */
  public void scheduleWakeUp() {
    if (!schedule.hasRunningDelay()) {
      return;
    }
    long nowMillis = getNowMillis();
    long earliestMillis = Math.max(nowMillis + 1, lastWakeUpMillis + WAKE_UP_INTERVAL_MILLIS);
    long dueMillis = Math.max(schedule.getNextDueMillis(), earliestMillis);
    long delayNanos = TimeUnit.MILLISECONDS.toNanos(dueMillis - nowMillis);
    if (delayNanos < term.timeouts.getShardTickNanos()
        && dueMillis < wakeUpMillis - WAKE_UP_INTERVAL_MILLIS) {
      wakeUpMillis = dueMillis;
      term.scheduleInput(delayNanos, () -> handleWakeUp(dueMillis));
    }
  }

  private void handleWakeUp(long dueMillis) {
    if (dueMillis == wakeUpMillis) {
      wakeUpMillis = Long.MAX_VALUE;
      lastWakeUpMillis = dueMillis;
      if (getNowMillis() >= schedule.getNextDueMillis()) {
        advanceClock();
      }
      scheduleWakeUp();
    }
  }

  /** Logs the current time if it has reached {@code dueMillis}, or if the last reading is old. */
  public void keepClockRunning(long dueMillis) {
    // The first steps are short, so that delays also end while the leader keeps changing.
    long loggedMillis = schedule.getClockMillis();
    long stepMillis = Math.min(loggedMillis - startMillis, MAX_STEP_MILLIS);
    if (getNowMillis() >= Math.min(dueMillis, loggedMillis + stepMillis)) {
      advanceClock();
    }
  }

  private long getNowMillis() {
    return startMillis + TimeUnit.NANOSECONDS.toMillis(term.context.nanoTime() - startNanos);
  }
}
