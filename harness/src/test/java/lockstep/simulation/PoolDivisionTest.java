package lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Skewed transfers keep the first pool over 90% busy, so it divides its keys. The pool could carry
 * the load alone: {@code journal/scale.md} has the same run with division disabled.
 */
class PoolDivisionTest {
  private static final int COMMIT_MILLIS = 50;

  private static ContentionReport report;

  /** Runs outside the tests, so that {@link ExpectedToFail} cannot hide a failed simulation. */
  @BeforeAll
  static void runSimulation() {
    report =
        ContentionReport.runSimulation(
            "--pattern ZIPF --servers 6 --shards 4 --clients 20 --input-cpu-us 175 --commit-ms "
                + COMMIT_MILLIS
                + " --rates 2000,"
                + String.join(",", Collections.nCopies(11, "4000")));
  }

  @Test
  void overloadedPoolDividesItsKeys() {
    assertThat(report.getCost("Pools with keys:")).isGreaterThan(1);
  }

  @Test
  @ExpectedToFail(
      value = "transactions wait in chains once an overloaded pool has divided its keys",
      withExceptions = AssertionError.class)
  void transfersOnDividedPoolsTakeUnderTenCommits() {
    assertThat(report.getP99Millis()).isLessThan(10 * COMMIT_MILLIS);
  }
}
