package lockstep.async;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import lockstep.local.LocalClusterOptions;
import lockstep.testing.TestCluster;
import lockstep.transport.Address;

/** A proxy in front of a single server that can delay all that the server sends or receives. */
public final class ReplyGate implements Closeable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private volatile CompletableFuture<Boolean> release = CompletableFuture.completedFuture(true);
  private volatile CompletableFuture<Boolean> requestRelease =
      CompletableFuture.completedFuture(true);

  public ReplyGate() throws IOException {}

  public TestCluster startCluster() throws IOException {
    return startCluster(options -> options);
  }

  TestCluster startCluster(UnaryOperator<LocalClusterOptions> customizer) throws IOException {
    return TestCluster.start(
        options ->
            customizer
                .apply(options)
                .setNodeCount(1)
                .setShardCount(1)
                .setAddressMapper(
                    (nodeId, address) -> {
                      startThread(() -> acceptConnections(address));
                      return new Address(address.host(), listener.getLocalPort());
                    }));
  }

  public void holdReplies() {
    release = new CompletableFuture<>();
  }

  public void releaseReplies() {
    release.complete(true);
  }

  void holdRequests() {
    requestRelease = new CompletableFuture<>();
  }

  void releaseRequests() {
    requestRelease.complete(true);
  }

  private static void startThread(Runnable task) {
    Thread thread = new Thread(task, "reply-gate");
    thread.setDaemon(true);
    thread.start();
  }

  private void acceptConnections(Address serverAddress) {
    try {
      while (true) {
        Socket client = listener.accept();
        startThread(() -> serveConnection(client, serverAddress));
      }
    } catch (IOException expected) {
      // The gate was closed.
    }
  }

  private void serveConnection(Socket client, Address serverAddress) {
    try (client;
        Socket server = new Socket(serverAddress.host(), serverAddress.port())) {
      startThread(() -> copyBytes(server, client, () -> release.join()));
      copyBytes(client, server, () -> requestRelease.join());
    } catch (IOException expected) {
      // The server is not running.
    }
  }

  private static void copyBytes(Socket source, Socket destination, Runnable beforeWrite) {
    try (destination) {
      destination.setTcpNoDelay(true);
      byte[] buffer = new byte[1 << 16];
      for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
        beforeWrite.run();
        destination.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException expected) {
      // One side has closed the connection.
    }
  }

  @Override
  public void close() throws IOException {
    releaseReplies();
    releaseRequests();
    listener.close();
  }
}
