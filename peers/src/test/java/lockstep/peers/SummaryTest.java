package lockstep.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalDouble;
import lockstep.peers.run.Row;
import org.junit.jupiter.api.Test;

class SummaryTest {
  private final Summary summary = new Summary();

  @Test
  void ratioIsAboveOneWhenLockstepIsBetter() {
    summary.addRun(Row.ZIPF, Summary.LOCKSTEP, OptionalDouble.of(300));
    summary.addRun(Row.ZIPF, "ratis", OptionalDouble.of(100));
    summary.addRun(Row.LATENCY, Summary.LOCKSTEP, OptionalDouble.of(0.5));
    summary.addRun(Row.LATENCY, "ratis", OptionalDouble.of(2));

    assertThat(summary.format())
        .contains(" ratis 100 | ratio 3.00\n", " ratis 2.00 | ratio 4.00\n");
  }

  @Test
  void failedRunHasNoRatio() {
    summary.addRun(Row.FAILOVER, Summary.LOCKSTEP, OptionalDouble.empty());
    summary.addRun(Row.FAILOVER, "ratis", OptionalDouble.of(300));
    summary.addRun(Row.FAILOVER, Summary.LOCKSTEP, OptionalDouble.of(600));
    summary.addRun(Row.FAILOVER, "ratis", OptionalDouble.of(300));

    assertThat(summary.format()).endsWith(" lockstep FAILED 600\n ratis 300 300 | ratio - 0.50\n");
  }
}
