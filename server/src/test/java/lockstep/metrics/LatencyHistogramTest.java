package lockstep.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LatencyHistogramTest {
  @Test
  void countsEachDurationInTheFirstBucketThatCoversIt() {
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      long nanos =
          Math.max(
              0, (62_500L << random.nextInt(22)) / (1 + random.nextInt(3)) + random.nextInt(-1, 2));
      LatencyHistogram histogram = new LatencyHistogram();
      histogram.record(nanos);
      int expected =
          IntStream.range(0, LatencyHistogram.BUCKET_COUNT)
              .filter(bucket -> nanos / 1e9 <= LatencyHistogram.getUpperBoundSeconds(bucket))
              .findFirst()
              .orElseThrow();
      assertThat(histogram.getCounts().buckets().indexOf(1L))
          .as("bucket of %d ns", nanos)
          .isEqualTo(expected);
    }
  }

  @Test
  void estimatesQuantilesOfAnInterval() {
    LatencyHistogram histogram = new LatencyHistogram();
    histogram.record(5_000_000_000L);
    LatencyHistogram.Counts start = histogram.getCounts();
    assertThat(start.subtract(start).estimateSeconds(0.5)).isNull();
    IntStream.range(0, 100).forEach(index -> histogram.record(index < 98 ? 700_000 : 50_000_000));
    LatencyHistogram.Counts interval = histogram.getCounts().subtract(start);
    assertThat(interval.estimateSeconds(0.5)).isBetween(0.0005, 0.001);
    assertThat(interval.estimateSeconds(0.99)).isBetween(0.032, 0.064);
  }
}
