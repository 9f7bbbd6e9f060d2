package lockstep.control;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.Route;
import lockstep.environment.NodeEnvironment;
import lockstep.network.NetworkLoop;
import lockstep.peer.ControlMessage;
import lockstep.peer.ControlMessage.Observation;
import lockstep.peer.FailureDetector;
import lockstep.peer.Peer;
import lockstep.peer.PeerDirectory;
import lockstep.peer.PeerEvents;
import lockstep.peer.RestartProver;
import lockstep.raft.Member;
import lockstep.replica.ShardLoops;
import lockstep.replica.context.NodeServices;
import lockstep.shard.routing.KeyReport;
import lockstep.storage.NodeStorage;
import lockstep.time.Timeouts;
import lockstep.transport.EventLoop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The work of the control loop: failure detection, routes, the descriptor and log compaction. */
public final class ControlPlane implements PeerEvents {

  /** Ticks without a completed sync after which the node hands its shards over. */
  private static final int STALLED_TICK_COUNT = Timeouts.CONTROL_TICKS_PER_FAILURE_TIMEOUT;

  private static final int TICKS_PER_MAINTENANCE = 2;
  private static final int TICKS_PER_WAL_TICK = 4;
  private static final int TICKS_PER_FILE_COUNT = 40;
  private static final Logger LOGGER = LoggerFactory.getLogger(ControlPlane.class);

  private final EventLoop loop;
  private final ShardLoops loops;
  private final NetworkLoop networkLoop;
  private final NodeStorage storage;
  private final NodeServices services;
  private final Consumer<ClusterDescriptor> onDescriptor;
  private final PeerDirectory directory;
  private final FailureDetector failureDetector;
  private final ResourceMonitor resources;
  private final TopicReports topicReports;
  private final StallGuard stallGuard;
  private final StalledNodes stalledNodes;
  private final WalCompactor compactor;
  private final QuarantineCleaner quarantineCleaner;
  private final VerificationRecorder verificationRecorder;
  private final Balancer balancer;
  private final SyncDelayMeter syncDelay;

  private long tickCount;
  private long lastSyncedPosition;
  private volatile long stalledTickCount;

  public ControlPlane(
      ShardLoops loops,
      NetworkLoop networkLoop,
      NodeStorage storage,
      NodeServices services,
      Consumer<ClusterDescriptor> onDescriptor) {
    this.onDescriptor = onDescriptor;
    NodeEnvironment environment = services.environment();
    this.loop = environment.controlLoop();
    this.loops = loops;
    this.networkLoop = networkLoop;
    this.storage = storage;
    this.services = services;
    directory = services.directory();
    failureDetector =
        new FailureDetector(loop, environment.network(), directory, this, services.timeouts());
    resources = new ResourceMonitor(loops, services);
    topicReports = new TopicReports(services, resources::getTopicReading, resources::getCapacity);
    stallGuard =
        new StallGuard(
            environment.stalledCalls(), failureDetector::broadcast, environment.supervisor()::halt);
    stalledNodes = new StalledNodes(directory);
    compactor = new WalCompactor(services.wal(), loops, services.options());
    quarantineCleaner = new QuarantineCleaner(loops, storage, services);
    verificationRecorder = new VerificationRecorder(loops, services, loop.nanoTime());
    syncDelay = new SyncDelayMeter(services.wal(), loop::nanoTime);
    balancer = new Balancer(loops, services, resources, failureDetector);
  }

  public void handleTick() {
    if (services.lifecycle().isStopped()) {
      return;
    }
    long tick = ++tickCount;
    failureDetector.handleTick();
    topicReports.handleTick();
    detectStalledDisk();
    stalledNodes.handleTick(loop.nanoTime());
    if (tick % TICKS_PER_MAINTENANCE == 0) {
      verificationRecorder.handleTick(loop.nanoTime());
      services.reachability().refresh(tick);
      resources.handleTick();

      stallGuard.handleTick(loop.nanoTime());
      if (stallGuard.checkLongCall()) {
        directory.recordLongCall(directory.getOwnNodeId(), loop.nanoTime());
        failureDetector.broadcast(new ControlMessage.LongCallRunning());
      }
      compactor.handleTick(services.admission().getStatus());
    }
    if (tick % TICKS_PER_WAL_TICK == 0) {
      services.wal().handleTick();
      quarantineCleaner.handleTick(resources.getTopicReading().needsSpace());
    }
    if (tick % TICKS_PER_FILE_COUNT == 0 && services.unchosenFiles().getFileCount() > 0) {
      services.runInBackground(services.unchosenFiles()::countFiles);
    }
    boolean isRoundDue = tick % Timeouts.CONTROL_TICKS_PER_FAILURE_TIMEOUT == 0;
    balancer.handleTick(syncDelay.sampleDelay(), isRoundDue);
    if (isRoundDue) {
      services.transferBudget().adjustRate(computeCommitLatencyNanos());
      services.catchUpBudget().adjustRate(computeCommitLatencyNanos());
    }

    loop.schedule(services.timeouts().getControlTickNanos(), this::handleTick);
  }

  public StalledNodes getStalledNodes() {
    return stalledNodes;
  }

  /** Returns how long this process has run since the WAL began to wait for a sync. Thread-safe. */
  public Duration getSyncStall() {
    return Duration.ofNanos(stalledTickCount * services.timeouts().getControlTickNanos());
  }

  public SyncDelayMeter getSyncDelay() {
    return syncDelay;
  }

  public ResourceMonitor getResources() {
    return resources;
  }

  /** Announces the route of a shard that this node leads or has led. Thread-safe. */
  public void publishRoute(Route route) {
    handleRoute(route);
    loop.execute(() -> failureDetector.broadcast(new ControlMessage.Routes(List.of(route))));
  }

  /** Sends {@code report} of a leader on this node to the others. Thread-safe. */
  public void publishKeys(KeyReport report) {
    loop.execute(() -> failureDetector.broadcast(new ControlMessage.Keys(report)));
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
  public ControlMessage.TopicReport createTopicReport() {
    return topicReports.createReport();
  }

  @Override
  public boolean checkObservation(int observerNodeId, Observation observation) {
    if (storage.isBehind(
        observation.boot().bootCounter(),
        observation.boot().bootId(),
        observation.syncedPosition())) {
      services
          .lifecycle()
          .restartAsSuspect(
              "node %d saw it at boot %d and log position %d, which it no longer has"
                  .formatted(
                      observerNodeId,
                      observation.boot().bootCounter(),
                      observation.syncedPosition()));
    }
    return !services.lifecycle().isStopped();
  }

  @Override
  public void handleLivenessChange(Peer peer) {
    topicReports.handleTick();
    loops.executeOnAll(
        shardLoop -> {
          if (!peer.isAlive()) {
            shardLoop.getHosts().forEach(host -> host.handleNodeFailure(peer.getNodeId()));
          }
        });
    networkLoop.handleLivenessChange();
    if (peer.isAlive()) {
      stallGuard
          .listRefusals(loop.nanoTime())
          .forEach(refusal -> failureDetector.send(peer.getNodeId(), refusal));
    }
    if (peer.isAlive() && peer.getResolvedAddress() != null) {
      networkLoop.handleAddressChange();
    }
  }

  @Override
  public void handleMessage(int sourceNodeId, ControlMessage message) {
    if (message instanceof ControlMessage.Routes routes) {
      handleRoutes(routes.routes(), sourceNodeId);
    } else if (message instanceof ControlMessage.Keys keys) {
      services.keyTable().recordReport(keys.report(), loop.nanoTime());
    } else if (message instanceof ControlMessage.DescriptorChanged changed) {
      onDescriptor.accept(changed.descriptor());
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

  @Override
  public void handleLateRoutes(List<Route> routes) {
    handleRoutes(routes, /* runningSourceId= */ null);
  }

  /** Takes in routes from a peer. One may name a node as leader from before its restart. */
  private void handleRoutes(List<Route> routes, @Nullable Integer runningSourceId) {
    List<Route> resignations = new ArrayList<>();
    List<Route> newRoutes = new ArrayList<>();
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
      if (handleRoute(isOutdatedClaim ? route.withoutLeader() : route) && !isOutdatedClaim) {
        newRoutes.add(route);
      }
    }
    newRoutes.stream()
        .map(Route::leader)
        .filter(leaderId -> leaderId != null && !leaderId.equals(runningSourceId))
        .distinct()
        .forEach(leaderId -> returnToLeader(leaderId, newRoutes));
    if (!resignations.isEmpty()) {
      failureDetector.broadcast(new ControlMessage.Routes(resignations));
    }
  }

  /**
   * Sends {@code nodeId} those of {@code routes} that name it as leader. They may come from an
   * earlier process of that node, and have arrived after its restart. Only it can withdraw them. If
   * it is not connected, the next control link starts with all routes.
   */
  private void returnToLeader(int nodeId, List<Route> routes) {
    List<Route> ledRoutes = routes.stream().filter(route -> route.isLedBy(nodeId)).toList();
    if (!ledRoutes.isEmpty()) {
      failureDetector.send(nodeId, new ControlMessage.Routes(ledRoutes));
    }
  }

  /** Starts to use {@code descriptor}, which is durable, and tells peers and clients. */
  public void publishDescriptor(ClusterDescriptor descriptor) {
    directory.setDescriptor(descriptor);
    failureDetector.broadcast(new ControlMessage.DescriptorChanged(descriptor));
    networkLoop.handleAddressChange();
  }

  /** Returns whether {@code route} was newer than the known one. */
  private boolean handleRoute(Route route) {
    boolean isNewer = services.routes().update(route);
    if (isNewer) {
      loops.executeOnAll(shardLoop -> shardLoop.handleRoute(route));
      networkLoop.handleRoute(route.shard());
    }
    return isNewer;
  }

  private long computeCommitLatencyNanos() {
    return loops.getLoops().stream()
            .mapToLong(shardLoop -> shardLoop.getReading().commitLatencyNanos())
            .sum()
        / loops.getLoops().size();
  }

  private void detectStalledDisk() {
    long syncedPosition = getSyncedPosition();
    boolean isWaiting =
        syncedPosition == lastSyncedPosition && services.wal().getEndPosition() > syncedPosition;
    long count = isWaiting ? stalledTickCount + 1 : 0;
    stalledTickCount = count;
    lastSyncedPosition = syncedPosition;
    boolean isStalled = count > STALLED_TICK_COUNT;
    if (isStalled && !directory.isDegraded()) {
      LOGGER.warn("the log sync has stalled; handing shards over");
    }
    directory.setDegraded(isStalled);
  }
}
