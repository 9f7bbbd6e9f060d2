package lockstep.node;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import lockstep.cluster.Route;
import lockstep.cluster.Shortage;
import lockstep.metrics.Activity;
import lockstep.peer.Peer;
import lockstep.peer.PeerHello.Boot;
import lockstep.peer.PeerLane;
import lockstep.peer.WitnessedCodec;
import lockstep.protocol.ServerMessage;
import lockstep.replica.Leadership;
import lockstep.replica.NodeServices;
import lockstep.replica.ReplicaContext;
import lockstep.replica.ReplicaMessage;
import lockstep.replica.ShardHost;
import lockstep.replica.WalRecord;
import lockstep.shard.ClientEndpoint;
import lockstep.transport.Connection;
import lockstep.transport.EventLoop;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;

/**
 * One event loop and the shards that it owns. A cycle handles every input that is waiting, and ends
 * by closing one entry per shard, requesting one sync and sending one batch to each other loop.
 */
final class ShardLoop implements ReplicaContext, PeerLane.Host<ReplicaMessage> {
  /** Work for one client or one input after which the loop serves the others. */
  static final long TIME_SLICE_NANOS = Duration.ofMillis(2).toNanos();

  private static final int TICKS_PER_FAILURE_TIMEOUT = 5;
  private static final int MAX_CONCURRENT_FETCHES = 2;

  /** A commit waits for about three polls of busy loops, which add at most half to its latency. */
  private static final int POLLS_PER_COMMIT = 6;

  private static final long MAX_POLL_INTERVAL_NANOS = Duration.ofMillis(3).toNanos();

  private final int index;
  private final EventLoop eventLoop;
  private final Executor backgroundExecutor;
  private final ClusterNode node;
  private final NodeServices services;
  private final Random random;
  private final PeerLane<ReplicaMessage> lane;
  private final LogWriter logWriter;
  private final ClientBroadcaster broadcaster;
  private final Activity activity = new Activity();
  private final CommitLatencyEstimator commitLatency =
      new CommitLatencyEstimator(activity.getCommitLatencies());
  private final List<ShardHost> hosts = new ArrayList<>();
  private final List<Leadership> unflushedLeaders = new ArrayList<>();

  /** Tasks for each loop, this one included, that leave at the end of the cycle. */
  private final List<List<Runnable>> mailboxes = new ArrayList<>();

  private final Runnable endCycleTask = this::endCycle;
  private final Runnable syncedTask = this::handleSynced;
  private final AtomicBoolean isSyncedTaskQueued = new AtomicBoolean();

  private long nowNanos;
  private long nextRebalanceNanos;
  private long unsyncedBytes;
  private boolean isGrowthPaused;
  private boolean isEndOfCycleQueued;

  ShardLoop(int index, NodeEnvironment environment, ClusterNode node, NodeServices services) {
    this.index = index;
    this.eventLoop = environment.getWorkerLoops().get(index);
    this.backgroundExecutor = environment.backgroundExecutor();
    this.node = node;
    this.services = services;
    random = new Random(environment.random().nextLong());
    logWriter = new LogWriter(services.wal(), services.directory().getDescriptor().shardCount());
    lane = new PeerLane<>(eventLoop, environment.network(), index + 1, services.directory(), this);
    broadcaster =
        new ClientBroadcaster(services.directory().getOwnNodeId(), this::sendToAllClients);
    environment.getWorkerLoops().forEach(loop -> mailboxes.add(new ArrayList<>()));
    nextRebalanceNanos = readClock();
  }

  int getIndex() {
    return index;
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  List<ShardHost> getHosts() {
    return hosts;
  }

  /** Updates and returns {@link #nanoTime}. Every frame and task starts with it. */
  long readClock() {
    nowNanos = eventLoop.nanoTime();
    return nowNanos;
  }

  /** Runs {@code task} on {@code target} with the other tasks that this cycle has for it. */
  void forward(ShardLoop target, Runnable task) {
    mailboxes.get(target.index).add(task);
    queueEndOfCycle();
  }

  Session openReplicationSession(Connection connection, Boot peerBoot) {
    Consumer<WireReader> receiver = lane.addAccepted(connection, peerBoot);
    return new Session() {
      @Override
      public void handleFrame(WireReader frame) {
        receiver.accept(frame);
      }

      @Override
      public void handleClose() {
        lane.removeAccepted(connection);
      }
    };
  }

  @Override
  public Codec<ReplicaMessage> createCodec() {
    return WitnessedCodec.createForSender(ReplicaMessage.CODEC, services.wal()::getSyncedPosition);
  }

  @Override
  public Consumer<WireReader> createReceiver(Boot peerBoot) {
    Codec<ReplicaMessage> codec =
        WitnessedCodec.createForReceiver(
            ReplicaMessage.CODEC, node.getWitness().getRecord(peerBoot));
    return frame -> {
      readClock();
      while (frame.hasRemaining() && !node.getLifecycle().isStopped()) {
        dispatch(peerBoot.nodeId(), codec.read(frame));
      }
    };
  }

  /** Hands a message that this loop received to the host of its shard. */
  private void dispatch(int sourceNodeId, ReplicaMessage message) {
    ShardLoop owner = node.getOwner(message.shard());
    if (owner == this) {
      node.getHost(message.shard()).handleMessage(sourceNodeId, message);
    } else {
      forwardMessage(sourceNodeId, message);
    }
  }

  void handleTick() {
    isGrowthPaused = false;
    unsyncedBytes = services.wal().getEndPosition() - services.wal().getSyncedPosition();
    commitLatency.handleTick();
    eventLoop.setPollInterval(
        Math.min(getCommitLatencyNanos() / POLLS_PER_COMMIT, MAX_POLL_INTERVAL_NANOS));
    refreshLane();
    lane.spaceFrames(getCommitLatencyNanos());
    hosts.forEach(ShardHost::handleTick);
    schedule(services.timeouts().failureNanos() / TICKS_PER_FAILURE_TIMEOUT, this::handleTick);
  }

  /** A loop without shards sends nothing to peers. */
  private void refreshLane() {
    if (!hosts.isEmpty()) {
      lane.refreshConnections();
    }
  }

  void handleLivenessChange(Peer peer) {
    refreshLane();
    if (!peer.isAlive()) {
      hosts.forEach(host -> host.handleNodeFailure(peer.getNodeId()));
    }
  }

  @Override
  public void handleNodeConnected(int nodeId) {
    execute(() -> resumeSending(nodeId));
  }

  private void resumeSending(int nodeId) {
    hosts.forEach(host -> host.handleNodeConnected(nodeId));
    for (Route route : services.routes().getRoutes()) {
      if (route.isLedBy(nodeId)) {
        hosts.forEach(host -> host.handleLinkReset(route.shard()));
      }
    }
  }

  /** The owner pushes a route to clients, so that it follows the old leader's last replies. */
  void handleRoute(Route route) {
    if (node.getOwner(route.shard()) == this) {
      node.getHost(route.shard()).handleRoute();
      broadcaster.pushRoute(route);
    }
    if (route.leader() != null) {
      hosts.forEach(host -> host.handleLinkReset(route.shard()));
    }
  }

  /** Called on the thread that writes the log, after each sync. */
  void notifySynced() {
    if (logWriter.hasUnsyncedRecords() && isSyncedTaskQueued.compareAndSet(false, true)) {
      execute(syncedTask);
    }
  }

  @Override
  public void broadcastToClients(ServerMessage.BusyKeys message) {
    broadcaster.pushBusyKeys(message, node.getClients().getClients().size(), nowNanos);
  }

  private void sendToAllClients(ServerMessage message) {
    node.getClients().getClients().forEach(client -> client.send(this, message));
  }

  @Override
  public NodeServices getServices() {
    return services;
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public long nextRandom(long bound) {
    return random.nextLong(bound);
  }

  @Override
  public void execute(Runnable task) {
    eventLoop.execute(() -> runTask(task));
  }

  @Override
  public void executeAfterIo(Runnable task) {
    schedule(1, task);
  }

  @Override
  public <T> void runInBackground(IoTask<T> task, Consumer<T> onResult) {
    backgroundExecutor.execute(
        () -> {
          try {
            T result = task.run();
            execute(() -> onResult.accept(result));
          } catch (IOException e) {
            node.getLifecycle().handleIoFailure(e);
          }
        });
  }

  @Override
  public Executor getBackgroundExecutor() {
    return backgroundExecutor;
  }

  @Override
  public long save(ShardHost host, WalRecord record) {
    queueEndOfCycle();
    long position = logWriter.append(host, record);
    isGrowthPaused = position > node.getControl().getResources().getPositionLimit();
    return position;
  }

  @Override
  public long getCommitLatencyNanos() {
    return commitLatency.getLatencyNanos();
  }

  @Override
  public long getUnsyncedBytes() {
    return unsyncedBytes;
  }

  @Override
  public void scheduleFlush(Leadership leadership) {
    unflushedLeaders.add(leadership);
    queueEndOfCycle();
  }

  @Override
  public void sendToNode(int nodeId, ReplicaMessage message) {
    if (nodeId == services.directory().getOwnNodeId()) {
      forwardMessage(nodeId, message);
    } else {
      lane.send(nodeId, message);
    }
  }

  @Override
  public void sendToClient(ClientEndpoint client, ServerMessage message) {
    activity.countOutput(message);
    ((ClientSession) client).send(this, message);
  }

  @Override
  public void publishRoute(Route route) {
    node.getControl().publishRoute(route);
  }

  @Override
  public boolean isShardReachable(int shard) {
    return node.getControl().isShardReachable(shard);
  }

  @Override
  public Map<Integer, Shortage> getShortages() {
    return node.getControl().getResources().getShortagesByShard();
  }

  @Override
  public boolean isHeapScarce() {
    return node.getControl().getResources().isHeapScarce();
  }

  @Override
  public boolean isGrowthPaused() {
    return isGrowthPaused;
  }

  @Override
  public boolean isTimeSliceUsed() {
    return eventLoop.nanoTime() - nowNanos > TIME_SLICE_NANOS;
  }

  @Override
  public Activity getActivity() {
    return activity;
  }

  @Override
  public boolean tryStartRebalance() {
    boolean isAllowed = nowNanos - nextRebalanceNanos >= 0;
    if (isAllowed) {
      nextRebalanceNanos = nowNanos + 2 * services.timeouts().failureNanos();
    }
    return isAllowed;
  }

  @Override
  public boolean canFetchSnapshot() {
    return hosts.stream().filter(ShardHost::isFetchingSnapshot).count() < MAX_CONCURRENT_FETCHES;
  }

  @Override
  public void reportSuspectDisk(String reason) {
    node.getLifecycle().restartAsSuspect(reason);
  }

  private void forwardMessage(int sourceNodeId, ReplicaMessage message) {
    ShardLoop owner = node.getOwner(message.shard());
    forward(owner, () -> node.getHost(message.shard()).handleMessage(sourceNodeId, message));
  }

  void schedule(long delayNanos, Runnable task) {
    eventLoop.schedule(delayNanos, () -> runTask(task));
  }

  private void runTask(Runnable task) {
    if (!node.getLifecycle().isStopped()) {
      readClock();
      task.run();
    }
  }

  private void queueEndOfCycle() {
    if (!isEndOfCycleQueued) {
      isEndOfCycleQueued = true;
      eventLoop.executeAtEndOfCycle(endCycleTask);
    }
  }

  private void endCycle() {
    // A flush can resume waiting inputs, which add to the list.
    for (int position = 0; position < unflushedLeaders.size(); position++) {
      unflushedLeaders.get(position).flush();
    }
    unflushedLeaders.clear();
    logWriter.requestSync();
    for (int target = 0; target < mailboxes.size(); target++) {
      List<Runnable> tasks = mailboxes.get(target);
      if (!tasks.isEmpty()) {
        mailboxes.set(target, new ArrayList<>());
        node.getLoops().get(target).execute(() -> tasks.forEach(Runnable::run));
      }
    }
    isEndOfCycleQueued = false;
  }

  private void handleSynced() {
    isSyncedTaskQueued.set(false);
    logWriter.reportSyncedRecords();
  }
}
