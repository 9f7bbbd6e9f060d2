package lockstep.client.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import org.junit.jupiter.api.Test;

class UsageCounterTest {
  private static final long LIMIT_BYTES = 1 << 20;

  @Test
  void estimateStaysNearTheSumWhicheverThreadsChargeAndRelease() {
    Random random = new Random(1);
    UsageCounter counter = new UsageCounter(LIMIT_BYTES, () -> random.nextInt(1000));
    long expectedBytes = 0;
    for (int step = 0; step < 20_000; step++) {
      int byteCount = random.nextInt(1000) - (step < 10_000 ? 400 : 600);
      counter.add(byteCount);
      expectedBytes += byteCount;
      assertThat(counter.computeSum()).isEqualTo(expectedBytes);
      assertThat(counter.getEstimate()).isCloseTo(expectedBytes, within(LIMIT_BYTES / 64));
    }
  }
}
