package lockstep.recovery;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lockstep.admin.AdminReply;
import lockstep.admin.RecoveryRequest;
import lockstep.admin.Survivor;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ClusterStatus;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.Lineage;
import lockstep.cluster.Route;
import lockstep.raft.Member;
import lockstep.shard.link.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * Plans and carries out the recovery of every shard that has lost its majority, or whose restarted
 * majority waits for an absent voter.
 *
 * <p>A shard continues from the copy with the latest log, including entries that the copy did not
 * know to be committed. A quarantined copy counts up to its first damaged byte. If the copy has
 * every committed entry, transactions in flight commit or abort as a whole. A shard that only waits
 * keeps its replicas and sessions, and a replica that returns to it is saved as an unchosen file
 * only if it has entries that the leader lacks. The damaged topic blocks of the chosen copy are
 * first repaired from the other copies of its history.
 *
 * <p>A forced history replaces another only if it descends from it, or if the operator named it
 * against that one; never by a clock, a term or a counter. A shard remembers its last 32 such
 * predecessors, and a recovery by release 0.3.0 or earlier recorded none. If a replica of any other
 * forced history returns, the shard keeps both. It also stops, unless both recoveries only ended a
 * wait and one history has a running majority.
 *
 * <p>A moved key loses only what its pool loses. A forced home gets the pool's writes again, also
 * those of a key that had returned, and serves atoms and refs once shards 0 to 7 have leaders. A
 * pool keeps a return until all replicas of the home have it, and its last 512 KiB of returns in
 * any case. So only a copy that was rolled back, damaged or already replaced can lack a return that
 * no pool has. The plan names the keys that then continue from the copies at their homes. In an
 * unchosen file, a moved key has the value of its home's copy.
 *
 * <p>Servers keep a client's proof of lost writes in memory only.
 */
public final class ForcedRecovery implements Closeable {
  private static final Duration LEADER_TIMEOUT = Duration.ofMinutes(2);

  /**
   * A server counts a shard as reachable for four failure timeouts after its start or the last
   * leader.
   */
  private static final Duration SETTLING_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration SETTLING_INTERVAL = Duration.ofMillis(200);

  /**
   * Raft's order of the logs of one history. A running replica is preferred to an equal quarantined
   * one.
   */
  private static final Comparator<Survivor> BY_RECENCY =
      Comparator.comparingLong(Survivor::lastTerm)
          .thenComparingLong(Survivor::lastIndex)
          .thenComparing(Survivor::condition);

  /**
   * The recovery of one shard.
   *
   * @param nodeId the node that becomes its only voter
   * @param source null if no copy of the shard survives
   * @param lostNodeIds the nodes whose voting replica is gone or quarantined
   * @param parents the histories that the recovery replaces
   */
  public record Step(
      int shard,
      int nodeId,
      @Nullable Survivor source,
      List<Integer> lostNodeIds,
      List<Lineage> parents) {}

  private final ClusterAdmin admin;
  private final ClusterStatus status;
  private final List<Integer> historyNodeIds;
  private final CopyConnections connections;
  private final RecoveryLosses losses;
  private final List<Step> steps = new ArrayList<>();
  private final List<ClusterStatus.Shard> waitingShards = new ArrayList<>();

  /** By shard, the histories that the servers' routes name. None of their copies may survive. */
  private final Map<Integer, List<Lineage>> routeLineages = new TreeMap<>();

  /** By shard, the copies of the history that a step continues. */
  private final Map<Integer, List<Survivor>> histories = new TreeMap<>();

  /** The copy that each shard continues from, whether or not it is forced. */
  private final Map<Integer, Survivor> copiesByShard = new TreeMap<>();

  private int highestEpoch;
  private boolean hasRecentLeader;

  private ForcedRecovery(ClusterAdmin admin, List<Integer> historyNodeIds) throws IOException {
    this.admin = admin;
    this.historyNodeIds = historyNodeIds;
    status = admin.getStatus();
    connections = new CopyConnections(admin, status);
    losses = new RecoveryLosses(connections);
  }

  /**
   * Asks every server that is up for its copies, and changes nothing.
   *
   * @param historyNodeIds a shard whose copies have different histories continues the history of
   *     the first of these nodes that has a copy
   */
  public static ForcedRecovery plan(ClusterAdmin admin, List<Integer> historyNodeIds)
      throws IOException {
    long deadlineNanos = admin.getClock().nanoTime() + SETTLING_TIMEOUT.toNanos();
    ForcedRecovery recovery = createPlan(admin, historyNodeIds);
    while (recovery.hasRecentLeader && admin.getClock().nanoTime() - deadlineNanos < 0) {
      recovery.close();
      admin.getClock().sleep(SETTLING_INTERVAL);
      recovery = createPlan(admin, historyNodeIds);
    }
    try {
      recovery.findLosses();
      return recovery;
    } catch (IOException failure) {
      recovery.close();
      throw failure;
    }
  }

  private void findLosses() throws IOException {
    Set<Integer> forcedShards = new HashSet<>();
    waitingShards.stream()
        .filter(status::isOutdated)
        .forEach(shard -> forcedShards.add(shard.id()));
    for (Step step : steps) {
      forcedShards.add(step.shard());
      Survivor source = step.source();
      if (source == null) {
        copiesByShard.remove(step.shard());
      } else {
        copiesByShard.put(step.shard(), source);
        losses.inspectTopics(source, requireNonNull(histories.get(step.shard())));
      }
    }
    if (!forcedShards.isEmpty()) {
      losses.inspectMoves(forcedShards, copiesByShard);
    }
  }

  private static ForcedRecovery createPlan(ClusterAdmin admin, List<Integer> historyNodeIds)
      throws IOException {
    ForcedRecovery recovery = new ForcedRecovery(admin, historyNodeIds);
    try {
      if (!recovery.status.hasAllLeaders()) {
        recovery.requireNoRefusal();
        recovery.planSteps();
        recovery.requireNoHiddenNode();
        recovery.requireNoIsolatedNode();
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

  public RecoveryLosses getLosses() {
    return losses;
  }

  /** Returns the shards that have a majority, and only need to stop waiting for the rest. */
  public List<ClusterStatus.Shard> getWaitingShards() {
    return List.copyOf(waitingShards);
  }

  /** Returns the state of the cluster when the plan was made. */
  public ClusterStatus getStatus() {
    return status;
  }

  /** Such a server may belong to a majority that still acknowledges writes. */
  private void requireNoRefusal() throws IOException {
    if (!status.refusals().isEmpty()) {
      throw new IOException(
          "nothing was changed, because servers are running that give no status: "
              + status.refusals().entrySet().stream()
                  .map(entry -> "node " + entry.getKey() + " (" + entry.getValue() + ")")
                  .collect(Collectors.joining(", "))
              + ". Correct that, or stop those servers for good");
    }
  }

  private void requireNoHiddenNode() throws IOException {
    if (steps.isEmpty() && waitingShards.isEmpty()) {
      return;
    }
    for (ClusterDescriptor.NodeDescriptor node : status.descriptor().getCurrentNodes()) {
      List<Integer> peerIds = status.findPeersThatReach(node.nodeId());
      if (!status.isNodeUp(node.nodeId()) && !peerIds.isEmpty()) {
        throw new IOException(
            "nothing was changed, because node %d answers nodes %s, but not this command: repeat it on a machine that reaches every running server"
                .formatted(node.nodeId(), peerIds));
      }
    }
  }

  /** Such a node keeps the old host ids of its peers, which would confirm their old disks. */
  private void requireNoIsolatedNode() throws IOException {
    for (ClusterStatus.Shard shard : waitingShards) {
      for (int nodeId : status.findAwaitedNodeIds(shard)) {
        List<Integer> peerIds = status.findPeersThatReach(nodeId);
        List<Integer> separatedIds =
            shard.replicas().stream()
                .filter(id -> id != nodeId && status.isNodeUp(id) && !peerIds.contains(id))
                .toList();
        if (status.isNodeUp(nodeId) && !separatedIds.isEmpty()) {
          throw new IOException(
              "nothing was changed, because node %d is running, but does not answer nodes %s: repair their connections, or stop that server"
                  .formatted(nodeId, separatedIds));
        }
      }
    }
  }

  private void planSteps() throws IOException {
    List<Survivor> survivors = new ArrayList<>();
    Set<Integer> reachableShards = new HashSet<>();
    for (AdminReply.Survivors answer : connections.findSurvivors()) {
      survivors.addAll(answer.survivors());
      reachableShards.addAll(answer.reachableShards());
      for (Route route : answer.routes()) {
        routeLineages
            .computeIfAbsent(route.shard(), shard -> new ArrayList<>())
            .add(route.getLineage());
      }
      highestEpoch = Math.max(highestEpoch, answer.highestEpoch());
    }
    for (Survivor survivor : survivors) {
      highestEpoch = Math.max(highestEpoch, Epochs.getEpoch(survivor.lastTerm()));
      if (survivor.condition() == Survivor.Condition.RUNNING) {
        copiesByShard.merge(survivor.shard(), survivor, BinaryOperator.maxBy(BY_RECENCY));
      }
    }
    for (ClusterStatus.Shard shard : status.shards()) {
      if (shard.leader() == null && reachableShards.contains(shard.id())) {
        hasRecentLeader = true;
      } else if (shard.leader() == null) {
        planStep(shard, survivors.stream().filter(copy -> copy.shard() == shard.id()).toList());
      }
    }
  }

  /** Returns the lineages of {@code copies}, and those of the routes of {@code shard}. */
  private List<Lineage> listLineages(int shard, List<Survivor> copies) {
    return Stream.concat(
            copies.stream().map(Survivor::lineage),
            routeLineages.getOrDefault(shard, List.of()).stream())
        .distinct()
        .toList();
  }

  /** A replica that only lags behind a term skip is still a member of its group. */
  private static boolean isUnchosen(Survivor copy, List<Lineage> lineages) {
    return lineages.stream()
        .filter(lineage -> copy.isQuarantined() || lineage.groupId() != copy.lineage().groupId())
        .anyMatch(lineage -> lineage.supersedes(copy.lineage()));
  }

  private void planStep(ClusterStatus.Shard shard, List<Survivor> allCopies) throws IOException {
    List<Lineage> lineages = listLineages(shard.id(), allCopies);
    List<Survivor> candidates =
        allCopies.stream().filter(copy -> !isUnchosen(copy, lineages)).toList();
    List<Survivor> copies = findUndisputedHistory(candidates);
    if (copies == null || isDisputedByRoute(shard.id(), copies)) {
      Survivor named = findNamedCopy(shard.id(), candidates);
      boolean hasRival = lineages.stream().anyMatch(named.lineage()::conflictsWith);
      List<Survivor> history =
          new NamedHistory(connections, named).listCopies(candidates, hasRival);
      addStep(Collections.max(history, BY_RECENCY), history, lineages);
      return;
    }
    List<Integer> nodeIds = List.copyOf(connections.getNodeIds());
    // Equal copies are taken in rotation, which spreads the shards over the surviving nodes.
    Survivor best =
        copies.stream()
            .filter(copy -> copy.lastIndex() > 0)
            .max(
                BY_RECENCY.thenComparingInt(
                    copy -> Math.floorMod(copy.nodeId() + shard.id(), nodeIds.size())))
            .orElse(null);
    boolean isOutdated = status.isOutdated(shard);
    if (canElectLeader(copies) && !(isOutdated && best != null && best.isQuarantined())) {
      if (isOutdated || !status.findAwaitedNodeIds(shard).isEmpty()) {
        waitingShards.add(shard);
      }
    } else if (best == null) {
      int nodeId = nodeIds.get(shard.id() % nodeIds.size());
      steps.add(new Step(shard.id(), nodeId, null, shard.replicas(), lineages));
    } else {
      addStep(best, copies, listLineages(shard.id(), copies));
    }
  }

  /** A loaded replica compares its lineage with the route itself, and is then diverged. */
  private boolean isDisputedByRoute(int shard, List<Survivor> copies) {
    return !copies.isEmpty()
        && copies.stream().allMatch(Survivor::isQuarantined)
        && listLineages(shard, List.of()).stream()
            .anyMatch(route -> copies.stream().noneMatch(copy -> copy.lineage().includes(route)));
  }

  /**
   * Returns the copies of the only history, or of the one with a running majority, or else null.
   */
  private static @Nullable List<Survivor> findUndisputedHistory(List<Survivor> copies) {
    if (copies.stream().noneMatch(copy -> copies.stream().anyMatch(copy::conflictsWith))) {
      return copies;
    }
    // A copy from before the fork conflicts with neither history, so it represents neither.
    List<List<Survivor>> majorities =
        copies.stream()
            .map(copy -> copies.stream().filter(other -> !copy.conflictsWith(other)).toList())
            .filter(
                history ->
                    history.stream()
                        .noneMatch(copy -> history.stream().anyMatch(copy::conflictsWith)))
            .filter(ForcedRecovery::canElectLeader)
            .distinct()
            .toList();
    return majorities.size() == 1 ? majorities.get(0) : null;
  }

  /** On a named node, a loaded replica precedes the quarantines that it has replaced. */
  private Survivor findNamedCopy(int shard, List<Survivor> copies) throws IOException {
    List<Survivor> sources = copies.stream().filter(copy -> copy.lastIndex() > 0).toList();
    for (int nodeId : historyNodeIds) {
      Optional<Survivor> named =
          sources.stream()
              .filter(copy -> copy.nodeId() == nodeId)
              .max(Comparator.comparing(Survivor::condition).thenComparing(BY_RECENCY));
      if (named.isPresent()) {
        return named.get();
      }
    }
    throw new IOException(
        "nothing was changed, because shard %d has different histories. The running servers have %s. Name the node whose copy continues with --from-node; see \"Diverged replicas\" in docs/recovery.md"
            .formatted(
                shard,
                sources.stream()
                    .map(Survivor::formatDescription)
                    .collect(Collectors.joining("; "))));
  }

  private void addStep(Survivor source, List<Survivor> history, List<Lineage> parents) {
    List<Integer> lostNodeIds =
        source.membership().getVoters().stream()
            .filter(
                voter ->
                    !isRunning(voter, history)
                        && (source.isQuarantined() || voter.nodeId() != source.nodeId()))
            .map(Member::nodeId)
            .sorted()
            .toList();
    histories.put(source.shard(), history);
    steps.add(new Step(source.shard(), source.nodeId(), source, lostNodeIds, parents));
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
    losses.repairTopics();
    List<Integer> shardIds = waitingShards.stream().map(ClusterStatus.Shard::id).toList();
    if (!shardIds.isEmpty()) {
      RecoveryRequest request =
          new RecoveryRequest.SkipAbsentVoters(
              shardIds, highestEpoch + 1, admin.getClock().getInstant().getEpochSecond());
      for (int nodeId : connections.getNodeIds()) {
        connections.runStep(nodeId, request);
      }
    }
    Progress progress = new Progress("Forced", steps.size());
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      connections.runStep(
          step.nodeId(),
          new RecoveryRequest.Force(
              step.shard(),
              highestEpoch + 1,
              step.source(),
              admin.getClock().getInstant().getEpochSecond(),
              step.parents()));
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
    connections.close();
  }
}
