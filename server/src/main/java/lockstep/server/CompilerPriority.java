package lockstep.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the scheduling priority of the JVM's optimizing compiler, C2. A server that takes over a
 * shard runs code that is new to it, and C2 would take a core just as there is a backlog to drain.
 * The JVM's own option would lower C1 too, whose code the backlog waits for.
 * journal/cold-servers.md has the measurements.
 */
public final class CompilerPriority {
  /** Beside one busy thread, Linux gives a thread that is this much nicer a tenth of the core. */
  private static final int NICE_INCREMENT = 10;

  /** The index of the nice level in proc(5)'s stat file, among the fields after the name. */
  private static final int NICE_FIELD_INDEX = 16;

  private static final Logger LOGGER = LoggerFactory.getLogger(CompilerPriority.class);

  private CompilerPriority() {}

  /** Needs Linux and its {@code renice}. Elsewhere the priority stays as it is. */
  public static void lowerOptimizingCompiler() throws InterruptedException {
    try {
      String level = String.valueOf(readNiceLevel() + NICE_INCREMENT);
      List<String> command = new ArrayList<>(List.of("renice", level, "-p"));
      command.addAll(listCompilerThreadIds());
      int exitStatus =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start()
              .waitFor();
      if (exitStatus != 0) {
        throw new IOException(String.join(" ", command) + " exited with status " + exitStatus);
      }
    } catch (IOException failure) {
      LOGGER.info("The JIT compiler keeps its normal priority: {}", failure.toString());
    }
  }

  private static int readNiceLevel() throws IOException {
    String stat = Files.readString(Path.of("/proc/self/stat"), ISO_8859_1);
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    return Integer.parseInt(fields[NICE_FIELD_INDEX]);
  }

  private static List<String> listCompilerThreadIds() throws IOException {
    List<String> threadIds = new ArrayList<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        try {
          if (Files.readString(thread.resolve("comm"), ISO_8859_1).startsWith("C2 Compiler")) {
            threadIds.add(thread.getFileName().toString());
          }
        } catch (IOException ended) {
          // Compiler threads last as long as the JVM, so this was another.
        }
      }
    }
    return threadIds;
  }
}
