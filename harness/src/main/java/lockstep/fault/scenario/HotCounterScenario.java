package lockstep.fault.scenario;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import lockstep.checker.HistoryEvent;
import lockstep.checker.HistoryEvent.Access;
import lockstep.checker.HistoryEvent.Committed;
import lockstep.fault.client.Activity;
import lockstep.fault.client.Keys;
import lockstep.fault.client.OperationKind;
import lockstep.fault.relay.Relay;
import lockstep.fault.run.ClientProcess;
import lockstep.fault.run.Operations;
import lockstep.fault.run.Report;
import lockstep.fault.run.ScenarioRun;
import lockstep.local.LocalCluster;

/**
 * One counter takes swaps and reads while its leader is killed, frozen and cut off in turn. Every
 * swap must succeed, and the results must be exactly 1 to n.
 *
 * <p>With {@code --full}, the rate must also hold.
 */
public final class HotCounterScenario implements Scenario {
  private static final int CLIENT_COUNT = 4;
  private static final int READ_RATE = 100;

  @Override
  public void execute(ScenarioRun run) throws Exception {
    Report report = run.getReport();
    Relay relay = run.addResource(new Relay());
    LocalCluster cluster = run.startCluster(3, relay);
    List<FaultPhase> phases =
        List.of(
            new FaultPhase("killed", cluster::kill, cluster::restart),
            new FaultPhase("frozen", cluster::freeze, cluster::resume),
            new FaultPhase("cut off", relay::isolateNode, nodeId -> relay.endCut()),
            new FaultPhase(
                "cut off from peers", relay::isolateFromPeers, nodeId -> relay.endCut()));
    int rate = run.getSettings().selectRate(500, 20_000);
    long stepMillis =
        run.getSettings().selectDurationSeconds(9, 72) * 1000L / (2 * phases.size() + 1);
    List<ClientProcess> processes = List.of(run.getStableProcess(), run.startProcess());
    List<Keys> counter = List.of(run.createKeys(Keys.ofAtoms(0, 1)));
    List<ClientProcess.Client> writers = new ArrayList<>();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      int clientRate = (rate + CLIENT_COUNT - 1) / CLIENT_COUNT;
      Activity swaps = new Activity.Load(clientRate, List.of(OperationKind.SWAP), counter);
      writers.add(processes.get(index % processes.size()).startClient(swaps));
    }
    processes
        .get(0)
        .startClient(new Activity.Load(READ_RATE, List.of(OperationKind.READ), counter));
    Thread.sleep(2 * stepMillis);

    List<Long> phaseTimes = new ArrayList<>(List.of(System.nanoTime()));
    for (FaultPhase phase : phases) {
      Thread.sleep(stepMillis / 2);
      int leader = cluster.findLeader(Keys.getObjectName(0));
      report.logProgress("leader %d is %s", leader, phase.name());
      phase.begin().apply(leader);
      Thread.sleep(stepMillis);
      phase.end().apply(leader);
      run.awaitHealthy();
      Thread.sleep(stepMillis / 2);
      phaseTimes.add(System.nanoTime());
    }

    ScenarioRun.CheckedHistory history = run.finishAndCheck();
    Operations swaps = history.operations().selectClients(writers);
    checkResults(report, history.events(), swaps.getCount());
    long endTime = phaseTimes.get(phases.size());
    Operations measured = swaps.selectStarted(phaseTimes.get(0), endTime);
    double measuredRate =
        measured.selectCommittedBefore(endTime).getCount() * 1e9 / (endTime - phaseTimes.get(0));
    report.addFigure("%,.0f swaps/s, %s", measuredRate, measured.formatLatencies());
    report.checkSpeed(measuredRate >= 0.99 * rate, "fewer than %,d swaps/s", rate);
    for (int index = 0; index < phases.size(); index++) {
      Operations inPhase = swaps.selectStarted(phaseTimes.get(index), phaseTimes.get(index + 1));
      report.addFigure(
          "%s: max %.0f ms", phases.get(index).name(), inPhase.computeLatencyMillis(1));
    }
  }

  private static void checkResults(Report report, List<HistoryEvent> events, int swapCount) {
    long[] results =
        events.stream()
            .filter(Committed.class::isInstance)
            .flatMap(event -> ((Committed) event).accesses().stream())
            .filter(Access::isWrite)
            .mapToLong(access -> access.version().number() + 1)
            .sorted()
            .toArray();
    report.checkCondition(
        Arrays.equals(results, LongStream.rangeClosed(1, swapCount).toArray()),
        "%,d swaps got %,d results, which are not exactly 1 to n",
        swapCount,
        results.length);
    report.addFigure("n = %,d", swapCount);
  }
}
