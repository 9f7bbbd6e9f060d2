package lockstep.simulation;

import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.function.Consumer;
import lockstep.checker.HistoryChecker;
import lockstep.checker.HistoryEvent;
import lockstep.shard.ShardStatistics;
import lockstep.simulation.cluster.ClusterProfile;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.cluster.StatusRound;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.SimulationFailure;
import lockstep.simulation.fault.FaultInjector;
import lockstep.simulation.workload.RestoreCheck;
import lockstep.simulation.workload.SimulatedWorkload;
import org.jspecify.annotations.Nullable;

/** Runs production servers and clients under faults, on one thread, as a function of one seed. */
public final class Simulation {
  /** Virtual time that each step after the end of the faults may take, with default timeouts. */
  private static final long PROGRESS_TIMEOUT = 30 * SECOND;

  /**
   * What a passing seed did.
   *
   * @param fingerprint a hash of the whole execution, equal for equal seeds
   */
  public record Summary(
      long fingerprint, long virtualNanos, long eventCount, long committedOperationCount) {}

  private final @Nullable Consumer<String> traceOutput;
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final SimulatedCluster cluster;
  private final SimulatedWorkload workload;

  private Simulation(long seed, @Nullable Consumer<String> traceOutput) {
    this.traceOutput = traceOutput;
    scheduler = new Scheduler(seed, traceOutput);
    ClusterProfile profile = ClusterProfile.drawProfile(scheduler);
    scheduler.trace(profile);
    network = createNetwork(scheduler, profile);
    long progressTimeout = profile.extendTimeout(PROGRESS_TIMEOUT);
    cluster = new SimulatedCluster(scheduler, network, profile, progressTimeout);
    workload = new SimulatedWorkload(scheduler, network, cluster.getAddresses(), progressTimeout);
  }

  /**
   * Runs {@code seed}, and passes trace lines to {@code traceOutput} if that is not null.
   *
   * @throws SimulationFailure if a task threw or the system made no progress
   * @throws lockstep.checker.ViolationException if a guarantee was violated
   */
  public static Summary runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    return new Simulation(seed, traceOutput).runPhases();
  }

  private Summary runPhases() {
    try {
      cluster.createCluster();
      workload.startClients();
      new FaultInjector(scheduler, network, cluster, workload).runWithFaults();
      checkProgress();
    } catch (SimulationFailure failure) {
      // A violation in the history so far says more than the failure that it led to.
      HistoryChecker.checkHistory(workload.getHistory(), workload::allowsWatchSkip);
      throw failure;
    }
    HistoryChecker.checkHistory(workload.getHistory(), workload::allowsWatchSkip);
    checkNothingLeaked();
    checkRestore();
    return new Summary(
        scheduler.getFingerprint(),
        scheduler.getTime(),
        scheduler.getEventCount(),
        workload.getHistory().stream().filter(HistoryEvent.Committed.class::isInstance).count());
  }

  /** Restores the last backup, if any, to new servers in a simulation of their own. */
  private void checkRestore() {
    RestoreCheck.Backup backup = workload.findLastBackup();
    if (backup == null) {
      return;
    }
    ClusterProfile profile = cluster.getProfile();
    long timeout = profile.extendTimeout(PROGRESS_TIMEOUT);
    Scheduler restoreScheduler = new Scheduler(scheduler.getRandom().nextLong(), traceOutput);
    SimulatedNetwork restoreNetwork = createNetwork(restoreScheduler, profile);
    SimulatedCluster restored =
        new SimulatedCluster(restoreScheduler, restoreNetwork, profile, timeout);
    RestoreCheck check =
        new RestoreCheck(restoreScheduler, restoreNetwork, restored.getAddresses(), backup);
    restored.restoreCluster(backup.states);
    check.checkKeys(timeout);
    restored.waitForStatus(
        "the restored cluster is healthy, with no transaction left",
        status ->
            status.isHealthy()
                && status.sumStatistic(ShardStatistics::pendingTransactionCount) == 0);
  }

  private static SimulatedNetwork createNetwork(Scheduler scheduler, ClusterProfile profile) {
    return new SimulatedNetwork(
        scheduler, profile.maxNetworkLatency(), profile.socketBufferBytes());
  }

  private void checkProgress() {
    workload.finishOperations();
    workload.waitForExpiry();
    // The nodes answer at different times, so one round can miss work that moves between shards.
    for (int round = 0; round < 2; round++) {
      cluster.waitForStatus(
          "the cluster is healthy, with no transaction, outbox message, value or delivery left",
          status ->
              status.isHealthy() && status.sumStatistic(Simulation::countUnfinishedWork) == 0);
    }
    workload.recordFinalState();
  }

  private static long countUnfinishedWork(ShardStatistics statistics) {
    return statistics.pendingTransactionCount()
        + statistics.outboxMessageCount()
        + statistics.bufferedValueCount()
        + statistics.parkedWriteCount()
        + statistics.heldDeliveryCount();
  }

  private void checkNothingLeaked() {
    cluster.waitForStatus(
        "idle clients have released their results",
        status ->
            status.isHealthy() && status.sumStatistic(ShardStatistics::retainedResultCount) == 0);
    workload.closeClients();
    StatusRound finalStatus =
        cluster.waitForStatus(
            "all sessions have ended and all replicas are current",
            status ->
                status.isHealthy()
                    && status.areReplicasCurrent()
                    && status.sumStatistic(ShardStatistics::sessionCount) == 0
                    && status.sumStatistic(Simulation::countUnfinishedWork) == 0);
    cluster.compareReplicas(finalStatus);
    cluster.waitForStatus("the disks are trimmed", cluster::areDisksTrimmed);
  }
}
