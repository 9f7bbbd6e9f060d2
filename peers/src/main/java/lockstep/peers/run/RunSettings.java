package lockstep.peers.run;

import java.util.List;
import java.util.Map;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.workload.LoadSettings;

/**
 * The settings of one run of a peer, which its process receives as JSON.
 *
 * @param scale multiplies the data size of the dispatch job
 * @param serverCores a {@code taskset} list for each of the three servers
 */
public record RunSettings(
    Row row,
    int inFlightCount,
    double warmupS,
    double durationS,
    double scale,
    long seed,
    List<String> serverCores,
    String workDirectory,
    boolean keepsFiles,
    String natsServerProgram,
    int natsStreamCount,
    Postgres postgres) {
  /**
   * The location and tuning of PostgreSQL.
   *
   * @param connectionCount overrides the workload's number of connections, unless 0
   * @param batchSize overrides the workload's largest batch, unless 0
   * @param parameters additions to postgresql.conf
   */
  public record Postgres(
      String programDirectory,
      int connectionCount,
      int batchSize,
      Map<String, String> parameters) {}

  public LoadSettings createLoadSettings() {
    return new LoadSettings(
        0, inFlightCount, 1, RunClock.toMicros(warmupS), RunClock.toMicros(durationS), null);
  }
}
