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
  private static final int MAX_SEED_COUNT = 20_000;
  private static final int THREADS_PER_SIMULATOR = 4;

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
    int coreCount = Runtime.getRuntime().availableProcessors();
    int threadCount = Math.min(coreCount, THREADS_PER_SIMULATOR);
    ExecutorService executor = Executors.newFixedThreadPool(coreCount / threadCount);
    List<DynamicTest> tests = new ArrayList<>();
    for (PlantedBug bug : PlantedBugs.listBugs()) {
      Future<String> output =
          executor.submit(
              () -> findBug(bug, Files.createTempDirectory(directory, "bug"), threadCount));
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
  private static String findBug(PlantedBug bug, Path directory, int threadCount)
      throws IOException, InterruptedException {
    Path classDirectory = Files.createDirectory(directory.resolve("classes"));
    bug.compileInto(classDirectory);
    String output =
        runSimulator(
            bug,
            classDirectory,
            threadCount,
            List.of("--max-failures=1", "--seeds=" + MAX_SEED_COUNT));
    Matcher failure = Pattern.compile("seed (\\d+) failed: ").matcher(output);
    if (failure.lookingAt()) {
      assertThat(
              runSimulator(
                  bug,
                  directory,
                  threadCount,
                  List.of("--first-seed=" + failure.group(1), "--seeds=1")))
          .as("the same seed without the bug")
          .endsWith("exit code 0");
    }
    return output;
  }

  private static String runSimulator(
      PlantedBug bug, Path classDirectory, int threadCount, List<String> seedOptions)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                // Tests with real timeouts run in other JVMs at the same time.
                "nice",
                "-n19",
                JavaExecutable.PATH,
                "-XX:+UseParallelGC",
                "-XX:ActiveProcessorCount=" + threadCount,
                // Most bugs are found before the optimizing compiler would repay its cost.
                "-XX:TieredStopAtLevel=1",
                // A seed with large values keeps 600 MB alive: all replicas, disks and backups.
                "-Xmx" + (threadCount + 1) + "g",
                "-Xmn256m",
                // Otherwise the seed would fail, and the bug would count as found.
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                classDirectory + File.pathSeparator + System.getProperty("java.class.path"),
                HarnessMain.class.getName(),
                "simulate"));
    command.addAll(
        bug.needsContention()
            ? List.of(
                "contention",
                "--check-logs",
                "--pattern=zipf",
                "--rates=1000",
                "--shards=8",
                "--clients=8")
            : seedOptions);
    Process simulator =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    String output = new String(simulator.getInputStream().readAllBytes(), UTF_8);
    return output + "exit code " + simulator.waitFor();
  }
}
