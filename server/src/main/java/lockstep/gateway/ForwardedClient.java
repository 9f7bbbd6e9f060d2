package lockstep.gateway;

import java.util.ArrayDeque;
import lockstep.memory.MemoryAccount;
import lockstep.memory.MemoryBudget;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ServerMessage;
import lockstep.shard.ClientEndpoint;
import org.jspecify.annotations.Nullable;

/**
 * One client as the shards of one loop see it. Its messages are handled in order, within its share
 * of the loop. Confined to that loop.
 */
public final class ForwardedClient implements ClientEndpoint {
  /** The time of a put counts this often, so that finishing tasks goes before adding them. */
  private static final int PUT_WEIGHT = 4;

  private record Input(ClientMessage.ShardMessage message, int cost) {}

  final ForwardedOutput output;

  private final ForwardedClients.Host loop;
  private final String host;
  private final boolean isRemote;
  private final ArrayDeque<Input> backlog = new ArrayDeque<>(0);

  /** The work on earlier messages than those of {@link #backlog}. */
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>(0);

  private final ClientScheduler.Share share;
  private final ClientClock clock = new ClientClock();

  /** The waiting messages of another node's client. This node's gateway counts its own. */
  private final MemoryAccount waitingInputs;

  private long lastActivityNanos;
  private boolean isRunning;
  private boolean isOpen = true;
  private boolean hasDisconnected;
  ForwardedClients.@Nullable DisconnectionGroup disconnectionGroup;

  ForwardedClient(
      ForwardedClients.Host loop,
      ClientScheduler scheduler,
      int gatewayNodeId,
      long clientId,
      String host) {
    this.loop = loop;
    this.host = host;
    share = scheduler.createShare(this::runNextWork);
    isRemote = gatewayNodeId != loop.getOwnNodeId();
    output = new ForwardedOutput(loop, gatewayNodeId, clientId);
    waitingInputs = loop.getMemory().openAccount(MemoryBudget.Use.INPUTS);
    lastActivityNanos = loop.nanoTime();
  }

  /** Sends {@code message}, which the leader of {@code shard} has released, after earlier ones. */
  public void send(int shard, ServerMessage message) {
    if (isOpen) {
      output.send(shard, message);
    }
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  @Override
  public boolean hasDisconnected() {
    return hasDisconnected;
  }

  @Override
  public int countSimultaneousDisconnections() {
    return disconnectionGroup == null ? 1 : disconnectionGroup.clientCount;
  }

  @Override
  public long getLastActivityNanos() {
    return lastActivityNanos;
  }

  @Override
  public boolean isCongested() {
    return output.isCongested();
  }

  @Override
  public String getHost() {
    return host;
  }

  @Override
  public void addHeldBytes(long bytes) {
    output.addWaitingBytes(bytes);
  }

  @Override
  public long measureAgeMillis(ClientMessage.Timed message) {
    return clock.measureAgeMillis(message.sentMillis(), loop.nanoTime());
  }

  @Override
  public void execute(Runnable task) {
    if (isOpen) {
      tasks.add(task);
      if (!isRunning) {
        requestTurn();
      }
    }
  }

  void markActive() {
    lastActivityNanos = loop.nanoTime();
  }

  void handleTick() {
    clock.handleTick(!backlog.isEmpty());
    output.handleTick();
  }

  /** Drops the messages that wait in either direction. A client that is alive repeats them. */
  void close(boolean hasDisconnected) {
    if (hasDisconnected) {
      // The end of a session also stops its transactions that have been admitted.
      backlog.stream()
          .map(Input::message)
          .filter(ClientMessage.CloseSession.class::isInstance)
          .forEach(message -> loop.dispatch(this, message));
    }
    isOpen = false;
    this.hasDisconnected = hasDisconnected;
    if (hasDisconnected) {
      markActive();
    }
    backlog.clear();
    tasks.clear();
    waitingInputs.close();
    output.close();
  }

  void addMessage(ClientMessage.ShardMessage message, int cost) {
    markActive();
    // Before JDK 23, checking a class against a second interface writes a field that all threads
    // read.
    ClientMessage.Timed timed = null;
    if (message instanceof ClientMessage.Request request) {
      timed = request;
    } else if (message instanceof ClientMessage.Query query) {
      timed = query;
    }
    if (timed != null && timed.hasDeadline()) {
      clock.recordArrival(timed.sentMillis(), loop.nanoTime());
    }
    if (isRemote && waitingInputs.isFull() && waitingInputs.getPool().isExhausted()) {
      // Only gateways can pause a client, and together they can send more than fits here.
      output.addHandledCost(message.shard(), cost);
      send(message.shard(), new ServerMessage.NotLeader(message.shard()));
    } else if (backlog.isEmpty() && share.canRunNow() && !output.isOverloaded()) {
      dispatch(message, cost);
    } else {
      requestTurn();
      countWaitingInput(cost);
      backlog.add(new Input(message, cost));
    }
  }

  private void countWaitingInput(int cost) {
    if (isRemote) {
      waitingInputs.addBytes(cost);
    }
  }

  private void requestTurn() {
    share.requestTurn(
        tasks.isEmpty() && output.isOverloaded() ? ClientConnection.RETRY_DELAY_NANOS : 0);
  }

  private void runNextWork() {
    if (!tasks.isEmpty()) {
      long startNanos = startWork();
      tasks.remove().run();
      finishWork(startNanos, 1);
    } else if (!backlog.isEmpty() && !output.isOverloaded()) {
      Input input = backlog.remove();
      countWaitingInput(-input.cost());
      dispatch(input.message(), input.cost());
    } else if (!backlog.isEmpty()) {
      requestTurn();
    }
  }

  private long startWork() {
    isRunning = true;
    return loop.nanoTime();
  }

  private void finishWork(long startNanos, int weight) {
    isRunning = false;
    share.chargeWork(startNanos, weight);
    if (!tasks.isEmpty() || !backlog.isEmpty()) {
      requestTurn();
    }
  }

  private void dispatch(ClientMessage.ShardMessage message, int cost) {
    long startNanos = startWork();
    int shard = message.shard();
    if (loop.dispatch(this, message)) {
      output.addHandledCost(shard, cost);
    } else {
      countWaitingInput(cost);
      loop.runAfterWaitingInputs(
          shard,
          () -> {
            if (isOpen) {
              countWaitingInput(-cost);
              output.addHandledCost(shard, cost);
            }
          });
    }
    boolean isPut = message instanceof ClientMessage.Request request && request.operation().isPut();
    finishWork(startNanos, isPut ? PUT_WEIGHT : 1);
  }
}
