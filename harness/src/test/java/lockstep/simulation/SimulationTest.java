package lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import lockstep.simulation.cluster.ReachedLimit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEED_COUNT = 200;
  private static final int SMALL_LIMITS_SEED_COUNT = 40;

  private final PrintStream standardError = System.err;

  /** The nodes log tens of thousands of lines, which are of use only in the trace of one seed. */
  @BeforeEach
  void discardLogs() {
    System.setErr(new PrintStream(OutputStream.nullOutputStream()));
  }

  @AfterEach
  void restoreLogs() {
    System.setErr(standardError);
  }

  private static SeedRunner runSeeds(long firstSeed, int seedCount) throws InterruptedException {
    int threadCount = Math.min(4, Runtime.getRuntime().availableProcessors());
    SeedRunner runner = new SeedRunner(threadCount, 1, null);

    assertThat(runner.runSeeds(firstSeed, seedCount, line -> {}))
        .as("failures by seed; replay one with: bin/lockstep simulate --trace --first-seed SEED")
        .isEmpty();
    return runner;
  }

  @Test
  void passesTheFirstSeeds() throws InterruptedException {
    runSeeds(1, SEED_COUNT);
  }

  @Test
  void passesAndReachesSmallLimits() throws InterruptedException {
    SeedRunner runner = runSeeds(Simulation.FIRST_SMALL_LIMITS_SEED + 1, SMALL_LIMITS_SEED_COUNT);

    assertThat(runner.getSeedCountsByLimit())
        .containsOnlyKeys(ReachedLimit.values())
        .allSatisfy(
            (limit, seedCount) ->
                assertThat(seedCount)
                    .as("seeds that reach %s", limit)
                    .isGreaterThan(SMALL_LIMITS_SEED_COUNT / 10));
  }

  @Test
  void replaysEachSeedExactly() {
    List<Long> fingerprints = new ArrayList<>();
    for (long seed = 1001; seed <= 1010; seed++) {
      Simulation.Summary summary = Simulation.runSeed(seed, null);

      assertThat(Simulation.runSeed(seed, line -> {})).as("seed %d", seed).isEqualTo(summary);
      assertThat(summary.committedOperationCount()).isPositive();
      fingerprints.add(summary.fingerprint());
    }
    assertThat(fingerprints).doesNotHaveDuplicates();
  }
}
