package lockstep.benchmark.measurement;

import static lockstep.benchmark.measurement.RunClock.MICROS_PER_SECOND;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.Histogram;

/**
 * Latencies and completions over the measured interval of a run. Thread-safe.
 *
 * <p>A latency belongs to the interval in which its operation was scheduled, and a completion to
 * the interval in which it happened.
 */
public final class LatencyRecorder {
  /** An operation with a longer latency is late. */
  public static final long LATE_MICROS = MICROS_PER_SECOND;

  /** The precision of every histogram of durations: 1%. */
  public static final int SIGNIFICANT_DIGITS = 2;

  private static final long INTERVAL_MICROS = 200_000;
  private static final int INTERVALS_PER_WINDOW = 50;

  /** A recorder's content in the form that machines exchange. */
  public record Snapshot(List<IntervalSnapshot> intervals, byte[] activeMilliseconds) {}

  /** One interval of a {@link Snapshot}. */
  public record IntervalSnapshot(byte[] histogram, long completionCount, long lateCount) {}

  private final long durationMicros;
  private final Histogram[] latencies;
  private final long[] completionCounts;
  private final long[] lateCounts;

  /** Has a bit for each millisecond in which an operation completed. */
  private final BitSet activeMilliseconds = new BitSet();

  public LatencyRecorder(long durationMicros) {
    this.durationMicros = durationMicros;
    int intervalCount = (int) ((durationMicros + INTERVAL_MICROS - 1) / INTERVAL_MICROS);
    latencies = new Histogram[intervalCount];
    Arrays.setAll(latencies, index -> new Histogram(SIGNIFICANT_DIGITS));
    completionCounts = new long[intervalCount];
    lateCounts = new long[intervalCount];
  }

  /** Records an operation that includes {@code sleepMicros} of deliberate delay. */
  public synchronized void record(long scheduledMicros, long completedMicros, long sleepMicros) {
    if (isMeasured(scheduledMicros)) {
      int interval = (int) (scheduledMicros / INTERVAL_MICROS);
      long latencyMicros = Math.max(0, completedMicros - scheduledMicros - sleepMicros);
      latencies[interval].recordValue(latencyMicros);
      if (latencyMicros > LATE_MICROS) {
        lateCounts[interval]++;
      }
    }
    if (isMeasured(completedMicros)) {
      completionCounts[(int) (completedMicros / INTERVAL_MICROS)]++;
      activeMilliseconds.set((int) (completedMicros / 1000));
    }
  }

  private boolean isMeasured(long timeMicros) {
    return timeMicros >= 0 && timeMicros < durationMicros;
  }

  public synchronized Snapshot createSnapshot() {
    List<IntervalSnapshot> intervals = new ArrayList<>();
    for (int index = 0; index < latencies.length; index++) {
      intervals.add(
          new IntervalSnapshot(
              encodeHistogram(latencies[index]), completionCounts[index], lateCounts[index]));
    }
    return new Snapshot(intervals, activeMilliseconds.toByteArray());
  }

  public static byte[] encodeHistogram(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoByteBuffer(buffer);
    return Arrays.copyOf(buffer.array(), length);
  }

  public static Histogram decodeHistogram(byte[] bytes) {
    return Histogram.decodeFromByteBuffer(ByteBuffer.wrap(bytes), 0);
  }

  /** Adds the content of a recorder with the same duration. */
  public synchronized void addSnapshot(Snapshot snapshot) {
    for (int index = 0; index < latencies.length; index++) {
      IntervalSnapshot interval = snapshot.intervals().get(index);
      latencies[index].add(decodeHistogram(interval.histogram()));
      completionCounts[index] += interval.completionCount();
      lateCounts[index] += interval.lateCount();
    }
    activeMilliseconds.or(BitSet.valueOf(snapshot.activeMilliseconds()));
  }

  public synchronized Measurements summarize() {
    return new Measurements(
        summarizeRange(0, latencies.length),
        summarizeGroups(INTERVALS_PER_WINDOW),
        summarizeGroups(1),
        findLongestGapMillis());
  }

  private List<IntervalSummary> summarizeGroups(int groupSize) {
    List<IntervalSummary> summaries = new ArrayList<>();
    for (int start = 0; start < latencies.length; start += groupSize) {
      summaries.add(summarizeRange(start, Math.min(start + groupSize, latencies.length)));
    }
    return summaries;
  }

  private IntervalSummary summarizeRange(int start, int end) {
    AbstractHistogram histogram = new Histogram(SIGNIFICANT_DIGITS);
    Arrays.stream(latencies, start, end).forEach(histogram::add);
    long startMicros = start * INTERVAL_MICROS;
    long endMicros = Math.min(end * INTERVAL_MICROS, durationMicros);
    long completionCount = Arrays.stream(completionCounts, start, end).sum();
    return new IntervalSummary(
        RunClock.toSeconds(startMicros),
        RunClock.toSeconds(endMicros),
        completionCount,
        Math.round(completionCount * 10 / RunClock.toSeconds(endMicros - startMicros)) / 10.0,
        histogram.getValueAtPercentile(50) / 1000.0,
        histogram.getValueAtPercentile(90) / 1000.0,
        histogram.getValueAtPercentile(99) / 1000.0,
        histogram.getValueAtPercentile(99.9) / 1000.0,
        histogram.getMaxValue() / 1000.0,
        Arrays.stream(lateCounts, start, end).sum());
  }

  private int findLongestGapMillis() {
    int longestGap = 0;
    int previous = 0;
    for (int active = activeMilliseconds.nextSetBit(0);
        active >= 0;
        active = activeMilliseconds.nextSetBit(active + 1)) {
      longestGap = Math.max(longestGap, active - previous);
      previous = active;
    }
    return Math.max(longestGap, (int) (durationMicros / 1000) - previous);
  }
}
