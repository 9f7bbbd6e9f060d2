package lockstep.node.admin;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import lockstep.admin.AdminReply;
import lockstep.admin.CopyRequest;
import lockstep.admin.LogTerms;
import lockstep.admin.RecoveryRequest;
import lockstep.admin.Survivor;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.Lineage;
import lockstep.node.core.ClusterNode;
import lockstep.node.core.NodeCore;
import lockstep.raft.Membership;
import lockstep.raft.RaftLog;
import lockstep.replica.ShardHost;
import lockstep.replica.ShardLoop;
import lockstep.replica.recovery.ForcedState;
import lockstep.replica.recovery.QuarantinedReplica;
import lockstep.shard.CopySummary;
import lockstep.shard.StateMachineFactory;
import lockstep.shard.link.Epochs;
import lockstep.storage.InactiveStorage;
import lockstep.storage.SegmentFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's part in a forced recovery: it lists its copies of shards, and continues from one. */
final class ForceTarget {
  private static final Logger LOGGER = LoggerFactory.getLogger(ForceTarget.class);

  private final NodeCore node;
  private final ClusterNode cluster;
  private final List<InactiveStorage> quarantines = new ArrayList<>();
  private final Map<Survivor, QuarantinedReplica> quarantinedReplicas = new LinkedHashMap<>();

  ForceTarget(NodeCore node, ClusterNode cluster) {
    this.node = node;
    this.cluster = cluster;
  }

  CompletableFuture<AdminReply> findSurvivors() {
    List<Survivor> survivors = Collections.synchronizedList(new ArrayList<>());
    AtomicInteger highestEpoch = new AtomicInteger();
    List<CompletableFuture<?>> steps = new ArrayList<>();
    for (ShardHost host : cluster.getShards().getHosts()) {
      ShardLoop owner = cluster.getShards().getOwner(host.getShard());
      // The step of an interrupted command continues, and has no replica until it has ended.
      steps.add(
          CompletableFuture.completedFuture(host)
              .thenComposeAsync(ShardHost::getEpochStart, owner)
              .thenRunAsync(
                  () -> {
                    Optional.ofNullable(host.describeSurvivor()).ifPresent(survivors::add);
                    highestEpoch.accumulateAndGet(host.findHighestEpoch(), Math::max);
                  },
                  owner));
    }
    steps.add(RecoverySession.runInBackground(node, () -> survivors.addAll(readQuarantines())));
    return RecoverySession.awaitAll(steps)
        .thenApply(
            unused ->
                new AdminReply.Survivors(
                    survivors,
                    highestEpoch.get(),
                    cluster.getShards().getHosts().stream()
                        .map(ShardHost::getShard)
                        .filter(cluster.getServices().reachability()::isReachable)
                        .toList(),
                    cluster.getServices().routes().getRoutes()));
  }

  private synchronized List<Survivor> readQuarantines() throws IOException {
    closeQuarantines();
    quarantines.addAll(InactiveStorage.openQuarantines(node.getEnvironment().disk()));
    for (InactiveStorage storage : quarantines) {
      for (QuarantinedReplica replica : QuarantinedReplica.readAll(storage, getDescriptor())) {
        RaftLog log = replica.log();
        quarantinedReplicas.put(
            new Survivor(
                replica.shard(),
                node.getOptions().nodeId(),
                storage.getIncarnation(),
                Survivor.Condition.QUARANTINED,
                replica.computeHistoryId(),
                log.getLastTerm(),
                log.getLastIndex(),
                log.getMembership(log.getLastIndex()),
                Lineage.of(log, replica.base().index())),
            replica);
      }
    }
    return List.copyOf(quarantinedReplicas.keySet());
  }

  CompletableFuture<AdminReply> inspectCopy(Survivor copy, CopyRequest request) {
    int shard = copy.shard();
    if (copy.isQuarantined()) {
      return RecoverySession.runInBackground(node, () -> inspectQuarantine(copy, request));
    } else if (shard < 0 || shard >= getDescriptor().shardCount()) {
      return RecoverySession.refuse("the cluster has no shard " + shard);
    }
    return CompletableFuture.completedFuture(cluster.getShards().getHost(shard))
        .thenComposeAsync(
            host -> {
              SegmentFiles files = host.findSegmentFiles();
              Survivor current = host.describeSurvivor();
              if (files == null
                  || current == null
                  || current.lineage().getForceId() != copy.lineage().getForceId()) {
                return RecoverySession.refuse(
                    "the replica of shard " + shard + " has changed: repeat the command");
              } else if (request instanceof CopyRequest.DescribeLog) {
                return CompletableFuture.completedFuture(new AdminReply.Log(host.describeLog()));
              }
              CopySummary summary =
                  CopyInspector.needsSummary(request) ? host.createSummary() : null;
              return RecoverySession.runInBackground(
                  node,
                  () ->
                      new CopyInspector(files, () -> summary, getDescriptor().version())
                          .answerRequest(request));
            },
            cluster.getShards().getOwner(shard));
  }

  private synchronized AdminReply inspectQuarantine(Survivor copy, CopyRequest request)
      throws IOException {
    QuarantinedReplica replica = getQuarantinedReplica(copy.shard(), copy);
    if (request instanceof CopyRequest.DescribeLog) {
      return new AdminReply.Log(LogTerms.of(replica.log(), replica.base().index()));
    }
    StateMachineFactory factory = node.getEnvironment().stateMachineFactory();
    return new CopyInspector(
            replica.openSegments(),
            () ->
                replica.loadState(factory, getDescriptor().shardCount()).machine().createSummary(),
            getDescriptor().version())
        .answerRequest(request);
  }

  CompletableFuture<AdminReply> skipAbsentVoters(
      List<Integer> shards, int epoch, long unixSeconds) {
    if (epoch < 1 || epoch > Epochs.MAX_EPOCH) {
      return RecoverySession.refuse("epoch " + epoch + " is not in 1.." + Epochs.MAX_EPOCH);
    }
    LOGGER.warn("shards {}: continuing without their absent voters", shards);
    List<CompletableFuture<?>> steps = new ArrayList<>();
    for (int shard : shards) {
      ShardLoop owner = cluster.getShards().getOwner(shard);
      steps.add(
          CompletableFuture.runAsync(
              () -> cluster.getShards().getHost(shard).skipAbsentVoters(epoch, unixSeconds),
              owner));
    }
    return RecoverySession.awaitAll(steps);
  }

  CompletableFuture<AdminReply> forceShard(RecoveryRequest.Force request) {
    int shard = request.shard();
    ShardLoop owner = cluster.getShards().getOwner(shard);
    return RecoverySession.runInBackground(node, () -> loadState(shard, request.source()))
        .thenComposeAsync(
            state -> {
              String refusal = findRefusal(request);
              if (refusal != null) {
                return RecoverySession.refuse(refusal);
              }
              LOGGER.warn("shard {}: carrying out {}", shard, request);
              Survivor source = request.source();
              Membership former =
                  source != null
                      ? source.membership()
                      : cluster.getServices().routes().getRoute(shard).membership();
              return cluster
                  .getShards()
                  .getHost(shard)
                  .startEpoch(
                      request.epoch(),
                      request.unixSeconds(),
                      state.orElse(null),
                      former.listAllNodeIds(),
                      request.parents());
            },
            owner)
        .thenApply(unused -> new AdminReply.Done());
  }

  private @Nullable String findRefusal(RecoveryRequest.Force request) {
    int shard = request.shard();
    ShardHost host = cluster.getShards().getHost(shard);
    Survivor source = request.source();
    if (cluster.getServices().reachability().isReachable(shard)) {
      return "shard " + shard + " has a leader again, and needs no forced recovery";
    } else if (request.epoch() <= host.getEpoch() || request.epoch() > Epochs.MAX_EPOCH) {
      return "epoch " + request.epoch() + " is not available: is another `force` running?";
    } else if (!host.canReplaceReplica()
        || (source != null && !source.isQuarantined() && !source.equals(host.describeSurvivor()))) {
      return "the replica of shard " + shard + " is busy or has changed: repeat the command";
    } else if ((source == null || source.isQuarantined()) && !host.tryAdmitUnchosenCopy()) {
      return "the disk has no room to save the replica of shard "
          + shard
          + " that is not chosen: add space, and repeat the command";
    }
    return null;
  }

  /** Returns nothing if {@code source} is the running replica. */
  private synchronized Optional<ForcedState> loadState(int shard, @Nullable Survivor source)
      throws IOException {
    StateMachineFactory factory = node.getEnvironment().stateMachineFactory();
    int shardCount = getDescriptor().shardCount();
    if (source == null) {
      return Optional.of(
          new ForcedState(factory.createEmpty(shard, shardCount), null, /* isOwnCopy= */ false));
    } else if (!source.isQuarantined()) {
      return Optional.empty();
    }
    return Optional.of(getQuarantinedReplica(shard, source).loadState(factory, shardCount));
  }

  private synchronized QuarantinedReplica getQuarantinedReplica(int shard, Survivor source)
      throws IOException {
    QuarantinedReplica replica = quarantinedReplicas.get(source);
    if (replica == null || replica.shard() != shard) {
      throw new IOException("this connection has not listed " + source);
    }
    return replica;
  }

  private ClusterDescriptor getDescriptor() {
    return cluster.getServices().directory().getDescriptor();
  }

  void close() {
    node.getEnvironment().backgroundExecutor().execute(this::closeQuarantines);
  }

  private synchronized void closeQuarantines() {
    for (InactiveStorage storage : quarantines) {
      try {
        storage.close();
      } catch (IOException failure) {
        LOGGER.warn("A quarantined file did not close", failure);
      }
    }
    quarantines.clear();
    quarantinedReplicas.clear();
  }
}
