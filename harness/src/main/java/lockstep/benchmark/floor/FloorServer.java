package lockstep.benchmark.floor;

import static lockstep.benchmark.floor.Message.TO_CLIENT;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import lockstep.benchmark.dispatch.DispatchSettings;
import lockstep.benchmark.floor.SocketLoop.Connection;
import lockstep.transport.Address;

/**
 * Sends a server's messages for the dispatch job, and does none of its work. It leads one log,
 * which the next two servers follow, and is the gateway of the clients whose index modulo the
 * number of servers is its own.
 */
public final class FloorServer {
  public static final int MIN_SERVER_COUNT = 3;

  /** An id holds the index of a server in this many bits. */
  static final int SERVER_BITS = 8;

  public static final int MAX_SERVER_COUNT = 1 << SERVER_BITS;

  private static final int FOLLOWER_COUNT = 2;
  private static final int CONSECUTIVE_DELIVERY_COUNT = 32;
  private static final int MAX_ENTRY_BYTES = 100_000;
  private static final int ACCEPT_BACKLOG = 4096;
  private static final long SPIN_NANOS = TimeUnit.SECONDS.toNanos(1);

  // The log bytes of each command.
  private static final int PUT_BYTES = 341;
  private static final int READ_BYTES = 1;
  private static final int SWAP_BYTES = 21;
  private static final int PROPOSE_BYTES = 41;
  private static final int DECISION_BYTES = 161;
  private static final int APPLY_BYTES = 51;

  // The positions of the servers in the id of a transaction attempt.
  private static final int CHANNEL_POSITION = 0;
  private static final int PARCEL_POSITION = 1;
  private static final int COORDINATOR_POSITION = 2;

  private record PendingCommand(long logIndex, Runnable onCommit) {}

  private final List<Address> addresses;
  private final int ownIndex;
  private final SplittableRandom random = new SplittableRandom();
  private final Map<Integer, Connection> peers = new HashMap<>();
  private final Map<Integer, Connection> clients = new HashMap<>();
  private final Queue<PendingCommand> pendingCommands = new ArrayDeque<>();
  private final Map<Long, Long> requestIdsByAttempt = new HashMap<>();
  private final Set<Long> attemptsWithOneReply = new HashSet<>();
  private long openLogIndex = 1;
  private int openEntryBytes;
  private long attemptCount;
  private int clientCount;
  private int worker;
  private int remainingDeliveryCount;

  public FloorServer(List<Address> addresses, int ownIndex) {
    this.addresses = addresses;
    this.ownIndex = ownIndex;
  }

  public static ServerSocketChannel listen(InetSocketAddress address) throws IOException {
    return ServerSocketChannel.open().bind(address, ACCEPT_BACKLOG);
  }

  /** Serves until the thread is interrupted. It spins under load, and blocks when idle. */
  public void serve(ServerSocketChannel listener) throws IOException, InterruptedException {
    try (SocketLoop loop = new SocketLoop(this::handleMessage)) {
      loop.listen(listener);
      for (int peer = 0; peer < ownIndex; peer++) {
        peers.put(peer, loop.connect(addresses.get(peer)));
        route(new Message(MessageType.PEER_HELLO, peer, ownIndex, 0));
      }
      long lastInputNanos = System.nanoTime();
      while (true) {
        if (loop.receiveAll(System.nanoTime() - lastInputNanos > SPIN_NANOS)) {
          lastInputNanos = System.nanoTime();
        }
        replicateEntry();
        loop.flushAll();
      }
    }
  }

  private void handleMessage(Connection source, Message message) {
    switch (message.type()) {
      case PEER_HELLO -> peers.put(message.sender(), source);
      case CLIENT_HELLO -> clients.put(message.sender(), source);
      default -> route(message);
    }
  }

  /** Drops a message whose next hop has not connected yet. */
  private void route(Message message) {
    if (message.target() == ownIndex) {
      execute(message);
      return;
    }
    int server =
        message.target() == TO_CLIENT ? message.sender() % addresses.size() : message.target();
    Connection nextHop = server == ownIndex ? clients.get(message.sender()) : peers.get(server);
    if (nextHop != null) {
      nextHop.send(message);
    }
  }

  private void execute(Message message) {
    int sender = message.sender();
    long id = message.id();
    switch (message.type()) {
      case CONFIGURE -> configure(sender, (int) id);
      case APPEND -> route(new Message(MessageType.APPEND_REPLY, sender, ownIndex, id));
      case APPEND_REPLY -> commitThrough(id);
      case PUT ->
          append(
              PUT_BYTES,
              () -> {
                sendToClient(MessageType.PUT_REPLY, sender, id);
                deliverTask();
              });
      case READ -> append(READ_BYTES, () -> sendToClient(MessageType.READ_REPLY, sender, id));
      case SWAP -> append(SWAP_BYTES, () -> sendToClient(MessageType.SWAP_REPLY, sender, id));
      case TRANSACTION -> startAttempt(sender, id);
      case PROPOSE -> {
        int coordinator = getServer(id, COORDINATOR_POSITION);
        append(
            PROPOSE_BYTES, () -> route(new Message(MessageType.VALUES, coordinator, sender, id)));
      }
      case VALUES -> receiveValues(sender, id);
      case APPLY -> append(APPLY_BYTES, () -> {});
      default -> throw new IllegalStateException("a server received " + message);
    }
  }

  private void configure(int client, int totalClientCount) {
    clientCount = totalClientCount;
    remainingDeliveryCount = 0;
    if (peers.size() == addresses.size() - 1) {
      sendToClient(MessageType.CONFIGURE_REPLY, client, ownIndex);
    }
  }

  private void sendToClient(MessageType type, int client, long id) {
    route(new Message(type, TO_CLIENT, client, id));
  }

  private void deliverTask() {
    if (remainingDeliveryCount == 0) {
      worker = random.nextInt(DispatchSettings.countProducers(clientCount), clientCount);
      remainingDeliveryCount = CONSECUTIVE_DELIVERY_COUNT;
    }
    remainingDeliveryCount--;
    sendToClient(MessageType.DELIVERY, worker, ownIndex);
  }

  private void startAttempt(int client, long requestId) {
    long attempt = (attemptCount++ << SERVER_BITS) | ownIndex;
    attempt = (attempt << SERVER_BITS) | random.nextInt(addresses.size());
    attempt = (attempt << SERVER_BITS) | getServer(requestId, CHANNEL_POSITION);
    requestIdsByAttempt.put(attempt, requestId);
    sendToParticipants(MessageType.PROPOSE, client, attempt);
  }

  private static int getServer(long id, int position) {
    return (int) (id >> (position * SERVER_BITS)) & (MAX_SERVER_COUNT - 1);
  }

  private void sendToParticipants(MessageType type, int client, long attempt) {
    route(new Message(type, getServer(attempt, CHANNEL_POSITION), client, attempt));
    route(new Message(type, getServer(attempt, PARCEL_POSITION), client, attempt));
  }

  private void receiveValues(int client, long attempt) {
    if (!attemptsWithOneReply.remove(attempt)) {
      attemptsWithOneReply.add(attempt);
      return;
    }
    long requestId = Objects.requireNonNull(requestIdsByAttempt.remove(attempt));
    append(
        DECISION_BYTES,
        () -> {
          sendToClient(MessageType.TRANSACTION_REPLY, client, requestId);
          sendToParticipants(MessageType.APPLY, client, attempt);
        });
  }

  private void append(int commandBytes, Runnable onCommit) {
    openEntryBytes += commandBytes;
    pendingCommands.add(new PendingCommand(openLogIndex, onCommit));
    if (openEntryBytes > MAX_ENTRY_BYTES) {
      replicateEntry();
    }
  }

  private void replicateEntry() {
    if (openEntryBytes == 0) {
      return;
    }
    for (int offset = 1; offset <= FOLLOWER_COUNT; offset++) {
      int follower = (ownIndex + offset) % addresses.size();
      route(new Message(MessageType.APPEND, follower, ownIndex, openLogIndex, openEntryBytes));
    }
    openLogIndex++;
    openEntryBytes = 0;
  }

  private void commitThrough(long logIndex) {
    while (!pendingCommands.isEmpty() && pendingCommands.element().logIndex() <= logIndex) {
      pendingCommands.remove().onCommit().run();
    }
  }
}
