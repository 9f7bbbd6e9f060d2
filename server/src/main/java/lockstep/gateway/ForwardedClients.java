package lockstep.gateway;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import lockstep.exchange.MessageKind;
import lockstep.exchange.Outbox;
import lockstep.memory.MemoryBudget;
import lockstep.protocol.ClientMessage;
import lockstep.shard.ClientEndpoint;
import lockstep.wire.MalformedDataException;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** The clients whose messages gateways forward to one shard loop. Confined to that loop. */
public final class ForwardedClients {

  /** Time without a report after which a gateway, not its clients, counts as silent. */
  private static final long GATEWAY_SILENCE_NANOS =
      Gateway.MAX_TICKS_BETWEEN_REPORTS * Gateway.TICK_NANOS * 3 / 2;

  /** The shard loop. */
  public interface Host extends ClientScheduler.Loop {
    int getIndex();

    int getOwnNodeId();

    Outbox getOutbox();

    MemoryBudget getMemory();

    /** Passes {@code message} to its shard. Returns false if it has to wait there. */
    boolean dispatch(ClientEndpoint client, ClientMessage.ShardMessage message);

    /** Runs {@code task} once the messages that wait in {@code shard} are handled or dropped. */
    void runAfterWaitingInputs(int shard, Runnable task);
  }

  /** The clients that disconnected within a second of the first of them. */
  static final class DisconnectionGroup {
    private static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final long endNanos;
    int clientCount;

    private DisconnectionGroup(long startNanos) {
      endNanos = startNanos + DURATION_NANOS;
    }
  }

  /** The open clients of one gateway. */
  private static final class GatewayClients {
    /** Those that have sent this loop nothing, and so cost its ticks nothing. */
    final Long2ObjectMap<ClientEvent.Opened> unusedClients = new Long2ObjectOpenHashMap<>();

    final Long2ObjectMap<ForwardedClient> clients = new Long2ObjectLinkedOpenHashMap<>();
    long lastEventNanos;
  }

  private final Host host;
  private final ClientScheduler scheduler;

  /** The slow calls of transactions that have been admitted, maybe on other nodes. */
  private final ArrayDeque<Runnable> slowCalls = new ArrayDeque<>();

  private final ClientScheduler.Share slowCallShare;
  private boolean isSlowCallRunning;
  private @Nullable DisconnectionGroup disconnectionGroup;
  private final Int2ObjectMap<GatewayClients> clientsByGateway =
      new Int2ObjectLinkedOpenHashMap<>();

  public ForwardedClients(Host host) {
    this.host = host;
    scheduler = new ClientScheduler(host);
    slowCallShare = scheduler.createShare(this::runSlowCall);
  }

  public void handleMessage(int gatewayNodeId, MessageKind kind, int shard, WireReader body) {
    if (kind == MessageKind.CLIENT_EVENT) {
      handleEvent(gatewayNodeId, ClientEvent.CODEC.read(body));
      return;
    }
    ForwardedClient client = getClient(gatewayNodeId, body.readVarLong());
    if (kind == MessageKind.OUTPUT_CREDIT) {
      client.output.addCredit(body.readVarLong());
      return;
    }
    client.addPacket(shard, body);
  }

  /** Forgets the clients of a gateway whose connection has changed. They may still be alive. */
  public void removeGateway(int gatewayNodeId) {
    GatewayClients gateway = clientsByGateway.remove(gatewayNodeId);
    if (gateway != null) {
      gateway.clients.values().forEach(client -> client.close(/* hasDisconnected= */ false));
    }
  }

  /** Runs {@code task} in a share of the loop that all such tasks have together. */
  public void executeSlowCall(Runnable task) {
    slowCalls.add(task);
    if (!isSlowCallRunning) {
      slowCallShare.requestTurn(0);
    }
  }

  private void runSlowCall() {
    long startNanos = host.nanoTime();
    isSlowCallRunning = true;
    slowCalls.remove().run();
    isSlowCallRunning = false;
    slowCallShare.chargeWork(startNanos, 1);
    if (!slowCalls.isEmpty()) {
      slowCallShare.requestTurn(0);
    }
  }

  public boolean hasWaitingWork() {
    return scheduler.hasWaitingWork();
  }

  public void handleEndOfCycle() {
    scheduler.handleEndOfCycle();
  }

  public void handleTick() {
    scheduler.handleTick();
    for (GatewayClients gateway : clientsByGateway.values()) {
      gateway.clients.values().forEach(ForwardedClient::handleTick);
      // With a long failure timeout, the clients of a gateway that is cut off would expire first.
      if (host.nanoTime() - gateway.lastEventNanos > GATEWAY_SILENCE_NANOS) {
        gateway.clients.values().forEach(ForwardedClient::markActive);
      }
    }
  }

  private void handleEvent(int gatewayNodeId, ClientEvent event) {
    GatewayClients gateway =
        clientsByGateway.computeIfAbsent(gatewayNodeId, (int unused) -> new GatewayClients());
    gateway.lastEventNanos = host.nanoTime();
    if (event instanceof ClientEvent.Opened opened) {
      gateway.unusedClients.put(opened.clientId(), opened);
    } else if (event instanceof ClientEvent.Closed closed) {
      disconnectClient(getClient(gatewayNodeId, closed.clientId()));
      gateway.clients.remove(closed.clientId());
    } else if (!gateway.clients.isEmpty()) {
      for (long clientId : ((ClientEvent.Active) event).clientIds()) {
        ForwardedClient client = gateway.clients.get(clientId);
        if (client != null) {
          client.markActive();
        }
      }
    }
  }

  private void disconnectClient(ForwardedClient client) {
    if (disconnectionGroup == null || host.nanoTime() - disconnectionGroup.endNanos > 0) {
      disconnectionGroup = new DisconnectionGroup(host.nanoTime());
    }
    disconnectionGroup.clientCount++;
    client.disconnectionGroup = disconnectionGroup;
    client.close(/* hasDisconnected= */ true);
  }

  private ForwardedClient getClient(int gatewayNodeId, long clientId) {
    GatewayClients gateway = clientsByGateway.get(gatewayNodeId);
    ForwardedClient client = gateway == null ? null : gateway.clients.get(clientId);
    if (client != null) {
      return client;
    } else if (gateway == null || !gateway.unusedClients.containsKey(clientId)) {
      throw new MalformedDataException("client " + clientId + " has not been opened");
    }
    ClientEvent.Opened opened = gateway.unusedClients.remove(clientId);
    client = new ForwardedClient(host, scheduler, gatewayNodeId, opened);
    gateway.clients.put(clientId, client);
    return client;
  }
}
