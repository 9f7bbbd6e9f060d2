package lockstep.fault.scenario;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import lockstep.fault.client.Activity;
import lockstep.fault.client.ClientCommand;
import lockstep.fault.client.Keys;
import lockstep.fault.client.OperationKind;
import lockstep.fault.relay.Relay;
import lockstep.fault.run.ClientProcess;
import lockstep.fault.run.ScenarioRun;
import lockstep.fault.run.ScenarioSettings;
import lockstep.local.LocalCluster;

/**
 * The mixed workload under a seeded sequence of faults, two at a time in half of the rounds.
 *
 * <p>The faults are kills, SIGTERM, freezes, empty disks, one-way and partial cuts, and client
 * faults. The seed selects them, but their timing does not replay exactly.
 */
public final class RandomFaultsScenario implements Scenario {
  private static final int MAX_FAULT_MILLIS = 4000;
  private static final long PAUSE_MILLIS = 1000;

  /** Longer than the taker timeout. */
  private static final long WORKER_FREEZE_MILLIS = 6500;

  private enum Fault {
    KILL,
    TERMINATE,
    FREEZE,
    EMPTY_DISK,
    ISOLATE,
    ISOLATE_FROM_PEERS,
    CUT_INBOUND,
    CUT_OUTBOUND,
    CUT_ONE_PEER,
    RESET_PEER_CONNECTIONS,
    KILL_CLIENTS,
    FREEZE_CLIENTS,
    PAUSE_CLIENTS
  }

  private final boolean injectsEachFault;

  /**
   * With {@code injectsEachFault}, the run has one round for each kind of fault, and no duration.
   */
  public RandomFaultsScenario(boolean injectsEachFault) {
    this.injectsEachFault = injectsEachFault;
  }

  @Override
  public void execute(ScenarioRun run) throws Exception {
    ScenarioSettings settings = run.getSettings();
    run.getReport().addFigure("seed %d", settings.seed());
    Relay relay = run.addResource(new Relay());
    LocalCluster cluster = run.startClusterWithShortSessions(settings.selectSize(3, 5), relay);
    Injector injector = new Injector(run, cluster, relay);
    List<Keys> movingKeys = new ArrayList<>(MixedWorkload.WATCHED_KEYS);
    movingKeys.add(startLifecycleClients(run));
    KeyMoves moves = run.addResource(new KeyMoves(cluster.getAdmin(), movingKeys, settings.seed()));
    long endTime =
        System.nanoTime() + TimeUnit.SECONDS.toNanos(settings.selectDurationSeconds(20, 240));
    int roundCount = 0;
    Fault[] faults = Fault.values();
    for (;
        injectsEachFault ? roundCount < faults.length : System.nanoTime() < endTime;
        roundCount++) {
      injector.runRound(
          faults[injectsEachFault ? roundCount : injector.random.nextInt(faults.length)]);
    }
    moves.close();
    run.getReport()
        .addFigure("%d rounds of faults, %,d moves of keys", roundCount, moves.getMoveCount());
    run.getReport().checkCondition(moves.getMoveCount() > 0, "no key has moved");
    run.runAction(Activity.RunWorkQueue.class, ClientCommand.Action.STOP);
    run.getReport()
        .addFigure(
            "%,d work queue tasks audited",
            injector.queueClient.runAction(ClientCommand.Action.AUDIT));
    run.runAction(Activity.RunWorkQueue.class, ClientCommand.Action.FINISH);
    MixedWorkload.finishAndCheck(run);
  }

  /** Adds TTLs, and the scans and validator replacements of refs that transactions write. */
  private static Keys startLifecycleClients(ScenarioRun run) throws IOException {
    Keys keys = run.createKeys(Keys.ofRefs(100_000, 40));
    String firstName = Keys.getObjectName(keys.firstKey());
    String prefix = firstName.substring(0, firstName.length() - 2);
    run.getStableProcess().startClient(new Activity.Lifecycle(keys, prefix));
    run.getStableProcess()
        .startClient(
            new Activity.Load(20, List.of(OperationKind.TRANSACTION), List.of(keys, keys)));
    return keys;
  }

  private static final class Injector {
    private final ScenarioRun run;
    private final LocalCluster cluster;
    private final Relay relay;
    private final Random random;
    private final MixedWorkload workload;
    private final ClientProcess.Client queueClient;
    private ClientProcess clients;

    Injector(ScenarioRun run, LocalCluster cluster, Relay relay) throws IOException {
      this.run = run;
      this.cluster = cluster;
      this.relay = relay;
      random = new Random(run.getSettings().seed());
      clients = run.startProcess(false);
      workload = new MixedWorkload(run, run.getSettings().selectRate(200, 2000));
      workload.startClients(clients).startClient(new Activity.RunWorkQueue());
      queueClient = run.getStableProcess().startClient(new Activity.RunWorkQueue());
    }

    /** Starts and ends with a healthy cluster, so that no shard loses two disks. */
    void runRound(Fault fault) throws IOException, InterruptedException {
      int nodeCount = cluster.getNodeCount();
      int node = random.nextInt(nodeCount);
      int otherNode = (node + 1 + random.nextInt(nodeCount - 1)) % nodeCount;
      boolean killsOtherNode = random.nextBoolean();
      int durationMillis = random.nextInt(MAX_FAULT_MILLIS);
      run.getReport()
          .logProgress(
              "%s, node %d, %d ms%s",
              fault, node, durationMillis, killsOtherNode ? "; KILL, node " + otherNode : "");
      if (killsOtherNode) {
        cluster.kill(otherNode);
      }
      injectFault(fault, node, otherNode, durationMillis);
      if (killsOtherNode) {
        cluster.restart(otherNode);
      }
      run.awaitHealthy();
      Thread.sleep(random.nextInt(1000));
    }

    private void injectFault(Fault fault, int node, int otherNode, int durationMillis)
        throws IOException, InterruptedException {
      switch (fault) {
        case KILL, EMPTY_DISK -> cluster.kill(node);
        case TERMINATE -> cluster.terminate(node);
        case FREEZE -> cluster.freeze(node);
        case ISOLATE -> relay.isolateNode(node);
        case ISOLATE_FROM_PEERS -> relay.isolateFromPeers(node);
        case CUT_INBOUND -> relay.setCut((source, destination) -> destination == node);
        case CUT_OUTBOUND -> relay.setCut((source, destination) -> source == node);
        case CUT_ONE_PEER -> relay.separateEndpoints(node, otherNode);
        case RESET_PEER_CONNECTIONS ->
            relay.resetConnections(
                (source, destination) -> source == node && destination != Relay.CLIENTS);
        case KILL_CLIENTS -> {
          clients.kill();
          clients = workload.startClients(run.startProcess(false));
          clients.startClient(new Activity.RunWorkQueue());
        }
        case FREEZE_CLIENTS -> {
          clients.freeze();
          Thread.sleep(WORKER_FREEZE_MILLIS);
          clients.resumeAfterFailure();
        }
        case PAUSE_CLIENTS -> {
          clients.freeze();
          Thread.sleep(PAUSE_MILLIS);
          clients.resume();
        }
      }
      Thread.sleep(durationMillis);
      if (fault == Fault.CUT_ONE_PEER) {
        // A tunnel is identified when it opens, so the ones that exist must open again.
        relay.extendCutsToTunnels();
        relay.resetConnections(
            (source, destination) -> source == node && destination != Relay.CLIENTS);
        Thread.sleep(durationMillis);
        relay.exemptTunnelsFromCuts();
      }
      relay.endCut();
      if (fault == Fault.FREEZE) {
        cluster.resume(node);
      } else if (fault == Fault.EMPTY_DISK) {
        new DataDirectory(cluster.getDataDirectory(node)).deleteFiles();
      }
      if (fault == Fault.KILL || fault == Fault.TERMINATE || fault == Fault.EMPTY_DISK) {
        cluster.restart(node);
      }
    }
  }
}
