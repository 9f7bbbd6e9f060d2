package lockstep.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import lockstep.cluster.Route;
import lockstep.exchange.Exchange;
import lockstep.exchange.LoopPort;
import lockstep.exchange.MessageKind;
import lockstep.exchange.Outbox;
import lockstep.gateway.ForwardedClients;
import lockstep.memory.MemoryBudget;
import lockstep.metrics.ActivityCounters;
import lockstep.protocol.ClientMessage;
import lockstep.replica.context.LoopMeter;
import lockstep.replica.context.NodeServices;
import lockstep.replica.context.OutputBatch;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.context.ReplicaMessage;
import lockstep.shard.ClientEndpoint;
import lockstep.transport.EventLoop;
import lockstep.wire.MalformedDataException;
import lockstep.wire.WireReader;

/**
 * Drives the shards of one event loop. A cycle passes every waiting input to its shard, and ends by
 * closing one entry per shard and handing the {@link OutputBatch} to the exchange.
 */
public final class ShardLoop
    implements Executor, LoopPort.Receiver, ForwardedClients.Host, OutputBatch.Driver {
  private final int index;
  private final NodeServices services;
  private final LoopPort port;
  private final OutputBatch batch;
  private final ReplicaContext context;
  private final LoopMeter meter;
  private final ForwardedClients clients;
  private final List<ShardHost> hosts = new ArrayList<>();

  /** Shared by all loops. The exchange passes each only the messages of its own shards. */
  private final List<ShardHost> hostsByShard;

  ShardLoop(int index, NodeServices services, Exchange exchange, List<ShardHost> hostsByShard) {
    this.index = index;
    this.services = services;
    this.hostsByShard = hostsByShard;
    EventLoop eventLoop = services.environment().shardLoops().get(index);
    port = exchange.addPort(eventLoop, this);
    batch = new OutputBatch(port, services);
    context = new ReplicaContext(eventLoop, services, batch, this::executeSlowCall);
    meter = context.getMeter();
    clients = new ForwardedClients(this);
  }

  private void executeSlowCall(Runnable task) {
    clients.executeSlowCall(task);
  }

  ShardHost addHost(int shard) {
    ShardHost host = new ShardHost(shard, context);
    hosts.add(host);
    return host;
  }

  public List<ShardHost> getHosts() {
    return hosts;
  }

  /** Thread-safe. */
  public LoopMeter.Reading getReading() {
    return meter.getReading();
  }

  /** Thread-safe. */
  public boolean hasBacklog(long nowNanos) {
    return meter.hasBacklog(nowNanos);
  }

  public ActivityCounters getActivity() {
    return batch.getActivity();
  }

  @Override
  public void handleMessage(int sourceNodeId, MessageKind kind, int address, WireReader body) {
    if (services.lifecycle().isStopped()) {
      return;
    }
    if (kind == MessageKind.LINK_MESSAGES) {
      meter.startWork(address);
      hostsByShard.get(address).receiveLinkMessages(body);
      return;
    } else if (kind != MessageKind.REPLICA_MESSAGE) {
      clients.handleMessage(sourceNodeId, kind, address, body);
      return;
    }
    ReplicaMessage message = ReplicaMessage.CODEC.read(body);
    if (message.shard() != address) {
      throw new MalformedDataException("expected shard " + address + ", found " + message.shard());
    }
    meter.startWork(address);
    hostsByShard.get(address).step(sourceNodeId, message);
  }

  @Override
  public boolean dispatch(ClientEndpoint client, ClientMessage.ShardMessage message) {
    meter.startWork(message.shard());
    return hostsByShard.get(message.shard()).step(client, message);
  }

  @Override
  public void runAfterWaitingInputs(int shard, Runnable task) {
    Objects.requireNonNull(hostsByShard.get(shard).getLeadership()).runAfterWaitingInputs(task);
  }

  @Override
  public void handleConnectionChange(int nodeId, boolean isConnected) {
    clients.removeGateway(nodeId);
    if (isConnected && !services.lifecycle().isStopped()) {
      hosts.forEach(host -> host.handleNodeConnected(nodeId));
      for (Route route : services.routes().getRoutes()) {
        if (route.isLedBy(nodeId)) {
          hosts.forEach(host -> host.handleLinkReset(route.shard()));
        }
      }
    }
  }

  public void handleRoute(Route route) {
    hosts.stream().filter(host -> host.getShard() == route.shard()).forEach(ShardHost::handleRoute);
    if (route.leader() != null) {
      hosts.forEach(host -> host.handleLinkReset(route.shard()));
    }
  }

  void handleTick() {
    recordIfDrained();
    batch.handleTick();
    meter.handleTick(
        shard -> hostsByShard.get(shard).getLeadership() != null,
        getActivity().getCommitLatencies());
    clients.handleTick();
    context.getTimers().runDueTimers();
    hosts.forEach(ShardHost::handleTick);
    schedule(meter.scheduleTick(), this::handleTick);
  }

  @Override
  public boolean finishCycle() {
    if (services.lifecycle().isStopped()) {
      return false;
    }
    for (int index = 0; index < hosts.size(); index++) {
      hosts.get(index).stepLinkMessages();
    }
    meter.startWork(LoopMeter.SHARED);
    clients.handleEndOfCycle();
    boolean isSyncNeeded = batch.finishCycle(this);
    readClock();
    recordIfDrained();
    return isSyncNeeded;
  }

  private void recordIfDrained() {
    if (!port.hasInput() && !clients.hasWaitingWork()) {
      meter.recordDrained();
    }
  }

  @Override
  public void handleSynced(int shard, long syncedPosition) {
    hostsByShard.get(shard).handleSynced(syncedPosition);
  }

  @Override
  public boolean isAwaitingSync(int shard) {
    return hostsByShard.get(shard).isAwaitingSync();
  }

  @Override
  public void flushShard(int shard) {
    hostsByShard.get(shard).flush();
  }

  /** Called on the thread that writes the WAL, after each sync. */
  public void notifySynced() {
    batch.notifySynced();
  }

  /** Thread-safe. */
  @Override
  public void execute(Runnable task) {
    context.execute(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    context.schedule(delayNanos, task);
  }

  @Override
  public long readClock() {
    return context.readClock();
  }

  @Override
  public long nanoTime() {
    return context.nanoTime();
  }

  @Override
  public boolean hasInput() {
    return port.hasInput();
  }

  @Override
  public int getIndex() {
    return index;
  }

  @Override
  public int getOwnNodeId() {
    return services.directory().getOwnNodeId();
  }

  @Override
  public Outbox getOutbox() {
    return port.getOutbox();
  }

  @Override
  public MemoryBudget getMemory() {
    return services.memory();
  }
}
