package lockstep.simulation;

import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.Set;
import java.util.function.Consumer;
import lockstep.checker.HistoryEvent;
import lockstep.shard.ShardStatistics;
import lockstep.simulation.cluster.ClusterProfile;
import lockstep.simulation.cluster.ReachedLimit;
import lockstep.simulation.cluster.ScaledLimits;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.cluster.StatusRound;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.SimulationFailure;
import lockstep.simulation.eviction.EvictionScenario;
import lockstep.simulation.fault.FaultInjector;
import lockstep.simulation.shortage.HeapScenario;
import lockstep.simulation.workload.CapturedBackup;
import lockstep.simulation.workload.RestoreCheck;
import lockstep.simulation.workload.SimulatedWorkload;
import lockstep.wire.FormatVersion;
import org.jspecify.annotations.Nullable;

/** Runs production servers and clients under faults, on one thread, as a function of one seed. */
public final class Simulation {
  /** The seeds from this one on have {@link ScaledLimits}. */
  static final int FIRST_SMALL_LIMITS_SEED = 1_000_000_000;

  /** Virtual time that each step after the end of the faults may take, with default timeouts. */
  private static final long PROGRESS_TIMEOUT = 30 * SECOND;

  /** The probability that a restore draws its shard count anew. */
  private static final double RESHARDING_PROBABILITY = 0.6;

  /** The probability that a restored cluster runs a whole workload under faults too. */
  private static final double RESTORED_WORKLOAD_PROBABILITY = 0.3;

  /** The probability that a further cluster runs an {@link EvictionScenario}. */
  private static final double EVICTION_PROBABILITY = 0.1;

  /** The same for a {@link HeapScenario}, in the seeds with small limits. */
  private static final double HEAP_PROBABILITY = 0.4;

  /**
   * What a passing seed did.
   *
   * @param fingerprint a hash of the whole execution, equal for equal seeds
   */
  public record Summary(
      long fingerprint,
      long virtualNanos,
      long eventCount,
      long committedOperationCount,
      Set<ReachedLimit> reachedLimits) {}

  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final SimulatedCluster cluster;
  private final long progressTimeout;

  /** The number of workloads that have left objects in the cluster. */
  private int generation;

  private long committedOperationCount;

  private Simulation(Scheduler scheduler, ClusterProfile profile, int generation) {
    this.scheduler = scheduler;
    this.generation = generation;
    scheduler.trace(profile);
    network =
        new SimulatedNetwork(scheduler, profile.maxNetworkLatency(), profile.socketBufferBytes());
    progressTimeout = profile.extendTimeout(PROGRESS_TIMEOUT);
    cluster = new SimulatedCluster(scheduler, network, profile, progressTimeout);
    cluster.getRandomMoves().start();
  }

  /**
   * Runs {@code seed}, and passes trace lines to {@code traceOutput} if that is not null.
   *
   * @throws SimulationFailure if a task threw or the system made no progress
   * @throws lockstep.checker.ViolationException if a guarantee was violated
   */
  public static Summary runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    Scheduler scheduler = new Scheduler(seed, traceOutput);
    Simulation simulation = new Simulation(scheduler, ClusterProfile.drawProfile(scheduler), 0);
    if (seed >= FIRST_SMALL_LIMITS_SEED) {
      simulation.cluster.scaleLimits(ScaledLimits.drawLimits(scheduler));
    }
    simulation.cluster.createCluster();
    CapturedBackup backup = simulation.runWorkloads().findLastBackup();
    if (backup != null) {
      Scheduler next = new Scheduler(scheduler.getRandom().nextLong(), traceOutput);
      Simulation restored =
          new Simulation(
              next,
              next.drawBoolean(RESHARDING_PROBABILITY)
                  ? ClusterProfile.drawProfile(next)
                  : ClusterProfile.drawProfile(next, backup.getShardCount()),
              simulation.generation);
      restored.restoreCluster(backup);
      if (next.drawBoolean(RESTORED_WORKLOAD_PROBABILITY)) {
        restored.runWorkloads();
      }
      scheduler.addToFingerprint(next.getFingerprint());
    }
    if (scheduler.drawBoolean(EVICTION_PROBABILITY)) {
      Scheduler next = new Scheduler(scheduler.getRandom().nextLong(), traceOutput);
      Simulation evicting = new Simulation(next, ClusterProfile.drawProfile(next), 0);
      EvictionScenario.runScenario(next, evicting.network, evicting.cluster);
      scheduler.addToFingerprint(next.getFingerprint());
    }
    if (seed >= FIRST_SMALL_LIMITS_SEED && scheduler.drawBoolean(HEAP_PROBABILITY)) {
      Scheduler next = new Scheduler(scheduler.getRandom().nextLong(), traceOutput);
      Simulation filling = new Simulation(next, ClusterProfile.drawProfile(next), 0);
      HeapScenario.runScenario(next, filling.network, filling.cluster);
      scheduler.addToFingerprint(next.getFingerprint());
      simulation.cluster.getReachedLimits().addAll(filling.cluster.getReachedLimits());
    }
    return new Summary(
        scheduler.getFingerprint(),
        scheduler.getTime(),
        scheduler.getEventCount(),
        simulation.committedOperationCount,
        simulation.cluster.getReachedLimits());
  }

  /** Runs workloads until one has lost no write, and returns that one. */
  private SimulatedWorkload runWorkloads() {
    for (boolean isFirst = true; ; isFirst = false) {
      SimulatedWorkload workload = createWorkload();
      try {
        workload.startClients();
        new FaultInjector(scheduler, network, cluster, workload).runWithFaults();
        checkProgress(workload);
      } catch (SimulationFailure failure) {
        // A violation in the history so far says more than the failure that it led to.
        workload.checkHistory();
        throw failure;
      }
      workload.checkHistory();
      workload.checkSnapshotLosses(cluster.getLeaderActivity().getTerms());
      committedOperationCount +=
          workload.getHistory().stream().filter(HistoryEvent.Committed.class::isInstance).count();
      StatusRound status = checkNothingLeaked(workload);
      // The logs of shards that have lost entries disagree about the transactions in them.
      if (isFirst && !workload.allowsLostWrites()) {
        cluster.compareReplicas(status);
      } else {
        cluster.checkShards(status);
      }
      cluster.waitForStatus("the disks are trimmed", cluster::areDisksTrimmed);
      if (!workload.allowsLostWrites()) {
        return workload;
      }
    }
  }

  private SimulatedWorkload createWorkload() {
    SimulatedWorkload workload =
        new SimulatedWorkload(
            scheduler, network, cluster.getAddresses(), progressTimeout, generation++);
    ScaledLimits limits = cluster.findScaledLimits();
    if (limits != null) {
      workload.scaleLimits(
          limits.maxValueBytes(),
          limits.queues().maxRemoteBytes(),
          limits.windows(),
          cluster.getProfile().shardCount());
    }
    return workload;
  }

  /** Restores {@code backup} under faults, and checks its keys and channels. */
  private void restoreCluster(CapturedBackup backup) {
    cluster.installRelease(FormatVersion.SUPPORTED.newest());
    cluster.startServers();
    RestoreCheck check =
        new RestoreCheck(scheduler, network, cluster.getAddresses(), backup, generation++);
    backup.useFile(
        new FaultInjector(scheduler, network, cluster, createWorkload())::restoreWithFaults);
    check.checkKeys(progressTimeout);
    check.drainChannels();
    waitUntilIdle();
    check.checkChannels(progressTimeout);
  }

  private void waitUntilIdle() {
    // The nodes answer at different times, so one round can miss work that moves between shards.
    for (int round = 0; round < 2; round++) {
      cluster.waitForStatus(
          "the cluster is healthy, with no transaction, outbox message, value or delivery left",
          status ->
              status.isHealthy() && status.sumStatistic(Simulation::countUnfinishedWork) == 0);
    }
  }

  private void checkProgress(SimulatedWorkload workload) {
    workload.finishOperations();
    workload.waitForExpiry();
    waitUntilIdle();
    workload.recordFinalState();
  }

  private static long countUnfinishedWork(ShardStatistics statistics) {
    return statistics.pendingTransactionCount()
        + statistics.outboxMessageCount()
        + statistics.bufferedValueCount()
        + statistics.parkedWriteCount()
        + statistics.heldDeliveryCount();
  }

  /** Closes the clients, and returns a status in which all replicas are idle and current. */
  private StatusRound checkNothingLeaked(SimulatedWorkload workload) {
    cluster.waitForStatus(
        "idle clients have released their results",
        status ->
            status.isHealthy() && status.sumStatistic(ShardStatistics::retainedResultCount) == 0);
    workload.closeClients();
    return cluster.waitForStatus(
        "all sessions and snapshots have ended, idle keys are home, and all replicas are current",
        status ->
            status.isHealthy()
                && status.areReplicasCurrent()
                && status.sumStatistic(ShardStatistics::sessionCount) == 0
                && status.sumStatistic(ShardStatistics::cutCount) == 0
                && status.sumStatistic(ShardStatistics::adoptedKeyCount) == 0
                && status.sumStatistic(Simulation::countUnfinishedWork) == 0
                && cluster.areReplicasStillCurrent(status));
  }
}
