package lockstep.client.core;

import java.io.Closeable;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import lockstep.protocol.ClientFrame;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.HandshakeReply;
import lockstep.protocol.NodeAddress;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.ShardRoute;
import lockstep.transport.Address;
import lockstep.transport.Connection;
import lockstep.transport.ConnectionHandler;
import lockstep.transport.EventLoop;
import lockstep.transport.Network;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;

/** Three servers whose every message a test supplies, with a manual clock and a client. */
final class ScriptedCluster implements EventLoop, Network {
  static final long CLUSTER_ID = 77;
  static final long SESSION_ID = 5;
  static final List<Integer> NODE_IDS = List.of(0, 1, 2);

  private record Task(long time, long order, Runnable action) {}

  private final Queue<Task> tasks =
      new PriorityBlockingQueue<>(
          1, Comparator.comparingLong(Task::time).thenComparingLong(Task::order));
  private final int shardCount;
  private volatile long now = -123_456_789;
  private long taskCount;

  final List<Server> servers = NODE_IDS.stream().map(Server::new).toList();
  final ClientCore client;

  /** Outdated results of the client's name lookups. The host {@code ip-N} is always server N. */
  final Map<String, String> cachedHosts = new HashMap<>();

  boolean reportsResolvedAddresses;
  List<String> zones = List.of("a", "b", "c");

  /** Whether servers reach the leader. Otherwise only the leader itself accepts messages. */
  boolean isForwarding;

  boolean acceptsDirectTraffic = true;
  long roundTripMillis;

  /** The requests in flight for which the loop may sleep between cycles. */
  int pacedRequestCount;

  /** Node 0 leads every shard in term 1, and is the only seed. */
  ScriptedCluster(int shardCount) {
    this.shardCount = shardCount;
    client = new ClientCore(this, this, List.of(getAddress(0)), new SplittableRandom(1));
  }

  static ScriptedCluster connect(int shardCount) {
    ScriptedCluster cluster = new ScriptedCluster(shardCount);
    CompletableFuture<Void> connected = cluster.client.connect(ClientCore.NO_TIMEOUT);
    cluster.advanceMillis(0);
    connected.join();
    return cluster;
  }

  @Override
  public void countRequest() {
    pacedRequestCount++;
  }

  @Override
  public void countResult(long roundTripNanos) {
    pacedRequestCount--;
  }

  private static Address getAddress(int nodeId) {
    return new Address("server-" + nodeId, 7400);
  }

  @Override
  public long nanoTime() {
    return now;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public synchronized void schedule(long delayNanos, Runnable task) {
    tasks.add(new Task(now + delayNanos, taskCount++, task));
  }

  long getTaskCount() {
    return taskCount;
  }

  void advanceMillis(long millis) {
    long end = now + TimeUnit.MILLISECONDS.toNanos(millis);
    while (!tasks.isEmpty() && tasks.element().time() <= end) {
      Task task = tasks.remove();
      now = Math.max(nanoTime(), task.time());
      task.action().run();
    }
    now = end;
  }

  /** Moves the clock without running tasks, as a stopped process sees it. */
  void pauseMillis(long millis) {
    now = nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
  }

  @Override
  public void connect(Address address, int lane, EventLoop loop, ConnectionHandler handler) {
    String host = cachedHosts.getOrDefault(address.host(), address.host());
    Server server = servers.get(Integer.parseInt(host.substring(host.indexOf('-') + 1)));
    server.connectCount++;
    execute(() -> server.accept(handler));
  }

  @Override
  public Closeable listen(Address address, Acceptor acceptor) {
    throw new UnsupportedOperationException("a client never listens");
  }

  /** Answers handshakes and heartbeats by itself, and queues all other messages for the test. */
  final class Server {
    private final int nodeId;
    private final ArrayDeque<ClientMessage> inbox = new ArrayDeque<>();
    private Socket socket;
    boolean isDown;
    boolean isSilent;
    long clusterId = CLUSTER_ID;

    /** The reason with which the server refuses each handshake, or null. */
    String refusal;

    int connectCount;
    int frameCount;

    Server(int nodeId) {
      this.nodeId = nodeId;
    }

    private void accept(ConnectionHandler handler) {
      if (isDown) {
        handler.handleClose("connection refused");
      } else {
        socket = new Socket(handler);
        handler.handleOpen(socket);
      }
    }

    boolean isConnected() {
      return socket != null && !socket.isClosed;
    }

    void disconnect() {
      socket.close();
      advanceMillis(0);
    }

    void send(ServerMessage... messages) {
      for (ServerMessage message : messages) {
        socket.deliver(Codec.of(ServerMessage.class).encode(message));
      }
      advanceMillis(0);
    }

    void reply(long sequence, Result result) {
      send(
          new ServerMessage.Reply(
              0, SESSION_ID, sequence, new CommitReceipt(1, 100 + sequence, 0), result));
    }

    void announceLeadership(long term) {
      send(new ServerMessage.RouteChanged(new ShardRoute(0, term, nodeId, NODE_IDS)));
    }

    /** Waits for a message that another thread causes, without advancing the clock. */
    void awaitMessage() {
      while (inbox.isEmpty()) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        advanceMillis(0);
      }
    }

    /** Returns and removes the messages received so far. */
    List<ClientMessage> drain() {
      advanceMillis(1);
      List<ClientMessage> messages = List.copyOf(inbox);
      inbox.clear();
      return messages;
    }

    List<ClientMessage.Request> drainRequests() {
      return drain().stream()
          .filter(ClientMessage.Request.class::isInstance)
          .map(ClientMessage.Request.class::cast)
          .toList();
    }

    List<Operation> drainOperations() {
      return drainRequests().stream().map(ClientMessage.Request::operation).toList();
    }

    /** Answers the next message, which must be an attach. */
    ClientMessage.Attach acceptAttach(long sessionId, long takerEpoch) {
      advanceMillis(1);
      ClientMessage.Attach attach = (ClientMessage.Attach) inbox.remove();
      send(new ServerMessage.Attached(attach.shard(), attach.attachId(), sessionId, takerEpoch));
      return attach;
    }

    ClientMessage.Attach acceptAttach() {
      return acceptAttach(SESSION_ID, 1);
    }

    private final class Socket implements Connection {
      private final ConnectionHandler handler;
      private boolean hasHandshake;
      private boolean isClosed;

      Socket(ConnectionHandler handler) {
        this.handler = handler;
      }

      void deliver(byte[] frame) {
        execute(
            () -> {
              if (!isClosed && !isSilent) {
                handler.handleFrame(frame, frame.length);
              }
            });
      }

      @Override
      public void send(byte[] frame, int length) {
        if (!hasHandshake) {
          hasHandshake = true;
          answerHandshake();
          return;
        }
        frameCount++;
        for (ClientMessage message : ClientFrame.decode(new WireReader(frame, 0, length))) {
          if (isClosed) {
            return;
          } else if (message instanceof ClientMessage.Heartbeat) {
            byte[] reply = Codec.of(ServerMessage.class).encode(new ServerMessage.HeartbeatReply());
            if (roundTripMillis == 0) {
              deliver(reply);
            } else {
              schedule(TimeUnit.MILLISECONDS.toNanos(roundTripMillis), () -> deliver(reply));
            }
          } else {
            inbox.add(message);
          }
        }
      }

      private void answerHandshake() {
        if (refusal != null) {
          deliver(HandshakeReply.CODEC.encode(new HandshakeReply.Refused(refusal)));
          return;
        }
        HandshakeReply reply = new HandshakeReply.Accepted(clusterId, nodeId, shardCount);
        deliver(HandshakeReply.CODEC.encode(reply));
        deliver(
            Codec.of(ServerMessage.class)
                .encode(new ServerMessage.GatewayStatus(true, NODE_IDS, acceptsDirectTraffic)));
        ServerMessage view =
            new ServerMessage.ClusterView(
                NODE_IDS.stream()
                    .map(
                        id ->
                            new NodeAddress(
                                id,
                                getAddress(id),
                                reportsResolvedAddresses ? new Address("ip-" + id, 7400) : null,
                                zones.get(id)))
                    .toList(),
                IntStream.range(0, shardCount)
                    .mapToObj(
                        shard ->
                            new ShardRoute(
                                shard, 1, isForwarding || nodeId == 0 ? 0 : null, NODE_IDS))
                    .toList());
        deliver(Codec.of(ServerMessage.class).encode(view));
      }

      @Override
      public long getQueuedBytes() {
        return 0;
      }

      @Override
      public void setReadingPaused(boolean isPaused) {}

      @Override
      public String getPeerPrincipal() {
        return null;
      }

      @Override
      public void close() {
        if (!isClosed) {
          isClosed = true;
          execute(() -> handler.handleClose("connection closed"));
        }
      }
    }
  }
}
