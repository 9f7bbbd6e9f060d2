package lockstep.node;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import lockstep.cluster.Route;
import lockstep.cluster.TransferBudget;
import lockstep.exchange.LoopPort;
import lockstep.exchange.MessageKind;
import lockstep.exchange.Outbox;
import lockstep.gateway.ForwardedClient;
import lockstep.gateway.ForwardedClients;
import lockstep.memory.ResourcePressure;
import lockstep.metrics.ActivityCounters;
import lockstep.peer.Peer;
import lockstep.protocol.ServerMessage;
import lockstep.replica.Leadership;
import lockstep.replica.NodeServices;
import lockstep.replica.ReplicaContext;
import lockstep.replica.ReplicaMessage;
import lockstep.replica.ShardHost;
import lockstep.replica.WalRecord;
import lockstep.shard.ClientEndpoint;
import lockstep.transport.EventLoop;
import lockstep.wire.MalformedDataException;
import lockstep.wire.WireReader;

/**
 * One event loop and the shards that it owns. A cycle handles every input that is waiting, and ends
 * by closing one entry per shard and handing its messages to the exchange.
 */
final class ShardLoop implements ReplicaContext, LoopPort.Receiver {

  private final int index;
  private final EventLoop eventLoop;
  private final Executor backgroundExecutor;
  private final ClusterNode node;
  private final NodeServices services;
  private final Random random;
  private final LoopPort port;
  private final ForwardedClients clients;
  private final LogWriter logWriter;
  private final LoopMeter meter;
  private final long tickNanos;
  private final ActivityCounters activity = new ActivityCounters();
  private final CommitLatencyEstimator commitLatency =
      new CommitLatencyEstimator(activity.getCommitLatencies());
  private final List<ShardHost> hosts = new ArrayList<>();
  private final List<Leadership> unflushedLeaders = new ArrayList<>();

  private long nowNanos;
  private long unsyncedBytes;
  private boolean isGrowthPaused;

  ShardLoop(int index, NodeEnvironment environment, ClusterNode node, NodeServices services) {
    this.index = index;
    this.eventLoop = environment.shardLoops().get(index);
    this.backgroundExecutor = environment.backgroundExecutor();
    this.node = node;
    this.services = services;
    random = new Random(environment.random().nextLong());
    int shardCount = services.directory().getDescriptor().shardCount();
    logWriter = new LogWriter(services.wal(), shardCount);
    tickNanos = services.timeouts().getShardTickNanos();
    meter = new LoopMeter(eventLoop, shardCount, tickNanos);
    port = node.getNetworkLoop().getExchange().addPort(eventLoop, this);
    clients = new ForwardedClients(new ClientDispatcher(this, node));
    readClock();
  }

  int getIndex() {
    return index;
  }

  Outbox getOutbox() {
    return port.getOutbox();
  }

  LoopMeter getMeter() {
    return meter;
  }

  boolean hasInput() {
    return port.hasInput();
  }

  List<ShardHost> getHosts() {
    return hosts;
  }

  /** Updates and returns {@link #nanoTime}. Every message and task starts with it. */
  @Override
  public long readClock() {
    nowNanos = eventLoop.nanoTime();
    meter.recordClock(nowNanos);
    return nowNanos;
  }

  @Override
  public void handleMessage(int sourceNodeId, MessageKind kind, int address, WireReader body) {
    if (node.getLifecycle().isStopped()) {
      return;
    }
    if (kind != MessageKind.REPLICA_MESSAGE) {
      clients.handleMessage(sourceNodeId, kind, address, body);
      return;
    }
    ReplicaMessage message = ReplicaMessage.CODEC.read(body);
    if (message.shard() != address) {
      throw new MalformedDataException("expected shard " + address + ", found " + message.shard());
    }
    ShardHost host = node.getHost(address);
    meter.startWork(address);
    host.handleMessage(sourceNodeId, message);
  }

  @Override
  public void handleConnectionChange(int nodeId, boolean isConnected) {
    clients.removeGateway(nodeId);
    if (isConnected && !node.getLifecycle().isStopped()) {
      resumeSending(nodeId);
    }
  }

  @Override
  public boolean finishCycle() {
    if (node.getLifecycle().isStopped()) {
      return false;
    }
    meter.startWork(LoopMeter.SHARED);
    clients.handleEndOfCycle();
    logWriter.reportSyncedRecords();
    // A flush can resume waiting inputs, which add to the list.
    for (int position = 0; position < unflushedLeaders.size(); position++) {
      unflushedLeaders.get(position).flush();
    }
    unflushedLeaders.clear();
    readClock();
    return logWriter.takeSyncRequest();
  }

  void handleTick() {
    isGrowthPaused = false;
    unsyncedBytes = services.wal().getEndPosition() - services.wal().getSyncedPosition();
    commitLatency.handleTick();
    port.setCommitLatencyNanos(commitLatency.getLatencyNanos());
    meter.handleTick(hosts, commitLatency.getLatencyNanos());
    clients.handleTick();
    hosts.forEach(ShardHost::handleTick);
    schedule(tickNanos, this::handleTick);
  }

  void handleLivenessChange(Peer peer) {

    if (!peer.isAlive()) {
      hosts.forEach(host -> host.handleNodeFailure(peer.getNodeId()));
    }
  }

  private void resumeSending(int nodeId) {
    hosts.forEach(host -> host.handleNodeConnected(nodeId));
    for (Route route : services.routes().getRoutes()) {
      if (route.isLedBy(nodeId)) {
        hosts.forEach(host -> host.handleLinkReset(route.shard()));
      }
    }
  }

  void handleRoute(Route route) {
    if (node.getOwner(route.shard()) == this) {
      node.getHost(route.shard()).handleRoute();
    }
    if (route.leader() != null) {
      hosts.forEach(host -> host.handleLinkReset(route.shard()));
    }
  }

  /** Called on the thread that writes the log, after each sync. */
  void notifySynced() {
    if (logWriter.hasUnsyncedRecords()) {
      port.requestWakeUp();
    }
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
  public <T> void runInBackground(Executor executor, IoTask<T> task, Consumer<T> onResult) {
    executor.execute(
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
    port.requestEndOfCycle();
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
    port.requestEndOfCycle();
  }

  @Override
  public void sendToNode(int nodeId, ReplicaMessage message) {
    Outbox outbox = port.getOutbox();
    ReplicaMessage.CODEC.write(
        outbox.startMessage(nodeId, MessageKind.REPLICA_MESSAGE, message.shard()), message);
    outbox.finishMessage();
  }

  @Override
  public void sendToClient(int shard, ClientEndpoint client, ServerMessage message) {
    activity.countOutput(message);
    ((ForwardedClient) client).send(shard, message);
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
  public Map<Integer, ResourcePressure> getResourcePressures() {
    return node.getControl().getResources().getShortagesByShard();
  }

  @Override
  public boolean isHeapLow() {
    return node.getControl().getResources().isHeapLow();
  }

  @Override
  public boolean mustUnload(int shard) {
    return node.getControl().getResources().mustUnload(shard);
  }

  @Override
  public boolean isGrowthPaused(int shard) {
    return isGrowthPaused || node.getControl().getResources().isPaused(shard);
  }

  @Override
  public boolean isLogThrottled(int shard) {
    return node.getControl().getResources().isThrottled(shard);
  }

  @Override
  public void countLoggedBytes(int shard, int bytes) {
    node.getControl().getResources().countLoggedBytes(shard, bytes);
  }

  @Override
  public boolean tryReserveEntryBytes(long bytes, boolean isCommitted) {
    return node.getControl().getCatchUpLimit().tryReserveEntryBytes(bytes, isCommitted);
  }

  @Override
  public boolean tryReserveSnapshotBytes(long offset, long bytes) {
    return node.getControl().getCatchUpLimit().tryReserveSnapshotBytes(offset, bytes);
  }

  @Override
  public boolean isLogStalled() {
    return node.getControl().getResources().isLogStalled();
  }

  @Override
  public long measureInputNanos() {
    return eventLoop.nanoTime() - nowNanos;
  }

  @Override
  public void executeSlowCall(Runnable task) {
    clients.executeSlowCall(task);
  }

  @Override
  public ActivityCounters getActivity() {
    return activity;
  }

  @Override
  public long getBusyNanos(int shard) {
    return meter.getBusyNanos(shard);
  }

  @Override
  public TransferBudget getTransferBudget() {
    return node.getControl().getTransferBudget();
  }

  @Override
  public void paceTransfer(int nodeId, long bytes, Runnable onAllowed) {
    boolean isCongested = getOutbox().isCongested(nodeId);
    schedule(1 + getTransferBudget().reserveBytes(bytes, isCongested, nowNanos), onAllowed);
  }

  @Override
  public void reportSuspectDisk(String reason) {
    node.getLifecycle().restartAsSuspect(reason);
  }

  void schedule(long delayNanos, Runnable task) {
    eventLoop.schedule(delayNanos, () -> runTask(task));
  }

  private void runTask(Runnable task) {
    if (!node.getLifecycle().isStopped()) {
      readClock();
      meter.startWork(LoopMeter.SHARED);
      task.run();
      readClock();
    }
  }
}
