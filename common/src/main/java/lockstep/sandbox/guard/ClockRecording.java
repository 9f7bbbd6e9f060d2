package lockstep.sandbox.guard;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;

/**
 * The clock samples of one call, in nanoseconds since the epoch. A run replays the samples of
 * earlier runs and then takes new ones, so time passes during a run and repeats in the next.
 */
final class ClockRecording {
  /** Beyond this many readings, as many share a sample, which bounds the memory of a busy wait. */
  private static final int READINGS_PER_SAMPLE = 1024;

  private long[] samples;
  private int sampleCount;

  ClockRecording(List<Long> earlierSamples) {
    sampleCount = earlierSamples.size();
    samples = new long[sampleCount];
    Arrays.setAll(samples, earlierSamples::get);
  }

  List<Long> listSamples() {
    return Arrays.stream(samples, 0, sampleCount).boxed().toList();
  }

  /** Returns reading {@code readingIndex} of a run, which has made all earlier readings. */
  long getReading(long readingIndex) {
    int sampleIndex =
        (int) Math.min(readingIndex, READINGS_PER_SAMPLE - 1 + readingIndex / READINGS_PER_SAMPLE);
    if (sampleIndex == sampleCount) {
      if (sampleCount == samples.length) {
        samples = Arrays.copyOf(samples, 2 * sampleCount + 1);
      }
      long now = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
      samples[sampleCount] = sampleCount == 0 ? now : Math.max(now, samples[sampleCount - 1]);
      sampleCount++;
    }
    return samples[sampleIndex];
  }
}
