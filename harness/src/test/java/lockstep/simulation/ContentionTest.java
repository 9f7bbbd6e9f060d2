package lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Latencies here are in virtual time, so they do not depend on the machine. */
class ContentionTest {
  @ParameterizedTest
  @ValueSource(strings = {"HUB", "PAIR", "ZIPF"})
  void hotKeyTakesManyTransactionsPerRoundTrip(String pattern) {
    assertThat(measureP99Millis("--check-logs --rates 2000,2000,2000 --pattern " + pattern))
        .isLessThan(50);
  }

  @Test
  void skewedTransfersTakeUnderTenCommits() {
    assertThat(measureP99Millis("--commit-ms 15 --rates 2000,6000,6000,6000 --pattern ZIPF"))
        .isLessThan(10 * 15);
  }

  @ParameterizedTest
  @ValueSource(strings = {"PUTS", "PUT_LOOP"})
  void transactionsThatPutCompleteAtALowRate(String pattern) {
    assertThat(measureP99Millis("--commit-ms 1 --rates 200,200 --pattern " + pattern))
        .isLessThan(50);
  }

  @ParameterizedTest
  @ValueSource(strings = {"PUTS", "PUT_LOOP"})
  void transactionsThatPutOnBusyChannelsTakeUnderTenCommits(String pattern) {
    assertThat(measureP99Millis("--rates 1000,2000,2000 --pattern " + pattern)).isLessThan(10 * 5);
  }

  @Test
  void secondInWhichAllBusyKeysChangeTakesUnderTwentyCommits() {
    assertThat(measureP99Millis("--commit-ms 15 --new-keys-at 2 --rates 3000,20000"))
        .isLessThan(20 * 15);
  }

  @Test
  void backlogOfAStallDrainsWithinASecond() {
    assertThat(measureP99Millis("--stall-at 2 --rates 2000,2000,2000,2000")).isLessThan(50);
  }

  @Test
  void cpuTimeOfInputsSaturatesAHotKey() {
    String options = "--rates 2000,2000 --pattern PAIR";
    assertThat(measureP99Millis(options + " --input-cpu-us 300"))
        .isGreaterThan(2 * measureP99Millis(options));
  }

  /** The servers have too little CPU time left to retry the tasks of the lost shards as well. */
  @Test
  void tasksThatNeedNoLostShardFinishWithinASecondNearCapacity() {
    ContentionReport report =
        ContentionReport.runSimulation(
            "--pattern TASK --servers 7 --clients 10 --concurrency 40 --input-cpu-us 190"
                + " --lose-majority-at 2 --rates "
                + String.join(",", Collections.nCopies(9, "1000")));
    assertThat(report.getCost("needed one")).isGreaterThan(20);
    assertThat(report.getCost("within 1 s")).isGreaterThanOrEqualTo(90);
  }

  /** Returns the latency in the last second of a run with {@code options}. */
  private static double measureP99Millis(String options) {
    return ContentionReport.runSimulation("--shards 16 --clients 50 " + options).getP99Millis();
  }
}
