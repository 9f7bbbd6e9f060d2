package lockstep.peers.raft;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import lockstep.peers.run.ComparedSystem;
import lockstep.peers.run.Counters;
import lockstep.peers.run.DaemonThreads;
import lockstep.peers.run.RunSettings;
import lockstep.peers.run.Servers;
import org.jspecify.annotations.Nullable;

/** The client of {@link Frontend}. After a failure it retries on the next node. */
public final class FrontendClient implements ComparedSystem {
  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS, Runnable::run);
  private static final int READ_TIMEOUT_SECONDS = 30;

  private record Attempt(int node, int key, int operation, CompletableFuture<byte[]> result) {}

  private final Class<?> nodeClass;
  private final Servers servers;
  private final Counters counters;
  private final List<Socket> sockets = new ArrayList<>();
  private final List<BufferedSender> senders = new ArrayList<>();
  private final AtomicIntegerArray disconnectedFlags = new AtomicIntegerArray(Servers.SERVER_COUNT);
  private final AtomicIntegerArray leaders = new AtomicIntegerArray(Counters.GROUP_COUNT);
  private final AtomicReferenceArray<@Nullable Attempt> attempts =
      new AtomicReferenceArray<>(Protocol.MAX_CALLER_COUNT);

  /** {@code nodeClass} is {@link RatisNode} or {@link JraftNode}. */
  public FrontendClient(Class<?> nodeClass, Servers servers, RunSettings settings) {
    this.nodeClass = nodeClass;
    this.servers = servers;
    counters = new Counters(settings);
  }

  @Override
  public void start() throws Exception {
    List<Integer> ports = Servers.findFreePorts(2 * Servers.SERVER_COUNT);
    servers.startJavaNodes(selectClassPath(), nodeClass, ports);
    for (int node = 0; node < Servers.SERVER_COUNT; node++) {
      connect(node, Frontend.getPort(ports, node));
    }
    for (int group = 0; group < Counters.GROUP_COUNT; group++) {
      leaders.set(group, group % Servers.SERVER_COUNT);
    }
    readCounts(0, Counters.GROUP_COUNT);
  }

  /** With SOFAJRaft's old Netty on the class path, Ratis's shaded gRPC corrupts its frames. */
  private List<String> selectClassPath() {
    return Servers.getClassPath().stream()
        .filter(jar -> nodeClass == JraftNode.class || !jar.contains("netty-all-"))
        .toList();
  }

  private void connect(int node, int port) throws Exception {
    Socket socket =
        servers.retryDuringStart(() -> new Socket(InetAddress.getLoopbackAddress(), port));
    sockets.add(socket);
    senders.add(new BufferedSender(socket));
    DaemonThreads.start("receiver", () -> receiveReplies(node, socket));
  }

  private void receiveReplies(int node, Socket socket) {
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 18))) {
      while (true) {
        long header = input.readLong();
        byte[] value = (int) header == Protocol.FAILURE ? null : new byte[(int) header];
        if (value != null) {
          input.readFully(value);
        }
        completeAttempt((int) (header >> Integer.SIZE), node, value);
      }
    } catch (IOException e) {
      disconnectedFlags.set(node, 1);
      for (int caller = 0; caller < attempts.length(); caller++) {
        completeAttempt(caller, node, null);
      }
    }
  }

  private void completeAttempt(int caller, int node, byte @Nullable [] value) {
    Attempt attempt = attempts.get(caller);
    if (attempt == null || attempt.node != node || !attempts.compareAndSet(caller, attempt, null)) {
      return;
    }
    if (value != null) {
      if (attempt.operation == Protocol.INCREMENT) {
        counters.recordAcknowledgement(attempt.key);
      }
      attempt.result.complete(value);
      return;
    }
    if (attempt.operation == Protocol.INCREMENT) {
      counters.recordRetry();
    }
    leaders.compareAndSet(
        attempt.key % Counters.GROUP_COUNT, node, (node + 1) % Servers.SERVER_COUNT);
    RETRY_EXECUTOR.execute(
        () -> sendAttempt(caller, attempt.key, attempt.operation, attempt.result));
  }

  private void sendAttempt(int caller, int key, int operation, CompletableFuture<byte[]> result) {
    int node = leaders.get(key % Counters.GROUP_COUNT);
    attempts.set(caller, new Attempt(node, key, operation, result));
    if (disconnectedFlags.get(node) == 1) {
      completeAttempt(caller, node, null);
    } else {
      senders
          .get(node)
          .send(Protocol.encodeCommand(caller, key, counters.getValueBytes(), operation));
    }
  }

  private CompletableFuture<byte[]> sendCommand(int caller, int key, int operation) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    sendAttempt(caller, key, operation, result);
    return result;
  }

  private List<Long> readCounts(int startKey, int endKey) {
    List<CompletableFuture<byte[]>> reads =
        IntStream.range(startKey, endKey)
            .mapToObj(key -> sendCommand(key - startKey, key, Protocol.READ))
            .toList();
    return reads.stream()
        .map(
            read ->
                Counters.decodeCount(read.orTimeout(READ_TIMEOUT_SECONDS, TimeUnit.SECONDS).join()))
        .toList();
  }

  @Override
  public CompletableFuture<?> startOperation(int caller, long index) {
    return sendCommand(caller, counters.drawKey(index), Protocol.INCREMENT);
  }

  @Override
  public int findLeader() {
    return leaders.get(0);
  }

  @Override
  public void disconnectNode(int node) throws IOException {
    sockets.get(node).close();
  }

  @Override
  public String audit(long successCount) {
    List<Long> counts = new ArrayList<>();
    while (counts.size() < counters.getKeyCount()) {
      int endKey = Math.min(counts.size() + Protocol.MAX_CALLER_COUNT, counters.getKeyCount());
      counts.addAll(readCounts(counts.size(), endKey));
    }
    return counters.audit(counts::get);
  }
}
