package lockstep.benchmark.measurement;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Draws index {@code i} with a probability proportional to {@code 1 / (i + 1)^exponent}. */
public final class ZipfDistribution {
  private final double[] cumulativeWeights;

  public ZipfDistribution(int size, double exponent) {
    cumulativeWeights = new double[size];
    double sum = 0;
    for (int index = 0; index < size; index++) {
      // StrictMath: every machine of a run must draw the same indexes from the same seed.
      sum += StrictMath.pow(index + 1, -exponent);
      cumulativeWeights[index] = sum;
    }
  }

  /** Returns a generator that depends only on {@code seed} and {@code operationIndex}. */
  public static SplittableRandom createRandom(long seed, long operationIndex) {
    long streamStart = new SplittableRandom(seed).nextLong();
    return new SplittableRandom(new SplittableRandom(streamStart + operationIndex).nextLong());
  }

  public int drawIndex(SplittableRandom random) {
    int position = Arrays.binarySearch(cumulativeWeights, random.nextDouble(getTotalWeight()));
    return position >= 0 ? position : -position - 1;
  }

  /** Draws an index other than {@code excludedIndex}; the size must be at least 2. */
  public int drawOtherIndex(SplittableRandom random, int excludedIndex) {
    int index = drawIndex(random);
    while (index == excludedIndex) {
      index = drawIndex(random);
    }
    return index;
  }

  public double getProbability(int index) {
    double precedingWeight = index == 0 ? 0 : cumulativeWeights[index - 1];
    return (cumulativeWeights[index] - precedingWeight) / getTotalWeight();
  }

  private double getTotalWeight() {
    return cumulativeWeights[cumulativeWeights.length - 1];
  }
}
