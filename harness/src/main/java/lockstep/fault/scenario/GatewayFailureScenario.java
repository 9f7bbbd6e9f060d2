package lockstep.fault.scenario;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import lockstep.fault.client.Activity;
import lockstep.fault.client.ClientCommand;
import lockstep.fault.client.Keys;
import lockstep.fault.client.OperationKind;
import lockstep.fault.relay.Relay;
import lockstep.fault.run.ClientProcess;
import lockstep.fault.run.Operations;
import lockstep.fault.run.Report;
import lockstep.fault.run.ScenarioRun;
import lockstep.local.LocalCluster;

/**
 * Workers hold their tasks while a server is killed, frozen, and cut off from the clients, from all
 * its peers and from one peer, each for longer than the taker timeout. That server is the gateway
 * of a writer, and so of about a third of the workers. No worker may lose a task, and every write
 * must succeed. While one link is cut, transactions across it must commit through the third server.
 */
public final class GatewayFailureScenario implements Scenario {
  private static final int SERVER_COUNT = 3;
  private static final int CHANNEL_COUNT = 6;

  @Override
  public void execute(ScenarioRun run) throws Exception {
    Report report = run.getReport();
    Relay relay = run.addResource(new Relay());
    LocalCluster cluster = run.startCluster(SERVER_COUNT, relay);
    Keys atoms = run.createKeys(Keys.ofAtoms(0, run.getSettings().selectSize(50, 1000)));
    List<ClientProcess.Client> crossLinkClients = new ArrayList<>();
    List<FaultPhase> phases =
        List.of(
            new FaultPhase("killed", cluster::kill, cluster::restart),
            new FaultPhase("frozen", cluster::freeze, cluster::resume),
            new FaultPhase(
                "cut off from clients",
                nodeId -> relay.separateEndpoints(nodeId, Relay.CLIENTS),
                nodeId -> relay.endCut()),
            new FaultPhase("cut off from peers", relay::isolateFromPeers, nodeId -> relay.endCut()),
            new FaultPhase(
                "cut off from one peer",
                nodeId -> relay.separateEndpoints(nodeId, (nodeId + 1) % SERVER_COUNT),
                nodeId -> {
                  crossLinkClients.add(runTransactions(run, atoms));
                  relay.endCut();
                }));
    ClientProcess process = run.getStableProcess();
    List<ClientProcess.Client> holders = new ArrayList<>();
    for (int channel = 0; channel < CHANNEL_COUNT; channel++) {
      holders.add(startHolder(process, channel, atoms));
    }
    int rate = run.getSettings().selectRate(200, 5000);
    ClientProcess.Client writer =
        process.startClient(new Activity.Load(rate, List.of(OperationKind.SWAP), List.of(atoms)));

    long phaseMillis = run.getSettings().selectDurationSeconds(33, 100) * 1000L / phases.size();
    List<Long> phaseTimes = new ArrayList<>(List.of(System.nanoTime()));
    for (FaultPhase phase : phases) {
      int gateway = relay.findBusiestGateway(Duration.ofMillis(300));
      report.logProgress("gateway %d is %s", gateway, phase.name());
      phase.begin().apply(gateway);
      Thread.sleep(phaseMillis);
      phase.end().apply(gateway);
      run.awaitHealthy();
      phaseTimes.add(System.nanoTime());
    }
    for (ClientProcess.Client holder : holders) {
      holder.runAction(ClientCommand.Action.RELEASE);
    }

    Operations operations = run.finishAndCheck().operations();
    int keptCount = operations.selectClients(holders).selectCommitted().getCount();
    report.addFigure("%,d tasks kept", keptCount);
    report.checkCondition(keptCount == CHANNEL_COUNT * atoms.count(), "a worker lost tasks");
    Operations transactions = operations.selectClients(crossLinkClients);
    report.addFigure("%,d transactions beside a cut link", transactions.getCount());
    report.checkCondition(
        transactions.getCount() > 0
            && transactions.selectCommitted().getCount() == transactions.getCount(),
        "a transaction failed beside a cut link");

    Operations swaps = operations.selectClients(List.of(writer));
    report.checkCondition(
        swaps.selectCommitted().getCount() == swaps.getCount(), "a swap got no result");
    for (int index = 0; index < phases.size(); index++) {
      Operations inPhase = swaps.selectStarted(phaseTimes.get(index), phaseTimes.get(index + 1));
      report.addFigure(
          "%s: max %.0f ms", phases.get(index).name(), inPhase.computeLatencyMillis(1));
    }
  }

  /** Runs transactions on random pairs of {@code atoms}, and waits until all have results. */
  private static ClientProcess.Client runTransactions(ScenarioRun run, Keys atoms)
      throws IOException, InterruptedException {
    ClientProcess.Client client =
        run.getStableProcess()
            .startClient(
                new Activity.Load(200, List.of(OperationKind.TRANSACTION), List.of(atoms, atoms)));
    Thread.sleep(1000);
    client.runAction(ClientCommand.Action.STOP);
    int timeoutCount = client.runAction(ClientCommand.Action.FINISH);
    run.getReport().checkCondition(timeoutCount == 0, "a transaction timed out beside a cut link");
    return client;
  }

  private static ClientProcess.Client startHolder(ClientProcess process, int channel, Keys atoms)
      throws IOException {
    process.runBatch(new Activity.PutAll(channel, atoms.count()));
    ClientProcess.Client holder =
        process.startClient(new Activity.Work(channel, atoms.count(), true, atoms));
    holder.runAction(ClientCommand.Action.AWAIT_HELD);
    return holder;
  }
}
