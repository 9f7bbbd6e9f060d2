package lockstep.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import lockstep.client.ClientOptions;
import lockstep.client.LockstepClient;
import lockstep.handle.AtomHandle;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ClientMessage.Attach;
import lockstep.protocol.ClientMessage.SessionNonce;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.Handshake;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.ServerMessage;
import lockstep.testing.TestCluster;
import lockstep.transport.Address;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Careless clients, and a server whose heap is much smaller than what they ask it to hold. */
@Timeout(180)
class ClientMemoryTest {
  private final List<AutoCloseable> connections = new ArrayList<>();
  private TestCluster cluster;
  private LockstepClient client;

  @BeforeEach
  void startServer() throws IOException {
    cluster =
        TestCluster.start(
            options ->
                options
                    .setInProcess(false)
                    .setNodeCount(1)
                    .setShardCount(1)
                    .addJvmOptions("-Xmx256m", "-XX:MaxDirectMemorySize=96m"));
    client =
        LockstepClient.connect(
            cluster.getServerList(), ClientOptions.DEFAULTS.withTimeout(Duration.ofMinutes(1)));
  }

  @AfterEach
  void stopServer() throws Exception {
    for (AutoCloseable connection : connections) {
      connection.close();
    }
    client.close();
    cluster.close();
  }

  private ProtocolClient connect() {
    ProtocolClient connection = new ProtocolClient(cluster.getAddresses().get(0));
    connections.add(connection);
    return connection;
  }

  private ProtocolClient openSession() throws InterruptedException {
    ProtocolClient connection = connect();
    SessionNonce nonce = new SessionNonce(1, connections.size());
    connection.send(List.of(new Attach(0, 1, nonce, 0, CommitReceipt.NONE, 0, List.of())));
    assertThat(connection.receive()).isInstanceOf(ServerMessage.Attached.class);
    return connection;
  }

  @Test
  void refusesOnlyTheClientWhoseIndexIsBeyondTheLog() throws Exception {
    AtomHandle<Long> counter = client.atom("counter");
    counter.create(0L);
    ProtocolClient sender = connect();
    sender.send(
        List.of(
            new ClientMessage.Read(
                0, 1, new CommitReceipt(1, 1_000_000, 7), ObjectName.of("counter")),
            new Attach(
                0,
                1,
                new SessionNonce(1, 1),
                0,
                new CommitReceipt(1, Long.MAX_VALUE, 7),
                0,
                List.of())));
    assertThat(((ServerMessage.ReadRefused) sender.receive()).reason()).contains("index 1000000");
    assertThat(sender.receive()).isInstanceOf(ServerMessage.AttachRefused.class);
    assertThat(counter.update(value -> value + 1)).isEqualTo(1);
  }

  @Test
  void servesOthersWhileWatchersAreFrozen() throws Exception {
    AtomHandle<String> document = client.atom("document");
    document.create("");
    for (int count = 0; count < 64; count++) {
      ProtocolClient watcher = openSession();
      watcher.send(
          List.of(
              new ClientMessage.Request(
                  0, 0, 1, 0, 0, new Operation.Watch(document.getObjectName()))));
      watcher.receive();
      watcher.getConnection().setReadingPaused(true);
    }
    for (int count = 0; count < 400; count++) {
      assertThat(document.update(value -> "x".repeat(64 << 10))).hasSize(64 << 10);
    }
    assertThat(document.getValue()).hasSize(64 << 10);
  }

  @Test
  void servesOthersWhileReadersOfALargeValueAreFrozen() throws Exception {
    AtomHandle<String> document = client.atom("document");
    document.create("x".repeat(3 << 20));
    for (int count = 0; count < 16; count++) {
      ProtocolClient reader = connect();
      reader.awaitHandshake();
      reader.getConnection().setReadingPaused(true);
      for (int readId = 0; readId < 8; readId++) {
        reader.send(
            List.of(
                new ClientMessage.Read(0, readId, CommitReceipt.NONE, document.getObjectName())));
      }
    }
    for (int count = 0; count < 20; count++) {
      assertThat(document.getValue()).hasSize(3 << 20);
    }
  }

  @Test
  void servesOthersWhileClientsStopWithinLargeFrames() throws Exception {
    ExecutorService executor = Executors.newCachedThreadPool();
    connections.add(executor::shutdownNow);
    Address address = cluster.getAddresses().get(0);
    List<CompletableFuture<Void>> senders = new ArrayList<>();
    for (int count = 0; count < 24; count++) {
      Socket socket = new Socket(address.host(), address.port());
      connections.add(socket);
      boolean hasHandshake = count % 3 != 0;
      int frameBytes = count % 3 == 1 ? 11 << 20 : Limits.MAX_FRAME_BYTES;
      senders.add(
          CompletableFuture.runAsync(
              () -> sendIncompleteFrame(socket, hasHandshake, frameBytes), executor));
    }
    senders.forEach(CompletableFuture::join);
    assertThat(client.atom("document").create("x".repeat(3 << 20))).isTrue();
  }

  /** Returns when the server has read all but the last byte, or has closed the connection. */
  private static void sendIncompleteFrame(Socket socket, boolean hasHandshake, int frameBytes) {
    try {
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.write(new byte[] {'L', 'K', 'S', 1});
      if (hasHandshake) {
        byte[] handshake =
            Handshake.CODEC.encode(
                new Handshake(FormatVersion.SUPPORTED, Handshake.Role.CLIENT, 0));
        output.writeInt(handshake.length);
        output.write(handshake);
      }
      output.writeInt(frameBytes);
      byte[] chunk = new byte[1 << 20];
      for (int remaining = frameBytes - 1; remaining > 0; remaining -= chunk.length) {
        output.write(chunk, 0, Math.min(chunk.length, remaining));
      }
    } catch (IOException disconnected) {
      // The server may refuse the frame.
    }
  }
}
