package lockstep.recovery;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import lockstep.admin.AdminReply;
import lockstep.admin.RecoveryRequest;
import lockstep.admin.Survivor;
import lockstep.admin.client.AdminConnection;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ClusterStatus;
import lockstep.cluster.ClusterDescriptor;
import lockstep.raft.Member;
import lockstep.shard.link.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * Plans and carries out the recovery of every shard that has lost its majority, or whose restarted
 * majority waits for an absent voter.
 */
public final class ForcedRecovery implements Closeable {
  /** A server may first have to read all its quarantined files. */
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration LEADER_TIMEOUT = Duration.ofMinutes(2);

  /** Raft's order of logs. A running replica is preferred to an equal quarantined one. */
  private static final Comparator<Survivor> BY_RECENCY =
      Comparator.<Survivor>comparingLong(
              copy -> Epochs.getRecoveryId(copy.membership().nextReplicaId()))
          .thenComparingLong(Survivor::lastTerm)
          .thenComparingLong(Survivor::lastIndex)
          .thenComparing(Survivor::condition);

  /**
   * The recovery of one shard.
   *
   * @param nodeId the node that becomes its only voter
   * @param source null if no copy of the shard survives
   * @param lostNodeIds the nodes whose voting replica is gone or quarantined
   */
  public record Step(int shard, int nodeId, @Nullable Survivor source, List<Integer> lostNodeIds) {
    boolean isFromDivergedReplica() {
      return source != null && source.isDiverged();
    }
  }

  private final ClusterAdmin admin;
  private final ClusterStatus status;
  private final Map<Integer, AdminConnection> connections = new TreeMap<>();
  private final List<Step> steps = new ArrayList<>();
  private final List<ClusterStatus.Shard> waitingShards = new ArrayList<>();
  private int highestEpoch;
  private int deferredShardCount;

  private ForcedRecovery(ClusterAdmin admin) throws IOException {
    this.admin = admin;
    status = admin.getStatus();
  }

  /** Asks every server that is up for its copies, and changes nothing. */
  public static ForcedRecovery plan(ClusterAdmin admin) throws IOException {
    ForcedRecovery recovery = new ForcedRecovery(admin);
    try {
      if (!recovery.status.hasAllLeaders()) {
        recovery.planSteps();
      }
      return recovery;
    } catch (IOException failure) {
      recovery.close();
      throw failure;
    }
  }

  public List<Step> getSteps() {
    return List.copyOf(steps);
  }

  /** Returns the shards that have a majority, and only need to stop waiting for the rest. */
  public List<ClusterStatus.Shard> getWaitingShards() {
    return List.copyOf(waitingShards);
  }

  /** Returns how many shards lack a majority, but are left out for the sake of diverged ones. */
  public int getDeferredShardCount() {
    return deferredShardCount;
  }

  /** Returns the state of the cluster when the plan was made. */
  public ClusterStatus getStatus() {
    return status;
  }

  private void planSteps() throws IOException {
    List<AdminConnection.PendingReply> replies = new ArrayList<>();
    for (ClusterDescriptor.NodeDescriptor node : status.descriptor().getCurrentNodes()) {
      AdminReply.NodeStatus answer = status.nodeStatuses().get(node.nodeId());
      if (answer != null && answer.descriptor() != null) {
        AdminConnection connection = admin.connect(node.address());
        connections.put(node.nodeId(), connection);
        replies.add(connection.startStep(new RecoveryRequest.FindSurvivors(), STEP_TIMEOUT));
      }
    }
    if (connections.isEmpty()) {
      throw new IOException("no server answered at its address in the cluster's node list");
    }
    List<Survivor> survivors = new ArrayList<>();
    Set<Integer> reachableShards = new HashSet<>();
    for (AdminConnection.PendingReply reply : replies) {
      AdminReply.Survivors answer = (AdminReply.Survivors) reply.await();
      survivors.addAll(answer.survivors());
      reachableShards.addAll(answer.reachableShards());
      highestEpoch = Math.max(highestEpoch, answer.highestEpoch());
    }
    for (Survivor survivor : survivors) {
      highestEpoch = Math.max(highestEpoch, Epochs.getEpoch(survivor.lastTerm()));
    }
    for (ClusterStatus.Shard shard : status.shards()) {
      if (shard.leader() == null && !reachableShards.contains(shard.id())) {
        planStep(shard, survivors.stream().filter(copy -> copy.shard() == shard.id()).toList());
      }
    }
    // Choosing a diverged replica takes stopping its peers, whose other shards are sound.
    if (steps.stream().anyMatch(Step::isFromDivergedReplica)) {
      int stepCount = steps.size();
      steps.removeIf(step -> !step.isFromDivergedReplica());
      deferredShardCount = stepCount - steps.size();
    }
  }

  /** The order of two histories' terms is arbitrary, so it must not favor the diverged one. */
  private static boolean isSuperseded(Survivor copy, List<Survivor> copies) {
    return copy.isDiverged()
        && copies.stream()
            .filter(other -> other.condition().compareTo(copy.condition()) > 0)
            .anyMatch(other -> Epochs.areOtherHistories(copy.historyId(), other.historyId()));
  }

  /** A restart erases which history had a majority, so only the operator can choose one. */
  private static void requireResolvedFork(List<Survivor> copies) throws IOException {
    List<Survivor> undecidedCopies =
        copies.stream().filter(copy -> copy.condition() != Survivor.Condition.DIVERGED).toList();
    for (Survivor copy : undecidedCopies) {
      for (Survivor other : undecidedCopies) {
        if (Epochs.areOtherHistories(copy.historyId(), other.historyId())
            && !hasRunningMajority(copy.historyId(), copies)
            && !hasRunningMajority(other.historyId(), copies)) {
          throw new IOException(
              "nothing was changed, because nodes %d and %d have different histories of shard %d, and `status` cannot tell which served last: stop the servers whose history is to be discarded, and repeat the command; see \"Diverged replicas\" in docs/recovery.md"
                  .formatted(copy.nodeId(), other.nodeId(), copy.shard()));
        }
      }
    }
  }

  /** A quarantine has no history id, so it may be the only copy of the history that served. */
  private static void requireNoRivalQuarantine(Survivor source, List<Survivor> copies)
      throws IOException {
    for (Survivor copy : copies) {
      if (source.isDiverged()
          && copy.isQuarantined()
          && copy.lastIndex() > 0
          && copy.nodeId() != source.nodeId()) {
        throw new IOException(
            "nothing was changed, because nodes %d and %d may have different histories of shard %d, in a diverged replica and a quarantine: stop the server whose copy is to be discarded, and repeat the command; see \"Diverged replicas\" in docs/recovery.md"
                .formatted(source.nodeId(), copy.nodeId(), copy.shard()));
      }
    }
  }

  private static boolean hasRunningMajority(long historyId, List<Survivor> copies) {
    return canElectLeader(copies.stream().filter(copy -> copy.historyId() == historyId).toList());
  }

  private void planStep(ClusterStatus.Shard shard, List<Survivor> allCopies) throws IOException {
    requireResolvedFork(allCopies);
    List<Survivor> copies =
        allCopies.stream().filter(copy -> !isSuperseded(copy, allCopies)).toList();
    // Equal copies are taken in rotation, which spreads the shards over the surviving nodes.
    Survivor best =
        copies.stream()
            .filter(copy -> copy.lastIndex() > 0)
            .max(
                BY_RECENCY.thenComparingInt(
                    copy -> Math.floorMod(copy.nodeId() + shard.id(), connections.size())))
            .orElse(null);
    boolean isOutdated = status.isOutdated(shard);
    if (canElectLeader(copies) && !(isOutdated && best != null && best.isQuarantined())) {
      if (isOutdated || !status.findAwaitedNodeIds(shard).isEmpty()) {
        waitingShards.add(shard);
      }
      return;
    }
    if (best == null) {
      int nodeId = List.copyOf(connections.keySet()).get(shard.id() % connections.size());
      steps.add(new Step(shard.id(), nodeId, null, shard.replicas()));
      return;
    }
    requireNoRivalQuarantine(best, copies);
    List<Integer> lostNodeIds =
        best.membership().getVoters().stream()
            .filter(voter -> !isRunning(voter, copies))
            .map(Member::nodeId)
            .sorted()
            .toList();
    steps.add(new Step(shard.id(), best.nodeId(), best, lostNodeIds));
  }

  /** Returns whether a majority of the voters of the most recent loaded replica is running. */
  private static boolean canElectLeader(List<Survivor> copies) {
    return copies.stream()
        .filter(copy -> !copy.isQuarantined())
        .max(BY_RECENCY)
        .map(Survivor::membership)
        .filter(
            membership ->
                membership.getVoters().stream().filter(voter -> isRunning(voter, copies)).count()
                    >= membership.getQuorumSize())
        .isPresent();
  }

  private static boolean isRunning(Member member, List<Survivor> copies) {
    return copies.stream()
        .anyMatch(
            copy ->
                copy.condition() == Survivor.Condition.RUNNING
                    && copy.nodeId() == member.nodeId()
                    && copy.incarnation() == member.incarnation());
  }

  /** Carries out the steps, and waits until their shards have leaders. */
  public void execute() throws IOException {
    List<Integer> shardIds = waitingShards.stream().map(ClusterStatus.Shard::id).toList();
    if (!shardIds.isEmpty()) {
      RecoveryRequest request =
          new RecoveryRequest.SkipAbsentVoters(
              shardIds, highestEpoch + 1, Instant.now().getEpochSecond());
      for (AdminConnection connection : connections.values()) {
        connection.startStep(request, STEP_TIMEOUT).await();
      }
    }
    Progress progress = new Progress("Forced", steps.size());
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      requireNonNull(connections.get(step.nodeId()))
          .startStep(
              new RecoveryRequest.Force(
                  step.shard(), highestEpoch + 1, step.source(), Instant.now().getEpochSecond()),
              STEP_TIMEOUT)
          .await();
      progress.countShard();
    }
    awaitLeaders(Stream.concat(shardIds.stream(), steps.stream().map(Step::shard)).toList());
  }

  private void awaitLeaders(List<Integer> shardIds) throws IOException {
    ClusterStatus latest =
        admin.awaitStatus(
            "a leader on every forced shard",
            LEADER_TIMEOUT,
            current ->
                shardIds.stream()
                    .allMatch(
                        shard ->
                            current.shards().get(shard).leader() != null
                                || hasNewLoss(current, shard)));
    List<Integer> stoppedIds =
        shardIds.stream().filter(shard -> hasNewLoss(latest, shard)).toList();
    if (!stoppedIds.isEmpty()) {
      throw new IOException(
          "shards "
              + stoppedIds
              + " stopped again, because they have lost confirmed writes; see `lockstep status`");
    }
  }

  /** A running client can prove a loss as soon as the shard has a leader, which then resigns. */
  private boolean hasNewLoss(ClusterStatus current, int shard) {
    // A replica reports the loss that this command accepts until it reaches the command's epoch.
    int minLinkEpoch = status.isOutdated(status.shards().get(shard)) ? highestEpoch + 1 : 0;
    return current.isOutdatedInEpoch(current.shards().get(shard), minLinkEpoch);
  }

  @Override
  public void close() {
    connections.values().forEach(AdminConnection::close);
  }
}
