package lockstep.benchmark;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import lockstep.local.FileTrees;

/** Releases a run's processes and files in reverse order, also on SIGINT and SIGTERM. */
public final class RunResources implements AutoCloseable {
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final PrintWriter log;

  public RunResources(PrintWriter log) {
    this.log = log;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "benchmark-cleanup"));
  }

  public synchronized <T extends AutoCloseable> T add(T resource) {
    resources.push(resource);
    return resource;
  }

  public Path createDirectory(Path parent, boolean isKept) throws IOException {
    Path directory = Files.createTempDirectory(Files.createDirectories(parent), "lockstep-bench-");
    add(
        isKept
            ? () -> log.println("kept " + directory)
            : () -> FileTrees.deleteRecursively(directory));
    return directory;
  }

  @Override
  public synchronized void close() {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        log.println("cleanup failed: " + e);
      }
    }
  }
}
