package lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PlantedBugsTest {

  private static final int SHORT_SEED_COUNT = 200;
  private static final int MAX_SEED_COUNT = 20_000;
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final List<String> CONTENTION_OPTIONS =
      List.of(
          "contention",
          "--check-logs",
          "--pattern=zipf",
          "--rates=1000",
          "--shards=8",
          "--clients=8");

  /** Most bugs are found before the optimizing compiler would repay its cost. */
  private static final SimulatorJvm SHORT_SEARCH = new SimulatorJvm(Math.min(CORE_COUNT, 4), 1);

  /** For one bug at a time that has survived the short search. */
  private static final SimulatorJvm LONG_SEARCH = new SimulatorJvm(Math.min(CORE_COUNT, 24), 4);

  @ParameterizedTest
  @MethodSource("lockstep.simulation.PlantedBugs#listBugs")
  void matchesTheSourceAndCompiles(PlantedBug bug, @TempDir Path classDirectory)
      throws IOException {
    bug.compileInto(classDirectory);
  }

  /** Runs the simulator with one bug at a time in front of the class path, on all cores. */
  @EnabledIfSystemProperty(named = "plantedBugs", matches = "true")
  @TestFactory
  Stream<DynamicTest> simulatorFindsEachBug(@TempDir Path directory) {
    ExecutorService executor =
        Executors.newFixedThreadPool(CORE_COUNT / SHORT_SEARCH.threadCount());
    List<DynamicTest> tests = new ArrayList<>();
    for (PlantedBug bug : PlantedBugs.listBugs()) {
      Future<String> output =
          executor.submit(() -> findBug(bug, Files.createTempDirectory(directory, "bug")));
      tests.add(
          dynamicTest(
              bug.description(),
              () -> {
                assertThat(output.get())
                    .as(bug.description())
                    .startsWith("seed ")
                    .contains(" failed: ");
                System.out.println(bug + ": " + output.get().lines().findFirst().orElseThrow());
              }));
    }
    executor.shutdown();
    return tests.stream();
  }

  /** Returns the simulator's output, and requires that its failing seed passes without the bug. */
  private static String findBug(PlantedBug bug, Path directory)
      throws IOException, InterruptedException {
    Path classDirectory = Files.createDirectory(directory.resolve("classes"));
    bug.compileInto(classDirectory);
    if (bug.load() == PlantedBug.Load.CONTENTION) {
      return SHORT_SEARCH.runSimulator(classDirectory, CONTENTION_OPTIONS);
    }
    int offset =
        bug.load() == PlantedBug.Load.SMALL_LIMITS ? Simulation.FIRST_SMALL_LIMITS_SEED : 0;
    String output = SHORT_SEARCH.searchSeeds(classDirectory, offset + 1, offset + SHORT_SEED_COUNT);
    if (output.endsWith(SimulatorJvm.SUCCESS)) {
      synchronized (LONG_SEARCH) {
        output =
            LONG_SEARCH.searchSeeds(
                classDirectory, offset + SHORT_SEED_COUNT + 1, offset + MAX_SEED_COUNT);
      }
    }
    Matcher failure = Pattern.compile("seed (\\d+) failed: ").matcher(output);
    if (failure.lookingAt()) {
      int seed = Integer.parseInt(failure.group(1));
      assertThat(SHORT_SEARCH.searchSeeds(directory, seed, seed))
          .as("the same seed without the bug")
          .endsWith(SimulatorJvm.SUCCESS);
    }
    return output;
  }
}
