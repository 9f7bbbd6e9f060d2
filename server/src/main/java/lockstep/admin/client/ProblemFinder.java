package lockstep.admin.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.admin.AdminReply.ReplicaStatus;
import lockstep.admin.TopicHealth;
import lockstep.admin.client.ClusterStatus.Shard;
import lockstep.cluster.ClusterDescriptor.NodeDescriptor;
import lockstep.memory.ResourcePressure;
import org.jspecify.annotations.Nullable;

/** Explains a {@link ClusterStatus} to an operator. */
final class ProblemFinder {
  private final ClusterStatus status;
  private final String forceCommand;
  private final List<Problem> problems = new ArrayList<>();

  ProblemFinder(ClusterStatus status, String connectionOptions) {
    this.status = status;
    forceCommand = "lockstep force " + connectionOptions;
  }

  /** Returns the outages first. An unhealthy cluster has at least one problem. Call it once. */
  List<Problem> findProblems() {
    checkLeaders();
    status.descriptor().getCurrentNodes().forEach(this::checkNode);
    checkReplicas();
    checkReplicaCount();
    checkZones();
    checkLostBlocks();
    return problems.stream().sorted(Comparator.comparing(Problem::isOutage).reversed()).toList();
  }

  private void checkLeaders() {
    List<List<Integer>> missingVoters = new ArrayList<>();
    List<List<Integer>> awaitedNodes = new ArrayList<>();
    List<List<Integer>> unreportedNodes = new ArrayList<>();
    List<List<Integer>> stalledVoters = new ArrayList<>();
    List<Integer> outdatedShards = new ArrayList<>();
    int electingCount = 0;
    for (Shard shard : status.shards()) {
      if (shard.leader() != null) {
        continue;
      }
      List<Integer> voters =
          shard.replicas().stream()
              .filter(nodeId -> findRole(nodeId, shard) != ReplicaRole.LEARNER)
              .toList();
      List<Integer> missing =
          voters.stream()
              .filter(
                  nodeId ->
                      findRole(nodeId, shard) == null
                          || findRole(nodeId, shard) == ReplicaRole.DIVERGED)
              .toList();
      List<Integer> awaited = status.findAwaitedNodeIds(shard);
      List<Integer> unreported =
          Stream.concat(shard.replicas().stream(), awaited.stream())
              .filter(this::isRunningWithoutStatus)
              .toList();
      List<Integer> unusable =
          voters.stream()
              .filter(nodeId -> missing.contains(nodeId) || status.isNodeStalled(nodeId))
              .toList();
      if (!unreported.isEmpty()) {
        unreportedNodes.add(unreported);
      } else if (status.isOutdated(shard)) {
        outdatedShards.add(shard.id());
      } else if (!missing.isEmpty() && 2 * missing.size() >= voters.size()) {
        missingVoters.add(missing);
      } else if (!unusable.isEmpty() && 2 * unusable.size() >= voters.size()) {
        stalledVoters.add(unusable);
      } else if (!awaited.isEmpty()) {
        awaitedNodes.add(awaited);
      } else {
        electingCount++;
      }
    }
    if (!unreportedNodes.isEmpty()) {
      problems.add(
          new Problem(
              true,
              "%d shards have no leader among the nodes that report. Nodes %s are running, and may serve them."
                  .formatted(unreportedNodes.size(), mergeIds(unreportedNodes)),
              "Correct the problems of those nodes, which are listed below.",
              null));
    }
    if (!stalledVoters.isEmpty()) {
      problems.add(
          new Problem(
              true,
              "%d shards cannot elect a leader without nodes %s, which are down or whose disks have stalled."
                  .formatted(stalledVoters.size(), mergeIds(stalledVoters)),
              "Check the storage of their servers, and start those that are down.",
              null));
    }
    if (!outdatedShards.isEmpty()) {
      problems.add(
          new Problem(
              true,
              "Shards %s have stopped, because their replicas lack acknowledged writes."
                  .formatted(outdatedShards),
              "Disks were rolled back. If the current ones are lost, plan a recovery with:",
              forceCommand + " --dry-run"));
    }
    if (!missingVoters.isEmpty()) {
      problems.add(
          new Problem(
              true,
              "%d of %d shards have no majority without the replicas of nodes %s, and serve no requests."
                  .formatted(missingVoters.size(), status.shards().size(), mergeIds(missingVoters)),
              "Start or reconnect those servers. If their data is lost, plan a recovery with:",
              forceCommand + " --dry-run"));
    }
    if (!awaitedNodes.isEmpty()) {
      problems.add(
          new Problem(
              true,
              "%d shards wait for nodes %s, which may have writes that the restarted replicas lack."
                  .formatted(awaitedNodes.size(), mergeIds(awaitedNodes)),
              describeMissingProofs()
                  + "Start those servers. If they will never return, accept that risk with:",
              forceCommand + " --accept-data-loss"));
    }
    if (electingCount > 0) {
      problems.add(
          new Problem(
              true,
              electingCount + " shards are electing a leader.",
              "If this lasts, check the network between the servers, and their logs.",
              null));
    }
  }

  private String describeMissingProofs() {
    StringBuilder text = new StringBuilder();
    for (NodeStatus node : status.nodeStatuses().values()) {
      if (node.health() != null
          && node.replicas().stream().anyMatch(replica -> !replica.awaitedNodeIds().isEmpty())) {
        text.append(
            "Node %d cannot prove that its disk is current: %s. "
                .formatted(node.nodeId(), node.health().missingProofReason()));
      }
    }
    return text.toString();
  }

  private boolean isRunningWithoutStatus(int nodeId) {
    return status.refusals().containsKey(nodeId)
        || (!status.isNodeUp(nodeId) && !status.findPeersThatReach(nodeId).isEmpty());
  }

  private void checkNode(NodeDescriptor node) {
    int nodeId = node.nodeId();
    if (!status.isNodeUp(nodeId)) {
      String subject = "Node " + nodeId + " at " + node.address();
      List<Integer> peerIds = status.findPeersThatReach(nodeId);
      String refusal = status.refusals().get(nodeId);
      if (refusal != null) {
        addWarning(
            subject + " is running, but gave no status: " + refusal + ".",
            "Check its log, and that all servers and this command have the same release, cluster and TLS authority.");
      } else if (peerIds.isEmpty()) {
        addWarning(
            subject + " is down.", "Start it, or see \"Replace a node\" in docs/operations.md.");
      } else {
        addWarning(
            subject + " did not report its status, but nodes " + peerIds + " reach it.",
            "Check the network path to it, and its log.");
      }
    }
    long stalledShardCount = status.countStalledShards(nodeId);
    if (stalledShardCount > 0) {
      problems.add(
          new Problem(
              true,
              "Node %d %s. %d of its shards have no working majority, and commit no writes."
                  .formatted(
                      nodeId,
                      status.isNodeDegraded(nodeId) || status.findResourcePressure(nodeId) == null
                          ? "is stopping, or its disk has stalled"
                          : "is short of disk, and has not caught up",
                      stalledShardCount),
              "Check the storage of their servers, and start those that are down.",
              null));
    } else if (status.isNodeDegraded(nodeId)) {
      addWarning(
          "Node " + nodeId + " is stopping, or its disk has stalled.",
          "Stop no further server until it has recovered or been replaced.");
    }
    ResourcePressure pressure = status.findResourcePressure(nodeId);
    if (pressure != null) {
      problems.add(
          new Problem(
              true,
              "Node %d is %s: its shards refuse writes that add data."
                  .formatted(nodeId, pressure.describeResource()),
              "See \"Full disk or heap\" in docs/operations.md.",
              null));
    }
    List<Integer> divergedShards = status.findDivergedShards(nodeId);
    if (!divergedShards.isEmpty()) {
      addWarning(
          "Node %d has committed writes of shards %s that other replicas lack, because their histories differ."
              .formatted(nodeId, divergedShards),
          "Its replicas keep them and take no part: see \"Diverged replicas\" in docs/recovery.md.");
    }
    NodeStatus answer = status.nodeStatuses().get(nodeId);
    if (answer != null && answer.release().versions().newest() < status.descriptor().version()) {
      addWarning(
          "Node %d runs release %s, which lacks the cluster's version %d, so its peers refuse it."
              .formatted(nodeId, answer.release().name(), status.descriptor().version()),
          "Start it with the release of the other servers.");
    }
    if (answer != null && answer.health() != null && answer.health().unchosenFileCount() > 0) {
      addWarning(
          "Node %d has committed writes from before a `force`, which the shards may lack, in %d files named unchosen-*."
              .formatted(nodeId, answer.health().unchosenFileCount()),
          "Move those files out of its data directory: see \"Copies that were not chosen\" in docs/recovery.md.");
    }
    if (answer != null && answer.health() != null) {
      checkTopics(nodeId, answer.health().topics());
    }
  }

  private void checkTopics(int nodeId, TopicHealth topics) {
    if (topics.isBudgetAtRisk()) {
      addWarning(
          "Values that subscriptions have not acknowledged take %d of the %d MiB that topics may use on node %d. Puts on topics are refused at that budget."
              .formatted(topics.unacknowledgedBytes() >> 20, topics.budgetBytes() >> 20, nodeId),
          "`lockstep inspect topics` shows which subscription lags. Run its consumers, unsubscribe it, or add disk space.");
    }
    if (!topics.damagedBlocks().isEmpty()) {
      addWarning(
          "Node %d has %d damaged blocks of topics, which it fetches from other replicas."
              .formatted(nodeId, topics.damagedBlocks().size()),
          "If this lasts, start the other servers, and check the disk of this one.");
    }
  }

  private void checkLostBlocks() {
    int blockCount = LostBlocks.findBlocks(status).size();
    if (blockCount > 0) {
      addWarning(
          "%d blocks of topics are damaged on every running replica. Subscriptions that need them wait, backups fail, and their shards get no new replica."
              .formatted(blockCount),
          "Start any stopped server. If none has them, see `lockstep drop-lost-blocks --dry-run`.");
    }
  }

  private void checkReplicas() {
    if (status.hasAllLeaders() && !status.findStuckKeys().isEmpty()) {
      problems.add(
          new Problem(
              true,
              status.findStuckKeys().size() + " keys are stuck, although every shard has a leader.",
              "If this lasts, check the network between the servers, and their logs.",
              null));
    }
    long degradedCount =
        status.shards().stream()
            .filter(shard -> shard.leader() != null && !shard.isHealthy())
            .count();
    if (degradedCount > 0) {
      addWarning(
          degradedCount + " shards have a replica that is missing, a learner or behind its leader.",
          "They serve requests. Stop no further server until they have caught up.");
    } else if (problems.isEmpty() && !status.isHealthy()) {
      addWarning(
          "The peers of a restarted server have not confirmed its disk yet.",
          "Stop no further server until they have.");
    }
  }

  private void checkReplicaCount() {
    int replicaCount = status.descriptor().countRequiredReplicas();
    if (replicaCount < ClusterLayout.DEFAULT_REPLICA_COUNT) {
      addWarning(
          replicaCount == 1
              ? "Each shard has only 1 replica, so the loss of one disk loses data."
              : "Each shard has only 2 replicas, so the loss of one disk stops shards until `force`.",
          status.descriptor().replicaCount() >= ClusterLayout.DEFAULT_REPLICA_COUNT
              ? "Add nodes until there are three: see \"Add a node\" in docs/operations.md."
              : "The count is fixed. To raise it, restore a backup on three or more servers with --replicas 3.");
    }
  }

  /** A cluster in one zone, or with one replica per shard, is not meant to survive its loss. */
  private void checkZones() {
    List<NodeDescriptor> nodes = status.descriptor().getCurrentNodes();
    int replicaCount = status.descriptor().countRequiredReplicas();
    Map<String, List<Integer>> nodeIdsByZone =
        nodes.stream()
            .collect(
                groupingBy(
                    NodeDescriptor::zone, TreeMap::new, mapping(NodeDescriptor::nodeId, toList())));
    if (nodeIdsByZone.size() == 1 || replicaCount == 1) {
      return;
    }
    nodeIdsByZone.forEach(
        (zone, nodeIds) -> {
          long shardCount =
              status.shards().stream()
                  .map(Shard::replicas)
                  .filter(replicas -> replicas.size() == replicaCount)
                  .filter(
                      replicas ->
                          2 * replicas.stream().filter(nodeIds::contains).count() > replicaCount)
                  .count();
          if (shardCount > 0) {
            addWarning(
                "Zone %s has a majority of the replicas of %d shards, which would stop without it."
                    .formatted(zone, shardCount),
                "Replicas spread by themselves if servers with room run in three zones.");
          }
        });
  }

  private void addWarning(String description, String nextStep) {
    problems.add(new Problem(false, description, nextStep, null));
  }

  /** Returns null if the node is down, or has no replica of {@code shard}. */
  private @Nullable ReplicaRole findRole(int nodeId, Shard shard) {
    NodeStatus answer = status.nodeStatuses().get(nodeId);
    return answer == null
        ? null
        : answer.replicas().stream()
            .filter(replica -> replica.shard() == shard.id())
            .map(ReplicaStatus::role)
            .findFirst()
            .orElse(null);
  }

  private static List<Integer> mergeIds(List<List<Integer>> idLists) {
    return idLists.stream().flatMap(List::stream).distinct().sorted().toList();
  }
}
