package lockstep.node;

import java.util.Arrays;

/** The median of the last samples. Missing samples count as 0. */
final class MovingMedian {
  private final long[] samples;
  private int nextIndex;

  MovingMedian(int sampleCount) {
    samples = new long[sampleCount];
  }

  void add(long sample) {
    samples[nextIndex] = sample;
    nextIndex = (nextIndex + 1) % samples.length;
  }

  long getMedian() {
    long[] sorted = samples.clone();
    Arrays.sort(sorted);
    return sorted[sorted.length / 2];
  }
}
