package lockstep.benchmark;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lockstep.admin.client.ClusterStatus;
import lockstep.admin.client.ShardAdmin;
import lockstep.benchmark.FaultTimeline.Action;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.measurement.Threads;
import lockstep.benchmark.workload.Workload;
import lockstep.local.FileTrees;
import lockstep.local.LocalCluster;
import lockstep.shard.inspection.ShardQuery;
import lockstep.shard.inspection.ShardReport;

/** The faults of the servers that the benchmark started. */
final class ServerFaults implements AutoCloseable {
  private static final double HEALTH_POLL_INTERVAL_S = 0.25;

  private final FaultOptions options;
  private final LocalCluster cluster;
  private final Workload workload;
  private final FaultTimeline timeline;
  private final List<CpuThrottle> throttles = new ArrayList<>();
  private final Map<String, Number> figures = new LinkedHashMap<>();

  /** The procedures that have started and have not restored full redundancy yet. */
  private final List<String> unfinishedProcedures = new ArrayList<>();

  ServerFaults(
      FaultOptions options, LocalCluster cluster, Workload workload, FaultTimeline timeline) {
    this.options = options;
    this.cluster = cluster;
    this.workload = workload;
    this.timeline = timeline;
  }

  void scheduleFaults() {
    timeline.scheduleAt(options.serverKillTimes, this::killServer);
    timeline.scheduleAt(options.serverFreezeTimes, this::freezeServer);
    timeline.scheduleAt(options.serverSlowTimes, this::slowServer);
    timeline.scheduleAt(options.serverRebuildTimes, this::rebuildServer);
    timeline.scheduleAt(options.rollingRestartTimes, this::startRollingRestart);
    timeline.scheduleAt(options.totalRestartTimes, this::restartAllServers);
    timeline.scheduleAt(Stream.ofNullable(options.majorityLossTime).toList(), this::removeMajority);
  }

  /** A procedure that ran several times has its longest duration. */
  Map<String, Number> getFigures() {
    return figures;
  }

  private void killServer() throws IOException {
    int node = selectServer("killed");
    cluster.kill(node);
    scheduleRecovery("restarted server " + node, () -> cluster.restart(node));
  }

  private void freezeServer() throws IOException {
    int node = selectServer("froze");
    cluster.freeze(node);
    scheduleRecovery("resumed server " + node, () -> cluster.resume(node));
  }

  private void slowServer() throws IOException {
    int node = selectServer("slowed");
    CpuThrottle throttle = new CpuThrottle(cluster.getProcessId(node), options.slowShare);
    throttles.add(throttle);
    scheduleRecovery("stopped slowing server " + node, throttle::stop);
  }

  private void rebuildServer() throws IOException {
    int node = selectServer("killed and erased");
    cluster.kill(node);
    FileTrees.deleteRecursively(cluster.getDataDirectory(node));
    timeline.scheduleAfter(
        Objects.requireNonNullElse(options.recoverAfterS, 0.0),
        () -> {
          timeline.addEvent("started server " + node + " with an empty disk");
          Action finish = startProcedure("rebuild");
          cluster.restart(node);
          runWhenHealthy(finish);
        });
  }

  private void restartAllServers() throws Exception {
    timeline.addFaultEvent("killed and restarted all servers");
    Action finish = startProcedure("restart");
    Threads.runAll(cluster.getNodeCount(), cluster::kill);
    Threads.runAll(cluster.getNodeCount(), cluster::restart);
    runWhenHealthy(finish);
  }

  private void startRollingRestart() {
    Action finish = startProcedure("rolling restart");
    runWhenHealthy(() -> restartFrom(0, finish));
  }

  private void restartFrom(int node, Action finish) throws Exception {
    if (node == cluster.getNodeCount()) {
      finish.run();
      return;
    }
    timeline.addFaultEvent("terminated and restarted server " + node);
    cluster.terminate(node);
    cluster.restart(node);
    runWhenHealthy(() -> restartFrom(node + 1, finish));
  }

  /** Returns the action that records the end and the duration of the procedure {@code name}. */
  private Action startProcedure(String name) {
    long startMicros = timeline.getClock().readMicros();
    unfinishedProcedures.add(name);
    return () -> {
      long elapsedMicros = timeline.getClock().readMicros() - startMicros;
      figures.merge(
          name.replace(' ', '_') + "_s",
          RunClock.toSeconds(elapsedMicros - elapsedMicros % 1000),
          (first, second) -> Math.max(first.doubleValue(), second.doubleValue()));
      unfinishedProcedures.remove(name);
      timeline.addEvent("the " + name + " ended with full redundancy");
    };
  }

  private void runWhenHealthy(Action action) {
    timeline.scheduleAfter(
        HEALTH_POLL_INTERVAL_S,
        () -> {
          if (cluster.getStatus().isHealthy()) {
            action.run();
          } else {
            runWhenHealthy(action);
          }
        });
  }

  /** Returns the pool of each key that has moved. */
  private Map<String, Integer> readMovedKeys() throws IOException {
    ShardAdmin.Reports reports =
        new ShardAdmin(cluster.getAdmin())
            .inspectAllShards(new ShardQuery.ListObjects(new byte[0], 1));
    reports.requireComplete();
    Map<String, Integer> poolsByKey = new HashMap<>();
    for (int shard = 0; shard < reports.reports().size(); shard++) {
      for (ShardReport.MovedKey key :
          ((ShardReport.ObjectList) reports.reports().get(shard)).movedKeys()) {
        if (!key.isCopy()) {
          poolsByKey.put(key.name().toString(), shard);
        }
      }
    }
    return poolsByKey;
  }

  private static int findLargestPool(Map<String, Integer> poolsByKey) throws IOException {
    Collection<Integer> pools = poolsByKey.values();
    return pools.stream()
        .distinct()
        .max(Comparator.comparingInt(pool -> Collections.frequency(pools, pool)))
        .orElseThrow(() -> new IOException("--lose-pool found no moved key: raise --rate"));
  }

  private void removeMajority() throws IOException {
    ClusterStatus status = cluster.getStatus();
    Set<Integer> sparedShardIds =
        Stream.of(workload.getBusiestObjectName(), workload.getCounterName())
            .map(name -> status.locateObject(name).id())
            .collect(Collectors.toSet());
    Map<String, Integer> poolsByKey = readMovedKeys();
    Set<Integer> requiredShardIds =
        options.losesPool ? Set.of(findLargestPool(poolsByKey)) : Set.of();
    MajorityLoss loss =
        MajorityLoss.findSmallest(status.shards(), sparedShardIds, requiredShardIds)
            .orElseThrow(
                () ->
                    new IOException(
                        "every loss of a majority includes the channel's or the counter's shard:"
                            + " raise --nodes"));
    timeline.addFaultEvent(
        "killed servers %s, a majority of %d of %d shards"
            .formatted(loss.nodeIds(), loss.shardIds().size(), status.shards().size()));
    long startMicros = timeline.getClock().readMicros();
    for (int node : loss.nodeIds()) {
      cluster.kill(node);
    }
    figures.put("outage_shard_count", loss.shardIds().size());
    figures.put(
        "outage_moved_key_count",
        poolsByKey.values().stream().filter(loss.shardIds()::contains).count());
    double outageS = Objects.requireNonNull(options.recoverAfterS);
    workload.recordOutage(
        new Workload.Outage(
            startMicros,
            startMicros + RunClock.toMicros(outageS),
            name ->
                loss.shardIds()
                    .contains(poolsByKey.getOrDefault(name, status.locateObject(name).id()))));
    scheduleRecovery(
        "restarted servers " + loss.nodeIds(),
        () ->
            Threads.runAll(
                loss.nodeIds().size(), index -> cluster.restart(loss.nodeIds().get(index))));
  }

  /** Returns the target of a fault, and records the event that starts with {@code verb}. */
  private int selectServer(String verb) throws IOException {
    Integer nodeId = options.findTargetNodeId();
    if (nodeId != null) {
      timeline.addFaultEvent(verb + " server " + nodeId);
      return nodeId;
    }
    boolean isCounter = options.targetsCounter();
    int leader =
        cluster.findLeader(isCounter ? workload.getCounterName() : workload.getBusiestObjectName());
    timeline.addFaultEvent(
        "%s server %d, leader of the %s"
            .formatted(verb, leader, isCounter ? "counter" : "busiest object"));
    return leader;
  }

  private void scheduleRecovery(String description, Action recovery) {
    if (options.recoverAfterS != null) {
      timeline.scheduleAfter(
          options.recoverAfterS,
          () -> {
            timeline.addEvent(description);
            recovery.run();
          });
    }
  }

  /** Ends the faults that would outlast the measured interval and slow the audit. */
  @Override
  public void close() {
    throttles.forEach(CpuThrottle::stop);
    unfinishedProcedures.forEach(name -> timeline.addEvent("the " + name + " is UNFINISHED"));
  }
}
