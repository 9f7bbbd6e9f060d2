package lockstep.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.File;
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
import lockstep.harness.HarnessMain;
import lockstep.local.JavaExecutable;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PlantedBugsTest {
  private record SimulatorJvm(int threadCount, int compilerLevel) {}

  private static final int SHORT_SEED_COUNT = 200;
  private static final int MAX_SEED_COUNT = 20_000;
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final String SUCCESS = "exit code 0";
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
    if (bug.needsContention()) {
      return runSimulator(classDirectory, SHORT_SEARCH, CONTENTION_OPTIONS);
    }
    String output = searchSeeds(classDirectory, SHORT_SEARCH, 1, SHORT_SEED_COUNT);
    if (output.endsWith(SUCCESS)) {
      synchronized (LONG_SEARCH) {
        output = searchSeeds(classDirectory, LONG_SEARCH, SHORT_SEED_COUNT + 1, MAX_SEED_COUNT);
      }
    }
    Matcher failure = Pattern.compile("seed (\\d+) failed: ").matcher(output);
    if (failure.lookingAt()) {
      int seed = Integer.parseInt(failure.group(1));
      assertThat(searchSeeds(directory, SHORT_SEARCH, seed, seed))
          .as("the same seed without the bug")
          .endsWith(SUCCESS);
    }
    return output;
  }

  private static String searchSeeds(
      Path classDirectory, SimulatorJvm jvm, int firstSeed, int lastSeed)
      throws IOException, InterruptedException {
    return runSimulator(
        classDirectory,
        jvm,
        List.of(
            "--max-failures=1",
            "--first-seed=" + firstSeed,
            "--seeds=" + (lastSeed - firstSeed + 1)));
  }

  private static String runSimulator(Path classDirectory, SimulatorJvm jvm, List<String> options)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                // Tests with real timeouts run in other JVMs at the same time.
                "nice",
                "-n19",
                JavaExecutable.PATH,
                "-XX:+UseParallelGC",
                "-XX:ActiveProcessorCount=" + jvm.threadCount(),
                "-XX:TieredStopAtLevel=" + jvm.compilerLevel(),
                // A seed with large values keeps 600 MB alive: all replicas, disks and backups.
                "-Xmx" + (jvm.threadCount() + 1) + "g",
                "-Xmn" + Math.max(256, 64 * jvm.threadCount()) + "m",
                // Otherwise the seed would fail, and the bug would count as found.
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                classDirectory + File.pathSeparator + System.getProperty("java.class.path"),
                HarnessMain.class.getName(),
                "simulate"));
    command.addAll(options);
    Process simulator =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    String output = new String(simulator.getInputStream().readAllBytes(), UTF_8);
    return output + "exit code " + simulator.waitFor();
  }
}
