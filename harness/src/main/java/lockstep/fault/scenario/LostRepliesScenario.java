package lockstep.fault.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import lockstep.admin.client.ClusterStatus;
import lockstep.fault.client.Activity;
import lockstep.fault.client.Keys;
import lockstep.fault.client.OperationKind;
import lockstep.fault.relay.Relay;
import lockstep.fault.run.ClientProcess;
import lockstep.fault.run.Operations;
import lockstep.fault.run.Report;
import lockstep.fault.run.ScenarioRun;
import lockstep.fault.run.ScenarioSettings;
import lockstep.local.LocalCluster;
import lockstep.shard.ShardStatistics;

/**
 * A server commits swaps whose replies are held back, and is then killed with the replies lost.
 * Each resent swap must get its original result. One client times out first, and resolves its
 * outcomes afterwards.
 */
public final class LostRepliesScenario implements Scenario {
  private static final long REPLY_LOSS_MILLIS = 400;
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(300);

  private record CutPeriod(long startTime, long killTime, long retainedResultCount) {
    /** A leader also retains results that have arrived, so only unanswered swaps count. */
    long countWithheldResults(Operations swaps) {
      Operations unanswered =
          swaps
              .selectStarted(startTime, startTime + MILLISECONDS.toNanos(REPLY_LOSS_MILLIS / 2))
              .selectWhere(swap -> swap.endTime() > killTime);
      return Math.min(retainedResultCount, unanswered.getCount());
    }
  }

  @Override
  public void execute(ScenarioRun run) throws Exception {
    ScenarioSettings settings = run.getSettings();
    Report report = run.getReport();
    Relay relay = run.addResource(new Relay());
    LocalCluster cluster = run.startCluster(3, relay);
    ClientProcess process = run.startProcess();
    List<Keys> atoms =
        List.of(run.createKeys(Keys.ofAtoms(0, settings.selectSize(5000, 2_000_000))));
    int rate = settings.selectRate(500, 10_000);
    List<OperationKind> swaps = List.of(OperationKind.SWAP);
    ClientProcess.Client resender = process.startClient(new Activity.Load(rate, swaps, atoms));
    run.getStableProcess()
        .startClient(new Activity.Load(rate / 10 + 1, swaps, atoms), SHORT_TIMEOUT);

    int roundCount = settings.selectSize(2, 6);
    long roundMillis = settings.selectDurationSeconds(4, 30) * 1000L / roundCount;
    List<CutPeriod> cutPeriods = new ArrayList<>();
    double longestRestartSeconds = 0;
    for (int round = 0; round < roundCount; round++) {
      Thread.sleep(roundMillis);
      int leader = cluster.findLeader(Keys.getObjectName(round));
      Relay.Cut replies =
          (source, destination) ->
              (source == leader || !settings.isDirect()) && destination == Relay.CLIENTS;
      relay.setCut(replies);
      long cutTime = System.nanoTime();
      Thread.sleep(REPLY_LOSS_MILLIS);
      long retainedResultCount = countRetainedResults(cluster.getStatus(), leader);
      cutPeriods.add(new CutPeriod(cutTime, System.nanoTime(), retainedResultCount));
      cluster.kill(leader);
      relay.resetConnections(replies);
      relay.endCut();
      report.logProgress("killed node %d and lost its replies", leader);
      long restartTime = System.nanoTime();
      cluster.restart(leader);
      run.awaitHealthy();
      longestRestartSeconds =
          Math.max(longestRestartSeconds, (System.nanoTime() - restartTime) / 1e9);
    }

    Operations resent = run.finishAndCheck().operations().selectClients(List.of(resender));
    long withheldResultCount =
        cutPeriods.stream().mapToLong(period -> period.countWithheldResults(resent)).sum();
    report.checkCondition(relay.getDiscardedByteCount() > 0, "no reply was lost");
    report.checkCondition(withheldResultCount > 0, "no killed leader had a result to repeat");
    report.checkCondition(
        resent.selectCommitted().getCount() == resent.getCount(), "a swap got no result");
    report.addFigure(
        "%,d atoms; %d failovers with %,d results on the killed leaders; %,d swaps, %s",
        atoms.get(0).count(),
        roundCount,
        withheldResultCount,
        resent.getCount(),
        resent.formatLatencies());
    report.addFigure("longest restart %.1f s", longestRestartSeconds);
  }

  private static long countRetainedResults(ClusterStatus status, int leader) {
    return status.shards().stream()
        .filter(shard -> Objects.equals(shard.leader(), leader))
        .map(ClusterStatus.Shard::statistics)
        .filter(Objects::nonNull)
        .mapToLong(ShardStatistics::retainedResultCount)
        .sum();
  }
}
