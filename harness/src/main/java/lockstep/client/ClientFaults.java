package lockstep.client;

import java.io.Closeable;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Injects faults into clients. It is in their package, so that they need no public method for it.
 */
public final class ClientFaults {
  private ClientFaults() {}

  /** Closes all connections of {@code clients} at once, and returns their number. */
  public static int closeConnections(List<Closeable> clients) {
    List<CompletableFuture<Integer>> connectionCounts =
        clients.stream()
            .map(client -> ((LockstepClient) client).getRuntime().getCore())
            .map(core -> core.closeConnections("an injected fault closed the connection"))
            .toList();
    return connectionCounts.stream().mapToInt(CompletableFuture::join).sum();
  }
}
