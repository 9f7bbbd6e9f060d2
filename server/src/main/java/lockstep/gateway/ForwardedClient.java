package lockstep.gateway;

import java.time.Duration;
import java.util.ArrayDeque;
import lockstep.memory.MemoryAccount;
import lockstep.memory.MemoryBudget;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ServerMessage;
import lockstep.shard.ClientEndpoint;

/**
 * One client as the shards of one loop see it. Its messages are handled in order, and after a time
 * slice of work for it the loop serves the others first. Confined to that loop.
 */
public final class ForwardedClient implements ClientEndpoint {
  /** Work for one client or one input after which the loop serves the others. */
  public static final long TIME_SLICE_NANOS = Duration.ofMillis(2).toNanos();

  private record Input(ClientMessage.ShardMessage message, int cost) {}

  final ForwardedOutput output;

  private final ForwardedClients.Host loop;
  private final String host;
  private final boolean isRemote;
  private final ArrayDeque<Input> backlog = new ArrayDeque<>(0);

  /** The waiting messages of another node's client. This node's gateway counts its own. */
  private final MemoryAccount waitingInputs;

  private long usedNanos;
  private long lastActivityNanos;
  private boolean isOpen = true;
  private boolean hasDisconnected;

  ForwardedClient(ForwardedClients.Host loop, int gatewayNodeId, long clientId, String host) {
    this.loop = loop;
    this.host = host;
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

  void markActive() {
    lastActivityNanos = loop.nanoTime();
  }

  void handleTick() {
    if (backlog.isEmpty()) {
      usedNanos = 0;
    }
    output.handleTick();
  }

  /** Drops the messages that wait in either direction. A client that is alive repeats them. */
  void close(boolean hasDisconnected) {
    isOpen = false;
    this.hasDisconnected = hasDisconnected;
    if (hasDisconnected) {
      markActive();
    }
    backlog.clear();
    waitingInputs.close();
    output.close();
  }

  void addMessage(ClientMessage.ShardMessage message, int cost) {
    markActive();
    if (isRemote && waitingInputs.isFull() && waitingInputs.getPool().isExhausted()) {
      // Only gateways can pause a client, and together they can send more than fits here.
      output.addHandledCost(message.shard(), cost);
      send(message.shard(), new ServerMessage.NotLeader(message.shard()));
    } else if (backlog.isEmpty() && canDispatch()) {
      dispatch(message, cost);
    } else {
      if (backlog.isEmpty()) {
        scheduleBacklog();
      }
      countWaitingInput(cost);
      backlog.add(new Input(message, cost));
    }
  }

  private void countWaitingInput(int cost) {
    if (isRemote) {
      waitingInputs.addBytes(cost);
    }
  }

  private boolean canDispatch() {
    return usedNanos < TIME_SLICE_NANOS && !output.isOverloaded();
  }

  private void scheduleBacklog() {
    loop.schedule(
        output.isOverloaded() ? ClientConnection.RETRY_DELAY_NANOS : 1, this::dispatchBacklog);
  }

  private void dispatchBacklog() {
    usedNanos = 0;
    while (!backlog.isEmpty() && canDispatch()) {
      Input input = backlog.remove();
      countWaitingInput(-input.cost());
      dispatch(input.message(), input.cost());
    }
    if (!backlog.isEmpty()) {
      scheduleBacklog();
    }
  }

  private void dispatch(ClientMessage.ShardMessage message, int cost) {
    long startNanos = loop.nanoTime();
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
    usedNanos += loop.readClock() - startNanos;
  }
}
