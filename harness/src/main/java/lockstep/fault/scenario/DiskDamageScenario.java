package lockstep.fault.scenario;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import lockstep.admin.client.ClusterStatus;
import lockstep.admin.client.Polling;
import lockstep.benchmark.measurement.Threads;
import lockstep.fault.client.Activity;
import lockstep.fault.client.ClientCommand;
import lockstep.fault.client.Keys;
import lockstep.fault.client.OperationKind;
import lockstep.fault.relay.Relay;
import lockstep.fault.run.ClientProcess;
import lockstep.fault.run.Operations;
import lockstep.fault.run.ScenarioRun;
import lockstep.local.LocalCluster;

/**
 * Two of three servers acknowledge writes while the third is down. One of the two returns with
 * damaged or old files, and could form a majority with the third. Those two must answer nothing,
 * and the cluster must heal by itself when the other holder of the writes is back.
 */
public final class DiskDamageScenario implements Scenario {
  private static final int SERVER_COUNT = 3;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);
  private static final List<OperationKind> KINDS =
      List.of(OperationKind.READ, OperationKind.SWAP, OperationKind.TRANSACTION);

  private enum Damage {
    OLD_COPY,
    EMPTY_DIRECTORY,
    FLIPPED_BIT,
    TRUNCATED_FILE,
    /** With a reboot. The other holder stays up, but is cut off from the third server. */
    ROLLBACK_IN_PLACE,
    /** Without a reboot. The two sound servers reach each other by a tunnel, and so may answer. */
    ROLLBACK_WITH_TUNNEL;

    boolean isRollback() {
      return this == ROLLBACK_IN_PLACE || this == ROLLBACK_WITH_TUNNEL;
    }
  }

  /**
   * The interval in which no shard had a majority of sound replicas that could reach each other
   * directly.
   */
  private record Outage(Damage damage, long startTime, long endTime, double healSeconds) {}

  @Override
  public void execute(ScenarioRun run) throws Exception {
    Relay relay = run.addResource(new Relay());
    LocalCluster cluster = run.startCluster(SERVER_COUNT, relay);
    Keys atoms = run.createKeys(Keys.ofAtoms(0, run.getSettings().selectSize(500, 10_000)));
    Activity load =
        new Activity.Load(run.getSettings().selectRate(100, 1000), KINDS, List.of(atoms, atoms));
    run.getStableProcess().startClient(load, Duration.ofMinutes(2));
    List<Outage> outages = new ArrayList<>();
    for (Damage damage : Damage.values()) {
      outages.add(runOutage(run, cluster, relay, damage, load));
    }

    Operations operations = run.finishAndCheck().operations();
    for (Outage outage : outages) {
      Operations sent = operations.selectStarted(outage.startTime(), outage.endTime());
      int answeredCount = sent.selectCommittedBefore(outage.endTime()).getCount();
      String name = outage.damage().name().toLowerCase(Locale.ROOT).replace('_', ' ');
      run.getReport()
          .checkCondition(
              sent.getCount() > 0
                  && (answeredCount == 0 || outage.damage() == Damage.ROLLBACK_WITH_TUNNEL),
              "%s: the servers answered",
              name);
      run.getReport()
          .addFigure(
              "%s: %d of %,d answered, healed in %.1f s",
              name, answeredCount, sent.getCount(), outage.healSeconds());
    }
  }

  private static Outage runOutage(
      ScenarioRun run, LocalCluster cluster, Relay relay, Damage damage, Activity load)
      throws IOException, InterruptedException, ExecutionException {
    int damaged = damage.ordinal() % SERVER_COUNT;
    int holder = (damaged + 1) % SERVER_COUNT;
    int lagging = (damaged + 2) % SERVER_COUNT;
    long phaseMillis = run.getSettings().selectDurationSeconds(3, 6) * 1000L;
    DataDirectory directory = new DataDirectory(cluster.getDataDirectory(damaged));
    if (damage == Damage.ROLLBACK_WITH_TUNNEL) {
      relay.exemptTunnelsFromCuts();
    } else {
      relay.extendCutsToTunnels();
    }
    DataDirectory.Backup backup = null;
    if (damage == Damage.OLD_COPY || damage.isRollback()) {
      cluster.kill(damaged);
      backup = directory.createBackup();
      cluster.restart(damaged);
    }
    long incarnation = getIncarnation(run.awaitHealthy(), damaged);
    cluster.kill(lagging);
    run.awaitStatus("leaders without node " + lagging, ClusterStatus::hasAllLeaders);
    Thread.sleep(phaseMillis / 2);
    if (damage == Damage.FLIPPED_BIT || damage == Damage.TRUNCATED_FILE) {
      Polling.waitUntil(
          "a WAL to damage",
          Duration.ofMinutes(2),
          () -> directory.hasEnoughWalPages() ? null : "it has too few pages");
    }

    cluster.kill(damaged);
    long startTime = System.nanoTime();
    if (damage.isRollback()) {
      relay.separateEndpoints(holder, lagging);
    } else {
      cluster.kill(holder);
    }
    switch (damage) {
      case OLD_COPY -> directory.restoreCopies(Objects.requireNonNull(backup));
      case EMPTY_DIRECTORY -> directory.deleteFiles();
      case FLIPPED_BIT -> directory.flipWalBit(run.getSettings().seed());
      case TRUNCATED_FILE -> directory.truncateWal();
      case ROLLBACK_IN_PLACE, ROLLBACK_WITH_TUNNEL ->
          directory.rollBackInPlace(Objects.requireNonNull(backup));
    }
    if (damage == Damage.ROLLBACK_IN_PLACE) {
      cluster.deleteMarker(damaged);
    }
    Threads.runAll(2, index -> cluster.restart(index == 0 ? damaged : lagging));
    // A new client has seen no index that would make a stale leader refuse it.
    ClientProcess.Client probe = run.getStableProcess().startClient(load, PROBE_TIMEOUT);
    Thread.sleep(phaseMillis);
    probe.runAction(ClientCommand.Action.STOP);

    long endTime = System.nanoTime();
    if (damage.isRollback()) {
      relay.endCut();
    } else {
      cluster.restart(holder);
    }
    ClusterStatus healed = run.awaitHealthy();
    run.getReport().logProgress("healed after %s on node %d", damage, damaged);
    run.getReport()
        .checkCondition(
            getIncarnation(healed, damaged) != incarnation, "%s was not detected", damage);
    return new Outage(damage, startTime, endTime, (System.nanoTime() - endTime) / 1e9);
  }

  private static long getIncarnation(ClusterStatus status, int nodeId) {
    return Objects.requireNonNull(status.nodeStatuses().get(nodeId)).incarnation();
  }
}
