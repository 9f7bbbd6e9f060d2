package lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/**
 * Bounds what the protocol spends on one dispatch task. Each limit is a few percent above the
 * measured cost. A cost that falls by a fifth fails too, so that its limit is lowered.
 */
class DispatchCostTest {
  @Test
  void messagesAndLogStayWithinTheirLimits() {
    ContentionReport report =
        ContentionReport.runSimulation(
            "--pattern TASK --shards 16 --clients 16 --cycle-us 700 --rates 3000,3000,6000");
    SoftAssertions.assertSoftly(
        softly -> {
          assertCost(softly, report, "client messages", 3.75);
          assertCost(softly, report, "link messages", 6.8);
          assertCost(softly, report, "logged commands", 9.2);
          assertCost(softly, report, "log entries", 1.95);
          assertCost(softly, report, "log bytes", 615);
        });
  }

  @Test
  void taskCrossesSixteenSequentialHops() {
    ContentionReport report =
        ContentionReport.runSimulation(
            "--pattern TASK --shards 16 --clients 2 --hop-ms 2 --rates 20,20,20,20");
    assertThat((int) (report.getMedianMillis() / 2)).isEqualTo(16);
  }

  private static void assertCost(
      SoftAssertions softly, ContentionReport report, String label, double limit) {
    softly.assertThat(report.getCost(label)).as(label).isBetween(0.8 * limit, limit);
  }
}
