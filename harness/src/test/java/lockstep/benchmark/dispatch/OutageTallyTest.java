package lockstep.benchmark.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import lockstep.benchmark.workload.Workload;
import org.junit.jupiter.api.Test;

class OutageTallyTest {
  @Test
  void onlyIndependentTasksOfOutageCountAndUnacknowledgedOneIsLate() {
    Workload.Outage outage = new Workload.Outage(200, 700, name -> false);
    OutageTally tally = new OutageTally(outage, 10, id -> id * 100L, id -> id == 3);

    tally.addLatency(1, 5);
    tally.addLatency(2, 1_000_000);
    tally.addLatency(3, 5);
    tally.addLatency(4, 1_000_001);
    tally.addLatency(5, 5);
    tally.addLatency(7, 5);

    assertThat(tally.getFigures())
        .containsOnly(
            entry("outage_independent_task_count", 4),
            entry("outage_dependent_task_count", 1),
            entry("outage_timely_percent", 50.0));
  }
}
