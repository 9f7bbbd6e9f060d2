package lockstep.fault.scenario;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import lockstep.admin.client.ClusterStatus;
import lockstep.fault.client.Activity;
import lockstep.fault.client.ClientCommand;
import lockstep.fault.client.Keys;
import lockstep.fault.client.OperationKind;
import lockstep.fault.run.ClientProcess;
import lockstep.fault.run.Operations;
import lockstep.fault.run.Report;
import lockstep.fault.run.ScenarioRun;
import lockstep.local.LocalCluster;

/**
 * Of five servers, one is killed and one frozen. The shards that had replicas on both must answer
 * nothing. The others must keep their latency, for a new client too, while transactions that touch
 * both kinds of shard are pending.
 *
 * <p>With {@code --full}, p50 and p99 of the other shards must stay within twice their value plus
 * 10 ms.
 */
public final class LostMajorityScenario implements Scenario {
  private static final int SERVER_COUNT = 5;
  private static final int KEY_COUNT = 1000;
  private static final long FAILOVER_MILLIS = 2000;
  private static final double MAX_LATENCY_FACTOR = 2;
  private static final double LATENCY_ALLOWANCE_MILLIS = 10;
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration LONG_TIMEOUT = Duration.ofDays(1);
  private static final List<OperationKind> SINGLE_KEY =
      List.of(OperationKind.SWAP, OperationKind.READ);
  private static final List<OperationKind> TRANSACTIONS = List.of(OperationKind.TRANSACTION);
  private static final List<OperationKind> ALL_KINDS =
      List.of(OperationKind.SWAP, OperationKind.READ, OperationKind.TRANSACTION);

  @Override
  public void execute(ScenarioRun run) throws Exception {
    Report report = run.getReport();
    LocalCluster cluster = run.startCluster(run.createClusterOptions(SERVER_COUNT));
    ClientProcess liveProcess = run.getStableProcess();
    ClientProcess deadProcess = run.startProcess();
    Keys atoms = run.createKeys(Keys.ofAtoms(0, KEY_COUNT));
    // Transactions in flight at the fault may leave these keys in doubt, so they have no live load.
    Keys refs = run.createKeys(Keys.ofRefs(0, KEY_COUNT));
    ClusterStatus status = run.awaitHealthy();
    List<Integer> lostNodes = status.shards().get(0).replicas().subList(0, 2);
    Map<Boolean, List<Integer>> shardsByLoss =
        status.shards().stream()
            .collect(
                Collectors.partitioningBy(
                    shard -> shard.replicas().containsAll(lostNodes),
                    Collectors.mapping(ClusterStatus.Shard::id, Collectors.toList())));
    Keys deadAtoms = atoms.selectShards(Objects.requireNonNull(shardsByLoss.get(true)));
    Keys liveAtoms = atoms.selectShards(Objects.requireNonNull(shardsByLoss.get(false)));
    int rate = run.getSettings().selectRate(200, 2000);
    int deadRate = rate / 20 + 1;
    Activity liveLoad = new Activity.Load(rate, ALL_KINDS, List.of(liveAtoms, liveAtoms));
    ClientProcess.Client liveClient = liveProcess.startClient(liveLoad);
    List<ClientProcess.Client> deadClients = new ArrayList<>();
    deadClients.add(
        deadProcess.startClient(
            new Activity.Load(deadRate, SINGLE_KEY, List.of(deadAtoms)), SHORT_TIMEOUT));
    deadClients.add(
        deadProcess.startClient(
            new Activity.Load(deadRate, TRANSACTIONS, List.of(refs, deadAtoms)), LONG_TIMEOUT));
    long phaseMillis = run.getSettings().selectDurationSeconds(6, 40) * 1000L / 2;
    Thread.sleep(phaseMillis);
    long calmTime = System.nanoTime();
    Thread.sleep(phaseMillis);
    report.checkCondition(
        getReplicas(run.awaitHealthy()).equals(getReplicas(status)),
        "replicas moved before the fault");

    long calmEndTime = System.nanoTime();
    cluster.freeze(lostNodes.get(0));
    cluster.kill(lostNodes.get(1));
    long faultTime = System.nanoTime();
    report.logProgress("lost nodes %s", lostNodes);
    Activity blocked = new Activity.Load(deadRate, TRANSACTIONS, List.of(liveAtoms, deadAtoms));
    deadClients.add(deadProcess.startClient(blocked, LONG_TIMEOUT));
    deadClients.add(deadProcess.startClient(blocked, SHORT_TIMEOUT));
    Thread.sleep(FAILOVER_MILLIS);
    long outageTime = System.nanoTime();
    ClientProcess.Client newClient =
        liveProcess.startClient(
            new Activity.Load(deadRate, ALL_KINDS, List.of(liveAtoms, liveAtoms)));
    Thread.sleep(phaseMillis);
    // Healing waits for the live load, so an operation that depends on a lost node fails the run.
    int timeoutCount = 0;
    for (ClientProcess.Client client : List.of(liveClient, newClient)) {
      client.runAction(ClientCommand.Action.STOP);
    }
    for (ClientProcess.Client client : List.of(liveClient, newClient)) {
      timeoutCount += client.runAction(ClientCommand.Action.FINISH);
    }
    long healTime = System.nanoTime();
    cluster.resume(lostNodes.get(0));
    cluster.restart(lostNodes.get(1));

    Operations operations = run.finishAndCheck().operations();
    Operations live = operations.selectClients(List.of(liveClient, newClient));
    report.checkCondition(
        timeoutCount == 0 && live.selectCommitted().getCount() == live.getCount(),
        "an operation on shards with a majority failed");
    Operations dead = operations.selectClients(deadClients).selectStarted(faultTime, healTime);
    int answeredCount = dead.selectCommittedBefore(healTime).getCount();
    report.checkCondition(
        dead.getCount() > 0 && answeredCount == 0, "a shard answered without a majority");
    report.addFigure(
        "%d shards without a majority answered %d of %,d operations",
        deadAtoms.shards().size(), answeredCount, dead.getCount());
    Operations calm = live.selectStarted(calmTime, calmEndTime);
    Operations outage = live.selectStarted(outageTime, healTime);
    report.addFigure("other shards before: %s", calm.formatLatencies());
    checkLatency(report, "during", calm, outage.selectClients(List.of(liveClient)));
    checkLatency(report, "new client", calm, outage.selectClients(List.of(newClient)));
    report.addFigure(
        "failover max %.0f ms",
        live.selectStarted(calmEndTime, outageTime).computeLatencyMillis(1));
  }

  private static List<List<Integer>> getReplicas(ClusterStatus status) {
    return status.shards().stream().map(ClusterStatus.Shard::replicas).toList();
  }

  private static void checkLatency(Report report, String name, Operations calm, Operations outage) {
    report.addFigure("%s: %s", name, outage.formatLatencies());
    for (double quantile : new double[] {0.5, 0.99}) {
      double limit =
          calm.computeLatencyMillis(quantile) * MAX_LATENCY_FACTOR + LATENCY_ALLOWANCE_MILLIS;
      report.checkSpeed(
          outage.computeLatencyMillis(quantile) <= limit,
          "%s: p%.0f is above %.1f ms",
          name,
          100 * quantile,
          limit);
    }
  }
}
