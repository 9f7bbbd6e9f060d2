package lockstep.node;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLongArray;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.Route;
import lockstep.cluster.TransferBudget;
import lockstep.peer.ControlMessage;
import lockstep.peer.ControlMessage.Observation;
import lockstep.peer.FailureDetector;
import lockstep.peer.Peer;
import lockstep.peer.PeerDirectory;
import lockstep.peer.PeerEvents;
import lockstep.peer.RestartProver;
import lockstep.raft.Member;
import lockstep.replica.NodeServices;
import lockstep.replica.ReplicaContext;
import lockstep.shard.link.Epochs;
import lockstep.storage.NodeStorage;
import lockstep.time.Timeouts;
import lockstep.transport.EventLoop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The work of the control loop: failure detection, routes, the descriptor and log compaction. */
final class ControlPlane implements PeerEvents {
  /** Failure timeouts without a live leader after which a shard counts as unreachable. */
  private static final int UNREACHABLE_TIMEOUT_COUNT = 4;

  /** Ticks without a completed sync after which the node hands its shards over. */
  private static final int STALLED_TICK_COUNT = Timeouts.CONTROL_TICKS_PER_FAILURE_TIMEOUT;

  private static final int TICKS_PER_MAINTENANCE = 2;
  private static final int TICKS_PER_WAL_TICK = 4;
  private static final int TICKS_PER_FILE_COUNT = 40;
  private static final Logger LOGGER = LoggerFactory.getLogger(ControlPlane.class);

  private final EventLoop loop;
  private final Executor backgroundExecutor;
  private final ClusterNode node;
  private final NodeStorage storage;
  private final NodeServices services;
  private final PeerDirectory directory;
  private final FailureDetector failureDetector;

  private final ResourceGuard resources;
  private final CatchUpLimit catchUpLimit;
  private final StallGuard stallGuard;
  private final StalledNodes stalledNodes;
  private final WalCompactor compactor;
  private final VerificationRecorder verificationRecorder;
  private final Balancer balancer;
  private final SyncDelayMeter syncDelay;
  private final TransferBudget transferBudget;

  /** For each shard, the last tick at which it had a leader on a live node. */
  private final AtomicLongArray lastReachableTicks;

  private volatile long tickCount;

  private long lastSyncedPosition;
  private int stalledTickCount;
  private boolean hasQuarantine;

  ControlPlane(
      NodeOptions options,
      NodeEnvironment environment,
      ClusterNode node,
      NodeStorage storage,
      NodeServices services) {
    this.loop = environment.controlLoop();
    this.backgroundExecutor = environment.backgroundExecutor();
    this.node = node;
    this.storage = storage;
    this.services = services;
    directory = services.directory();
    failureDetector =
        new FailureDetector(loop, environment.network(), directory, this, services.timeouts());

    resources = new ResourceGuard(options, environment, node, services);
    catchUpLimit =
        new CatchUpLimit(options, services.wal(), environment.fileSystemFreeBytes().getAsLong());
    stallGuard =
        new StallGuard(
            environment.stalledCalls(), failureDetector::broadcast, environment.supervisor()::halt);
    stalledNodes = new StalledNodes(directory);
    compactor = new WalCompactor(services.wal(), node, options);
    verificationRecorder = new VerificationRecorder(node, services);
    transferBudget = new TransferBudget(loop.nanoTime());
    syncDelay = new SyncDelayMeter(services.wal(), loop::nanoTime);
    balancer = new Balancer(options, environment, node, services, resources, failureDetector);
    lastReachableTicks = new AtomicLongArray(directory.getDescriptor().shardCount());
    hasQuarantine = storage.hasQuarantine();
  }

  void handleTick() {
    if (node.getLifecycle().isStopped()) {
      return;
    }
    long tick = tickCount + 1;
    failureDetector.handleTick();
    detectStalledDisk();
    stalledNodes.handleTick(loop.nanoTime());
    if (tick % TICKS_PER_MAINTENANCE == 0) {
      verificationRecorder.handleTick();
      refreshReachability(tick);
      resources.handleTick();
      catchUpLimit.handleTick(resources.getDiskSpace().fileSystemFreeBytes());
      stallGuard.handleTick(loop.nanoTime());
      if (stallGuard.checkLongCall()) {
        directory.recordLongCall(directory.getOwnNodeId(), loop.nanoTime());
        failureDetector.broadcast(new ControlMessage.LongCallRunning());
      }
      compactor.handleTick(resources.getDiskSpace());
    }
    if (tick % TICKS_PER_WAL_TICK == 0) {
      services.wal().handleTick();
      deleteQuarantineIfHealed();
    }
    if (tick % TICKS_PER_FILE_COUNT == 0 && services.unchosenFiles().getFileCount() > 0) {
      runInBackground(services.unchosenFiles()::countFiles);
    }
    boolean isRoundDue = tick % Timeouts.CONTROL_TICKS_PER_FAILURE_TIMEOUT == 0;
    balancer.handleTick(syncDelay.sampleDelay(), isRoundDue);
    if (isRoundDue) {
      transferBudget.adjustRate(computeCommitLatencyNanos());
    }
    tickCount = tick;
    loop.schedule(services.timeouts().getControlTickNanos(), this::handleTick);
  }

  TransferBudget getTransferBudget() {
    return transferBudget;
  }

  StalledNodes getStalledNodes() {
    return stalledNodes;
  }

  SyncDelayMeter getSyncDelay() {
    return syncDelay;
  }

  CatchUpLimit getCatchUpLimit() {
    return catchUpLimit;
  }

  ResourceGuard getResources() {
    return resources;
  }

  /** Thread-safe. */
  boolean isShardReachable(int shard) {
    return tickCount - lastReachableTicks.get(shard)
        <= UNREACHABLE_TIMEOUT_COUNT * Timeouts.CONTROL_TICKS_PER_FAILURE_TIMEOUT;
  }

  /** Announces the route of a shard that this node leads or has led. Thread-safe. */
  void publishRoute(Route route) {
    handleRoute(route);
    loop.execute(() -> failureDetector.broadcast(new ControlMessage.Routes(List.of(route))));
  }

  @Override
  public RestartProver getProver() {
    return services.prover();
  }

  @Override
  public long getSyncedPosition() {
    return services.wal().getSyncedPosition();
  }

  @Override
  public List<Route> getRoutes() {
    return services.routes().getRoutes();
  }

  @Override
  public boolean checkObservation(int observerNodeId, Observation observation) {
    if (storage.isBehind(
        observation.boot().bootCounter(),
        observation.boot().bootId(),
        observation.syncedPosition())) {
      node.getLifecycle()
          .restartAsSuspect(
              "node %d saw it at boot %d and log position %d, which it no longer has"
                  .formatted(
                      observerNodeId,
                      observation.boot().bootCounter(),
                      observation.syncedPosition()));
    }
    return !node.getLifecycle().isStopped();
  }

  @Override
  public void handleLivenessChange(Peer peer) {
    node.executeOnAll(shardLoop -> shardLoop.handleLivenessChange(peer));
    node.getNetworkLoop().handleLivenessChange();
    if (peer.isAlive()) {
      stallGuard
          .listRefusals(loop.nanoTime())
          .forEach(refusal -> failureDetector.send(peer.getNodeId(), refusal));
    }
    if (peer.isAlive() && peer.getResolvedAddress() != null) {
      node.getNetworkLoop().handleAddressChange();
    }
  }

  @Override
  public void handleMessage(int sourceNodeId, ControlMessage message) {
    if (message instanceof ControlMessage.Routes routes) {
      handleRoutes(routes.routes());
    } else if (message instanceof ControlMessage.DescriptorChanged changed) {
      mergeNodes(changed.descriptor().nodes());
    } else if (message instanceof ControlMessage.Load report) {
      balancer.handleLoad(sourceNodeId, report.load());
    } else if (message instanceof ControlMessage.ChangePlacement placement) {
      balancer.handleChange(sourceNodeId, placement.change());
    } else if (message instanceof ControlMessage.LongCallRunning) {
      directory.recordLongCall(sourceNodeId, loop.nanoTime());
    } else if (message instanceof ControlMessage.CallStalled stalled) {
      stallGuard.refuseCall(stalled, loop.nanoTime());
    }
  }

  /** Takes in routes from a peer. One may name this node as leader from before a restart. */
  private void handleRoutes(List<Route> routes) {
    List<Route> resignations = new ArrayList<>();
    for (Route route : routes) {
      // A server that has replaced this one has the same node id.
      Member own = route.membership().findMemberOnNode(directory.getOwnNodeId());
      boolean isOutdatedClaim =
          route.isLedBy(directory.getOwnNodeId())
              && (own == null
                  || own.incarnation() == directory.getOwnIncarnation()
                  || directory.isFirstBoot())
              && route.isNewerThan(services.routes().getRoute(route.shard()));
      if (isOutdatedClaim) {
        resignations.add(route.withoutLeader());
      }
      handleRoute(isOutdatedClaim ? route.withoutLeader() : route);
    }
    if (!resignations.isEmpty()) {
      failureDetector.broadcast(new ControlMessage.Routes(resignations));
    }
  }

  /** Stores whatever is new in {@code nodes}, and passes it on to peers and clients. */
  void mergeNodes(List<ClusterDescriptor.NodeDescriptor> nodes) {
    ClusterDescriptor descriptor = directory.getDescriptor().merge(nodes);
    if (descriptor.equals(directory.getDescriptor())) {
      return;
    }
    try {
      storage.saveDescriptor(ClusterDescriptor.CODEC.encode(descriptor));
    } catch (IOException e) {
      node.getLifecycle().handleIoFailure(e);
      return;
    }
    directory.setDescriptor(descriptor);
    failureDetector.broadcast(new ControlMessage.DescriptorChanged(descriptor));
    node.getNetworkLoop().handleAddressChange();
  }

  private void handleRoute(Route route) {
    if (services.routes().update(route)) {
      node.executeOnAll(shardLoop -> shardLoop.handleRoute(route));
      node.getNetworkLoop().handleRoute(route.shard());
    }
  }

  private long computeCommitLatencyNanos() {
    return node.getLoops().stream()
            .mapToLong(shardLoop -> shardLoop.getMeter().getReading().commitLatencyNanos())
            .sum()
        / node.getLoops().size();
  }

  private void refreshReachability(long tick) {
    for (int shard = 0; shard < lastReachableTicks.length(); shard++) {
      Integer leader = services.routes().getRoute(shard).leader();
      if (leader != null && directory.isAlive(leader)) {
        lastReachableTicks.set(shard, tick);
      }
    }
  }

  private void detectStalledDisk() {
    long syncedPosition = getSyncedPosition();
    boolean isWaiting =
        syncedPosition == lastSyncedPosition && services.wal().getEndPosition() > syncedPosition;
    stalledTickCount = isWaiting ? stalledTickCount + 1 : 0;
    lastSyncedPosition = syncedPosition;
    boolean isStalled = stalledTickCount > STALLED_TICK_COUNT;
    if (isStalled && !directory.isDegraded()) {
      LOGGER.warn("the log sync has stalled; handing shards over");
    }
    directory.setDegraded(isStalled);
  }

  /**
   * Returns whether the shard has replaced the quarantined replica, and its other live voters are a
   * majority of a complete group. A quorum without it has committed that change, and so has every
   * earlier entry.
   */
  private boolean hasMajorityElsewhere(Route route) {
    Member own = route.membership().findMemberOnNode(directory.getOwnNodeId());
    return own != null
        && own.incarnation() == directory.getOwnIncarnation()
        && route.membership().getVoters().stream().filter(this::isOnLivePeer).count()
            > directory.getDescriptor().replicaCount() / 2;
  }

  private boolean isOnLivePeer(Member member) {
    Peer peer = directory.findPeer(member.nodeId());
    return peer != null && peer.isAlive() && peer.getIncarnation() == member.incarnation();
  }

  private void deleteQuarantineIfHealed() {
    boolean isSpaceNeeded = catchUpLimit.takeRefusal();
    // A shard without a leader may need the quarantined files for a forced recovery.
    if (hasQuarantine
        && services.routes().getRoutes().stream()
            .allMatch(
                route ->
                    route.leader() != null
                        && directory.isAlive(route.leader())
                        && (node.getHost(route.shard()).isSettledFor(route)
                            || (isSpaceNeeded && hasMajorityElsewhere(route))))) {
      hasQuarantine = false;
      if (isQuarantineOlderThanForce()) {
        LOGGER.warn("the quarantine precedes a forced recovery; renaming its files to unchosen-*");
        runInBackground(storage::keepQuarantineAsUnchosen);
      } else {
        LOGGER.info(
            "{}; deleting the quarantined files",
            isSpaceNeeded
                ? "the rebuild lacks disk space, and every shard has a majority"
                : "every replica has been rebuilt");
        runInBackground(storage::deleteQuarantine);
      }
    }
  }

  /** Such a quarantine may have acknowledged writes that the shard has continued without. */
  private boolean isQuarantineOlderThanForce() {
    return services.quarantinedCommits().entrySet().stream()
        .anyMatch(
            commit ->
                Epochs.getLinkEpoch(commit.getValue().term())
                    < Epochs.getLinkEpoch(services.routes().getRoute(commit.getKey()).term()));
  }

  private void runInBackground(ReplicaContext.IoAction action) {
    backgroundExecutor.execute(
        () -> {
          try {
            action.run();
          } catch (IOException e) {
            node.getLifecycle().handleIoFailure(e);
          }
        });
  }
}
