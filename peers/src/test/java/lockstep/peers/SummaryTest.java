package lockstep.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import lockstep.peers.run.Row;
import org.junit.jupiter.api.Test;

class SummaryTest {
  private final Summary summary = new Summary();

  private static Optional<Summary.Run> createRun(double figure) {
    return Optional.of(new Summary.Run(figure, 7.5, 2));
  }

  @Test
  void ratioIsAboveOneWhenLockstepIsBetter() {
    summary.addRun(Row.ZIPF, Summary.LOCKSTEP, createRun(300));
    summary.addRun(Row.ZIPF, "ratis", createRun(100));
    summary.addRun(Row.LATENCY, Summary.LOCKSTEP, createRun(0.5));
    summary.addRun(Row.LATENCY, "ratis", createRun(2));

    assertThat(summary.format())
        .contains(" ratis 100 | ratio 3.00 | CPU us/op 7.5+2.0\n", " ratis 2.00 | ratio 4.00\n");
  }

  @Test
  void failedRunHasNoRatio() {
    summary.addRun(Row.FAILOVER, Summary.LOCKSTEP, Optional.empty());
    summary.addRun(Row.FAILOVER, "ratis", createRun(300));
    summary.addRun(Row.FAILOVER, Summary.LOCKSTEP, createRun(600));
    summary.addRun(Row.FAILOVER, "ratis", createRun(300));

    assertThat(summary.format()).endsWith(" lockstep FAILED 600\n ratis 300 300 | ratio - 0.50\n");
  }
}
