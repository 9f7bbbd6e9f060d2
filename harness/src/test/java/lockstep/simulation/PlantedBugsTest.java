package lockstep.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import lockstep.harness.HarnessMain;
import lockstep.local.JavaExecutable;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PlantedBugsTest {
  private static final int MAX_SEED_COUNT = 20_000;

  @ParameterizedTest
  @MethodSource("lockstep.simulation.PlantedBugs#listBugs")
  void matchesTheSourceAndCompiles(PlantedBug bug, @TempDir Path classDirectory)
      throws IOException {
    bug.compileInto(classDirectory);
  }

  /**
   * Runs the simulator with one bug at a time in front of the class path. Takes several minutes.
   */
  @EnabledIfSystemProperty(named = "plantedBugs", matches = "true")
  @ParameterizedTest
  @MethodSource("lockstep.simulation.PlantedBugs#listBugs")
  void simulatorCatches(PlantedBug bug, @TempDir Path classDirectory)
      throws IOException, InterruptedException {
    bug.compileInto(classDirectory);

    Process simulator =
        new ProcessBuilder(
                JavaExecutable.PATH,
                "-XX:+UseParallelGC",
                "-Xmx2g",
                "-cp",
                classDirectory + File.pathSeparator + System.getProperty("java.class.path"),
                HarnessMain.class.getName(),
                "simulate",
                "--max-failures=1",
                "--seeds=" + MAX_SEED_COUNT)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    String output = new String(simulator.getInputStream().readAllBytes(), UTF_8);
    simulator.waitFor();

    assertThat(output).startsWith("seed ").contains(" failed: ");
    System.out.println(bug + ": " + output.lines().findFirst().orElseThrow());
  }
}
