package lockstep.checker;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import lockstep.shard.state.Command;
import lockstep.shard.state.ShardState;
import lockstep.shard.topic.Evictable;
import lockstep.shard.topic.Partition;
import lockstep.shard.topic.TopicCommand;

/**
 * Checks the logs of topics that have no subscription, no size limit and a long retention, so that
 * every trim is an eviction. A segment may go only if it exceeds the limit together with the
 * segments that are no older. That fails both for too many values and for the wrong ones.
 */
public final class EvictionChecker {
  /** A log, and for each of its steps the time at which a leader took it. */
  public record TimedLog(ShardLog log, List<Long> stepTimes) {}

  private record TimedStep(long time, ShardState state, ShardLog.Step step) {}

  /** A segment that has gone, and still justifies evictions until {@code endTime}. */
  private record RemovedSegment(Evictable segment, long endTime) {}

  private final long limitBytes;
  private final long maxAgeNanos;
  private final List<ShardState> states = new ArrayList<>();
  private final List<RemovedSegment> removedSegments = new ArrayList<>();

  private EvictionChecker(long limitBytes, long maxAgeNanos) {
    this.limitBytes = limitBytes;
    this.maxAgeNanos = maxAgeNanos;
  }

  /**
   * Replays {@code logs} in the order of time.
   *
   * @param limitBytes the size of all segments up to which none may go
   * @param maxAgeNanos for how long a leader may count a topic that has been deleted
   */
  public static void checkLogs(List<TimedLog> logs, long limitBytes, long maxAgeNanos) {
    EvictionChecker checker = new EvictionChecker(limitBytes, maxAgeNanos);
    List<TimedStep> steps = new ArrayList<>();
    for (TimedLog timed : logs) {
      ShardState state = timed.log().createFirstState();
      checker.states.add(state);
      for (int index = 0; index < timed.stepTimes().size(); index++) {
        steps.add(
            new TimedStep(timed.stepTimes().get(index), state, timed.log().steps().get(index)));
      }
    }
    steps.sort(Comparator.comparingLong(TimedStep::time));
    steps.forEach(checker::applyStep);
  }

  private void applyStep(TimedStep timed) {
    if (timed.step() instanceof ShardLog.LoggedCommand logged
        && logged.command() instanceof Command.ChangeTopic change
        && change.change() instanceof TopicCommand.Trim trim) {
      checkTrim(timed, trim);
    }
    List<Partition> previous = new ArrayList<>(timed.state().topics.getPartitions());
    timed.step().applyTo(timed.state());
    previous.removeAll(timed.state().topics.getPartitions());
    for (Partition deleted : previous) {
      listSegments(deleted)
          .forEach(
              segment ->
                  removedSegments.add(new RemovedSegment(segment, timed.time() + maxAgeNanos)));
    }
  }

  private void checkTrim(TimedStep timed, TopicCommand.Trim trim) {
    Partition partition = requireNonNull(timed.state().topics.findPartition(trim.partition()));
    List<Evictable> evicted =
        listSegments(partition).stream()
            .filter(segment -> segment.endOffset() <= trim.offset())
            .toList();
    long millis = evicted.isEmpty() ? Long.MAX_VALUE : evicted.get(evicted.size() - 1).millis();
    List<Evictable> segments = new ArrayList<>();
    for (ShardState state : states) {
      state.topics.getPartitions().forEach(other -> segments.addAll(listSegments(other)));
    }
    removedSegments.removeIf(removed -> removed.endTime() < timed.time());
    removedSegments.forEach(removed -> segments.add(removed.segment()));
    long newerBytes =
        segments.stream()
            .filter(segment -> segment.millis() >= millis)
            .mapToLong(Evictable::fileBytes)
            .sum();
    if (newerBytes <= limitBytes) {
      throw new ViolationException(
          "eviction",
          "shard %d deleted the values of %s before offset %d early, although the segments that are no older take %d of %d bytes"
              .formatted(
                  timed.state().shard, trim.partition(), trim.offset(), newerBytes, limitBytes));
    }
    // Another shard may evict older segments later, for the same excess.
    evicted.forEach(segment -> removedSegments.add(new RemovedSegment(segment, Long.MAX_VALUE)));
  }

  private static List<Evictable> listSegments(Partition partition) {
    return partition.listEvictables(Long.MAX_VALUE);
  }
}
