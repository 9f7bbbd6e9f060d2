package lockstep.peers.raft;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import lockstep.peers.run.Counters;
import lockstep.peers.run.DaemonThreads;
import lockstep.peers.run.NodeArguments;
import lockstep.peers.run.Servers;
import org.jspecify.annotations.Nullable;

/** A pipelined, batching TCP server for a Raft library, which replaces the library's client. */
final class Frontend {
  private static final int MAX_BATCH_SIZE = 512;
  private static final int MAX_ENTRIES_IN_FLIGHT = 2;

  /** Receives the state machine's replies, or null after a failure. */
  interface Callback {
    void complete(byte @Nullable [] replies);
  }

  /** The Raft library. */
  interface ReplicatedLog {
    void append(int group, byte[] entry, Callback callback);
  }

  /** Packs one group's waiting commands into log entries. */
  private static final class Batcher {
    private final ArrayDeque<byte[]> commands = new ArrayDeque<>();
    private final int group;
    private final ReplicatedLog log;
    private final BufferedSender sender;
    private int entriesInFlight;

    Batcher(int group, ReplicatedLog log, BufferedSender sender) {
      this.group = group;
      this.log = log;
      this.sender = sender;
    }

    synchronized void addCommand(byte[] command) {
      commands.add(command);
    }

    void flush() {
      for (byte[] entry = takeEntry(); entry != null; entry = takeEntry()) {
        appendEntry(entry);
      }
    }

    private synchronized byte @Nullable [] takeEntry() {
      if (commands.isEmpty() || entriesInFlight == MAX_ENTRIES_IN_FLIGHT) {
        return null;
      }
      entriesInFlight++;
      ByteBuffer entry =
          ByteBuffer.allocate(Math.min(commands.size(), MAX_BATCH_SIZE) * Protocol.COMMAND_BYTES);
      while (entry.hasRemaining()) {
        entry.put(commands.remove());
      }
      return entry.array();
    }

    private void appendEntry(byte[] entry) {
      log.append(
          group,
          entry,
          replies -> {
            sender.send(replies == null ? Protocol.encodeFailures(entry) : replies);
            synchronized (this) {
              entriesInFlight--;
            }
            flush();
          });
    }
  }

  private Frontend() {}

  /** Returns the port of {@code node}. The first three of {@code ports} are the library's. */
  static int getPort(List<Integer> ports, int node) {
    return ports.get(Servers.SERVER_COUNT + node);
  }

  /** Balances the leaders, then serves clients until the process ends. */
  static void serve(NodeArguments arguments, LeaderBalancer.Groups groups, ReplicatedLog log)
      throws IOException, InterruptedException {
    LeaderBalancer balancer = new LeaderBalancer();
    balancer.balance(groups);
    int port = getPort(arguments.ports(), arguments.node());
    try (ServerSocket listener = new ServerSocket(port, 16, InetAddress.getLoopbackAddress())) {
      while (true) {
        Socket socket = listener.accept();
        DaemonThreads.start("frontend", () -> serveConnection(socket, balancer, log));
      }
    }
  }

  private static void serveConnection(Socket socket, LeaderBalancer balancer, ReplicatedLog log)
      throws IOException {
    BufferedSender sender = new BufferedSender(socket);
    Batcher[] batchers = new Batcher[Counters.GROUP_COUNT];
    Arrays.setAll(batchers, group -> new Batcher(group, log, sender));
    InputStream input = socket.getInputStream();
    ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
    int byteCount;
    while ((byteCount = input.read(buffer.array(), buffer.position(), buffer.remaining())) > 0) {
      balancer.stop();
      buffer.position(buffer.position() + byteCount).flip();
      while (buffer.remaining() >= Protocol.COMMAND_BYTES) {
        int key = buffer.getInt(buffer.position() + Protocol.KEY_OFFSET);
        byte[] command = new byte[Protocol.COMMAND_BYTES];
        buffer.get(command);
        batchers[key % Counters.GROUP_COUNT].addCommand(command);
      }
      buffer.compact();
      for (Batcher batcher : batchers) {
        batcher.flush();
      }
    }
  }
}
