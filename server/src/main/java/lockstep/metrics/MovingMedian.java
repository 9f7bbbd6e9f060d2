package lockstep.metrics;

import java.util.Arrays;

/** The median of the last samples. Missing samples count as 0. */
public final class MovingMedian {
  private final long[] samples;
  private int nextIndex;

  public MovingMedian(int sampleCount) {
    samples = new long[sampleCount];
  }

  public void add(long sample) {
    samples[nextIndex] = sample;
    nextIndex = (nextIndex + 1) % samples.length;
  }

  public long getMedian() {
    long[] sorted = samples.clone();
    Arrays.sort(sorted);
    return sorted[sorted.length / 2];
  }
}
