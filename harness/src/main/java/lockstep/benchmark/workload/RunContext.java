package lockstep.benchmark.workload;

import java.io.PrintWriter;
import java.nio.file.Path;

/**
 * What a {@link Workload} runs against.
 *
 * @param prefix the start of every object name that the workload uses
 * @param seed the same on every machine
 * @param directory holds the run's temporary files
 * @param log receives progress
 */
public record RunContext(
    ClusterAccess access,
    String prefix,
    long seed,
    LoadSettings load,
    Machines machines,
    Path directory,
    PrintWriter log) {
  /** Returns a name that no other run uses, for an object that cannot be reset. */
  public String createUniqueName(String name) {
    return prefix + machines.getRunId() + "/" + name;
  }
}
