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

  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final SimulatedCluster cluster;
  private final SimulatedWorkload workload;

  private Simulation(long seed, @Nullable Consumer<String> traceOutput) {
    scheduler = new Scheduler(seed, traceOutput);
    ClusterProfile profile = ClusterProfile.drawProfile(scheduler);
    scheduler.trace(profile);
    network =
        new SimulatedNetwork(scheduler, profile.maxNetworkLatency(), profile.socketBufferBytes());
    long progressTimeout = profile.scaleDuration(PROGRESS_TIMEOUT);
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
    return new Summary(
        scheduler.getFingerprint(),
        scheduler.getTime(),
        scheduler.getEventCount(),
        workload.getHistory().stream().filter(HistoryEvent.Committed.class::isInstance).count());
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
