package lockstep.gateway;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayDeque;
import java.util.Objects;
import lockstep.memory.MemoryAccount;
import lockstep.memory.MemoryBudget;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.RequestRun;
import lockstep.protocol.ServerMessage;
import lockstep.shard.ClientEndpoint;
import lockstep.wire.MalformedDataException;
import lockstep.wire.SpanBuffer;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * One client as the shards of one loop see it. Its messages are handled in order, within its share
 * of the loop. Confined to that loop.
 */
public final class ForwardedClient implements ClientEndpoint {
  /** The time of a put counts this often, so that finishing tasks goes before adding them. */
  private static final int PUT_WEIGHT = 4;

  /** The time after which a packet's further messages wait for the client's next turn. */
  private static final long TURN_NANOS = 50_000;

  /** A put runs no function, so its time is short, and reading the clock is a part of it. */
  private static final int PUTS_PER_CLOCK_READING = 8;

  /** The unhandled {@code messages} of a packet, which cost {@code cost}. */
  private record Packet(
      int shard, WireReader messages, RequestRun run, int cost, long arrivalNanos) {}

  final ForwardedOutput output;

  private final ForwardedClients.Host loop;
  private final String host;
  private final String principal;
  private final boolean isRemote;
  private final ArrayDeque<Packet> backlog = new ArrayDeque<>(0);

  /** By shard, the packets from the one with a message that waits at that shard's leader. */
  private final Int2ObjectMap<ArrayDeque<Packet>> blockedPackets = new Int2ObjectArrayMap<>();

  /** The work on earlier messages than those of {@link #backlog}. */
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>(0);

  private final ClientScheduler.Share share;
  private final ClientClock clock = new ClientClock();

  /** The waiting messages of another node's client. This node's gateway counts its own. */
  private final MemoryAccount waitingInputs;

  /** The packet whose message is being dispatched, and when its turn started. */
  private @Nullable Packet currentPacket;

  private long turnStartNanos;
  private int turnMessageCount;
  private long lastActivityNanos;
  private boolean isRunning;
  private boolean isOpen = true;
  private boolean hasDisconnected;
  private boolean hasSentMalformedMessage;
  ForwardedClients.@Nullable DisconnectionGroup disconnectionGroup;

  ForwardedClient(
      ForwardedClients.Host loop,
      ClientScheduler scheduler,
      int gatewayNodeId,
      ClientEvent.Opened opening) {
    this.loop = loop;
    host = opening.host();
    principal = opening.principal();
    share = scheduler.createShare(this::runNextWork);
    isRemote = gatewayNodeId != loop.getOwnNodeId();
    output = new ForwardedOutput(loop, gatewayNodeId, opening.clientId());
    waitingInputs = loop.getMemory().openAccount(MemoryBudget.Use.INPUTS);
    lastActivityNanos = loop.nanoTime();
  }

  /** Sends {@code message}, which the leader of {@code shard} has released, after earlier ones. */
  public void send(int shard, ServerMessage message) {
    if (isOpen) {
      output.send(shard, message);
    }
  }

  /** Like {@link #send(int, ServerMessage)}, for a few KiB of encoded messages. */
  public void sendEncoded(int shard, SpanBuffer buffer, int firstSpan, int length) {
    if (isOpen) {
      output.sendEncoded(shard, buffer, firstSpan, length);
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
  public String getPrincipal() {
    return principal;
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
      requestTurnForWork();
    }
  }

  void markActive() {
    lastActivityNanos = loop.nanoTime();
  }

  void handleTick() {
    clock.handleTick(!backlog.isEmpty() || !blockedPackets.isEmpty());
    output.handleTick();
  }

  /** Drops the messages that wait in either direction. A client that is alive repeats them. */
  void close(boolean hasDisconnected) {
    if (hasDisconnected) {
      // The end of a session also stops its transactions that have been admitted.
      blockedPackets.values().forEach(backlog::addAll);
      backlog.forEach(this::dispatchCloseSession);
    }
    isOpen = false;
    this.hasDisconnected = hasDisconnected;
    if (hasDisconnected) {
      markActive();
    }
    backlog.clear();
    blockedPackets.clear();
    tasks.clear();
    waitingInputs.close();
    output.close();
  }

  private void dispatchCloseSession(Packet packet) {
    ClientMessage.ShardMessage message;
    while ((message = readMessage(packet)) != null) {
      if (message instanceof ClientMessage.CloseSession) {
        var unused = loop.dispatch(this, message);
      }
    }
  }

  /** Handles or queues {@code messages}, whose buffer is valid only during this call. */
  void addPacket(int shard, WireReader messages) {
    markActive();
    int cost = Upstreams.computeCost(messages.getRemainingBytes());
    if (isRemote && waitingInputs.isFull() && waitingInputs.getPool().isExhausted()) {
      // Only gateways can pause a client, and together they can send more than fits here.
      output.addHandledCost(shard, cost);
      send(shard, new ServerMessage.NotLeader(shard));
      return;
    }
    long arrivalNanos = loop.nanoTime();
    RequestRun run = new RequestRun();
    if (backlog.isEmpty()
        && share.canRunNow()
        && !output.isOverloaded()
        && dispatchMessages(new Packet(shard, messages, run, cost, arrivalNanos))) {
      output.addHandledCost(shard, cost);
    } else {
      countWaitingInput(cost);
      backlog.add(new Packet(shard, messages.copyRemainder(), run, cost, arrivalNanos));
    }
    requestTurnForWork();
  }

  private void countWaitingInput(int cost) {
    if (isRemote) {
      waitingInputs.addBytes(cost);
    }
  }

  private void requestTurnForWork() {
    if (!isRunning && (!tasks.isEmpty() || !backlog.isEmpty())) {
      share.requestTurn(
          tasks.isEmpty() && output.isOverloaded() ? ClientConnection.RETRY_DELAY_NANOS : 0);
    }
  }

  private void runNextWork() {
    if (!tasks.isEmpty()) {
      long startNanos = startWork();
      tasks.remove().run();
      finishWork(startNanos, 1);
    } else if (!backlog.isEmpty() && !output.isOverloaded()) {
      Packet packet = backlog.remove();
      if (blockedPackets.containsKey(packet.shard())) {
        blockedPackets.get(packet.shard()).add(packet);
      } else if (dispatchMessages(packet)) {
        countWaitingInput(-packet.cost());
        output.addHandledCost(packet.shard(), packet.cost());
      } else {
        backlog.addFirst(packet);
      }
    }
    requestTurnForWork();
  }

  private long startWork() {
    isRunning = true;
    return loop.nanoTime();
  }

  private void finishWork(long startNanos, int weight) {
    isRunning = false;
    share.chargeWork(startNanos, weight);
  }

  /** Passes one turn's messages to their shard, and returns whether {@code packet} is finished. */
  private boolean dispatchMessages(Packet packet) {
    if (blockedPackets.containsKey(packet.shard())) {
      return false;
    }
    long startNanos = startWork();
    currentPacket = packet;
    turnStartNanos = startNanos;
    turnMessageCount = 0;
    int putCount = 0;
    boolean isBlocked = false;
    ClientMessage.ShardMessage message;
    while ((message = readMessage(packet)) != null) {
      turnMessageCount++;
      boolean isPut =
          message instanceof ClientMessage.Request request && request.operation().isPut();
      putCount += isPut ? 1 : 0;
      boolean isClockDue = !isPut || putCount % PUTS_PER_CLOCK_READING == 0;
      isBlocked = !loop.dispatch(this, message);
      if (isBlocked || !packet.messages().hasRemaining() || isTurnOver(isClockDue)) {
        break;
      }
    }
    currentPacket = null;
    finishWork(startNanos, 2 * putCount > turnMessageCount ? PUT_WEIGHT : 1);
    if (isBlocked) {
      blockedPackets.put(packet.shard(), new ArrayDeque<>());
      loop.runAfterWaitingInputs(packet.shard(), () -> unblockPackets(packet.shard()));
    }
    return !isBlocked && (message == null || !packet.messages().hasRemaining());
  }

  private boolean isTurnOver(boolean isClockDue) {
    return !tasks.isEmpty()
        || output.isOverloaded()
        || (isClockDue && loop.readClock() - turnStartNanos >= TURN_NANOS);
  }

  @Override
  public boolean hasSuccessor(ClientMessage.Request request) {
    return currentPacket != null
        && currentPacket.run().hasSmallSuccessor(request, currentPacket.messages())
        && !isTurnOver(/* isClockDue= */ true);
  }

  @Override
  public ClientMessage.Request takeSuccessor() {
    turnMessageCount++;
    Packet packet = Objects.requireNonNull(currentPacket);
    return (ClientMessage.Request) packet.run().read(packet.messages(), packet.shard());
  }

  private void unblockPackets(int shard) {
    if (isOpen) {
      blockedPackets.remove(shard).descendingIterator().forEachRemaining(backlog::addFirst);
      requestTurnForWork();
    }
  }

  /**
   * Returns null at the end of {@code packet}, and from the client's first malformed message on.
   */
  private ClientMessage.@Nullable ShardMessage readMessage(Packet packet) {
    if (hasSentMalformedMessage || !packet.messages().hasRemaining()) {
      return null;
    }
    ClientMessage.ShardMessage message;
    try {
      message = packet.run().read(packet.messages(), packet.shard());
    } catch (MalformedDataException malformed) {
      hasSentMalformedMessage = true;
      output.requestDisconnect("it sent a malformed frame: " + malformed.getMessage());
      return null;
    }
    ClientMessage.Timed timed =
        message instanceof ClientMessage.Request request ? request : message.asQuery();
    if (timed != null && timed.hasDeadline()) {
      clock.recordArrival(timed.sentMillis(), packet.arrivalNanos());
    }
    return message;
  }
}
