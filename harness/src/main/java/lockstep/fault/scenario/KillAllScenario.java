package lockstep.fault.scenario;

import lockstep.benchmark.measurement.Threads;
import lockstep.fault.run.ClientProcess;
import lockstep.fault.run.ScenarioRun;
import lockstep.fault.run.ScenarioSettings;
import lockstep.local.LocalCluster;

/**
 * All servers are killed at once under the mixed workload, and restarted. The clients carry on with
 * their sessions, deliveries and watches. Unsynced writes survive in the page cache, so this is a
 * crash and not a power loss.
 *
 * <p>No value may be redelivered, and no watch event skipped.
 */
public final class KillAllScenario implements Scenario {
  @Override
  public void execute(ScenarioRun run) throws Exception {
    ScenarioSettings settings = run.getSettings();
    LocalCluster cluster = run.startCluster(run.createClusterOptions(settings.selectSize(3, 5)));
    ClientProcess process = run.startProcess();
    new MixedWorkload(run, settings.selectRate(200, 2000)).startClients(process);
    int roundCount = settings.selectSize(2, 6);
    long roundMillis = settings.selectDurationSeconds(4, 30) * 1000L / roundCount;
    double longestOutageSeconds = 0;
    for (int round = 0; round < roundCount; round++) {
      Thread.sleep(roundMillis);
      long killTime = System.nanoTime();
      Threads.runAll(cluster.getNodeCount(), cluster::kill);
      run.getReport().logProgress("killed all servers");
      Threads.runAll(cluster.getNodeCount(), cluster::restart);
      run.awaitHealthy();
      longestOutageSeconds = Math.max(longestOutageSeconds, (System.nanoTime() - killTime) / 1e9);
    }
    run.getReport()
        .addFigure("%d crashes, healthy after at most %.1f s", roundCount, longestOutageSeconds);
    MixedWorkload.finishAndCheck(run);
  }
}
