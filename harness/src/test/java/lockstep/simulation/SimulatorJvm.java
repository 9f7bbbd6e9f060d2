package lockstep.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import lockstep.harness.HarnessMain;
import lockstep.local.JavaExecutable;

/** Runs the simulator in a child process, with changed classes in front of the class path. */
record SimulatorJvm(int threadCount, int compilerLevel) {
  /** The end of the output of a run that found no failure. */
  static final String SUCCESS = "exit code 0";

  String searchSeeds(Path classDirectory, int firstSeed, int lastSeed)
      throws IOException, InterruptedException {
    return runSimulator(
        classDirectory,
        List.of(
            "--max-failures=1",
            "--first-seed=" + firstSeed,
            "--seeds=" + (lastSeed - firstSeed + 1)));
  }

  String runSimulator(Path classDirectory, List<String> options)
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
                "-XX:TieredStopAtLevel=" + compilerLevel,
                // A seed with large values keeps 600 MB alive: all replicas, disks and backups.
                "-Xmx" + (threadCount + 1) + "g",
                "-Xmn" + Math.max(256, 64 * threadCount) + "m",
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
