package lockstep.fault.scenario;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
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
 * A worker holds every task of a channel, and is then killed, frozen, paused or slow. Each case has
 * its own channel and a healthy worker that waits on it. The checkers allow a redelivery only after
 * the kill and the freeze.
 *
 * <p>The frozen worker must be refused. With {@code --full}, the tasks must be done within 10 s.
 */
public final class WorkerFailureScenario implements Scenario {
  private static final double MAX_RECOVERY_SECONDS = 10;
  private static final long PAUSE_MILLIS = 1000;
  private static final int STANDBY_CONCURRENCY = 1000;

  /** The holder of a channel's tasks, and the worker that gets them if the holder fails. */
  private record Workers(ClientProcess.Client holder, ClientProcess.Client standby) {}

  @Override
  public void execute(ScenarioRun run) throws Exception {
    Report report = run.getReport();
    LocalCluster cluster = run.startCluster(run.createClusterOptions(3));
    ClientProcess killedProcess = run.startProcess();
    ClientProcess process = run.startProcess();
    Keys atoms = run.createKeys(Keys.ofAtoms(0, run.getSettings().selectSize(500, 5000)));
    int taskCount = atoms.count();
    List<OperationKind> kinds = List.of(OperationKind.SWAP, OperationKind.READ);
    run.getStableProcess()
        .startClient(
            new Activity.Load(run.getSettings().selectRate(100, 1000), kinds, List.of(atoms)));

    Workers killed = startWorkers(run, killedProcess, 0, atoms);
    int otherNode = selectOtherLeader(cluster, 0);
    long killTime = System.nanoTime();
    killedProcess.kill();
    cluster.kill(otherNode);
    run.awaitEmptyChannels();
    cluster.restart(otherNode);
    run.awaitHealthy();

    Workers frozen = startWorkers(run, process, 1, atoms);
    otherNode = selectOtherLeader(cluster, 1);
    long freezeTime = System.nanoTime();
    process.freeze();
    cluster.kill(otherNode);
    run.awaitEmptyChannels();
    process.resumeAfterFailure();
    frozen.holder().runAction(ClientCommand.Action.RELEASE);
    cluster.restart(otherNode);
    run.awaitHealthy();

    Workers paused = startWorkers(run, process, 2, atoms);
    process.freeze();
    Thread.sleep(PAUSE_MILLIS);
    process.resume();
    paused.holder().runAction(ClientCommand.Action.RELEASE);

    // The tasks are held for longer than the taker timeout, and across a failover of the channel.
    Workers slow = startWorkers(run, process, 3, atoms);
    cluster.restart(cluster.findLeader(Keys.getChannelName(3)));
    Thread.sleep(run.getSettings().selectDurationSeconds(6, 20) * 1000L);
    slow.holder().runAction(ClientCommand.Action.RELEASE);

    Operations operations = run.finishAndCheck().operations();
    checkTakeover(report, "killed", operations, killed, taskCount, killTime);
    checkTakeover(report, "frozen", operations, frozen, taskCount, freezeTime);
    Operations lateAcks = operations.selectClients(List.of(frozen.holder()));
    int refusedCount = lateAcks.getCount() - lateAcks.selectCommitted().getCount();
    report.checkCondition(
        refusedCount == taskCount, "the frozen worker was not refused every task");
    report.addFigure("%,d late acks refused", refusedCount);
    checkNoLoss(report, "paused", operations, paused, taskCount);
    checkNoLoss(report, "slow", operations, slow, taskCount);
  }

  private static Workers startWorkers(
      ScenarioRun run, ClientProcess process, int channel, Keys atoms) throws IOException {
    run.getStableProcess().runBatch(new Activity.PutAll(channel, atoms.count()));
    ClientProcess.Client holder =
        process.startClient(new Activity.Work(channel, atoms.count(), true, atoms));
    holder.runAction(ClientCommand.Action.AWAIT_HELD);
    run.getReport().logProgress("a worker holds %,d tasks of channel %d", atoms.count(), channel);
    Activity standby = new Activity.Work(channel, STANDBY_CONCURRENCY, false, atoms);
    return new Workers(holder, run.getStableProcess().startClient(standby));
  }

  /** Returns the node that leads the most shards, other than the leader of {@code channel}. */
  private static int selectOtherLeader(LocalCluster cluster, int channel) throws IOException {
    int channelLeader = cluster.findLeader(Keys.getChannelName(channel));
    return cluster.getStatus().shards().stream()
        .map(ClusterStatus.Shard::leader)
        .filter(leader -> leader != null && leader != channelLeader)
        .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
        .entrySet()
        .stream()
        .max(Map.Entry.comparingByValue())
        .orElseThrow()
        .getKey();
  }

  private static void checkTakeover(
      Report report,
      String fault,
      Operations operations,
      Workers workers,
      int taskCount,
      long faultTime) {
    Operations acks = operations.selectClients(List.of(workers.standby())).selectCommitted();
    long endTime =
        acks.list().stream().mapToLong(Operations.Operation::endTime).max().orElse(faultTime);
    double seconds = (endTime - faultTime) / 1e9;
    report.addFigure("%s: %,d tasks done in %.1f s", fault, acks.getCount(), seconds);
    report.checkCondition(
        acks.getCount() == taskCount, "the %s worker's tasks were not all done", fault);
    report.checkSpeed(
        seconds <= MAX_RECOVERY_SECONDS,
        "the %s worker's tasks took over %.0f s",
        fault,
        MAX_RECOVERY_SECONDS);
  }

  private static void checkNoLoss(
      Report report, String fault, Operations operations, Workers workers, int taskCount) {
    int keptCount =
        operations.selectClients(List.of(workers.holder())).selectCommitted().getCount();
    report.addFigure("%s: %,d tasks kept", fault, keptCount);
    report.checkCondition(keptCount == taskCount, "the %s worker lost tasks", fault);
  }
}
