package lockstep.benchmark.delay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import lockstep.transport.Address;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Asserts only lower bounds on time, which hold on any machine. */
class DelayProxyTest {
  private static final Duration ROUND_TRIP = Duration.ofMillis(40);

  private DelayProxyProcess proxy;
  private ServerSocket listener;
  private Address proxyAddress;

  @BeforeEach
  void startProxy() throws IOException {
    proxy = new DelayProxyProcess(ROUND_TRIP, List.of());
    listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    proxyAddress =
        proxy.addServer(
            new Address(listener.getInetAddress().getHostAddress(), listener.getLocalPort()));
  }

  @AfterEach
  void stopProxy() throws IOException {
    proxy.close();
    listener.close();
  }

  private Socket connectToProxy() throws IOException {
    return new Socket(proxyAddress.host(), proxyAddress.port());
  }

  @Test
  void delaysEachDirectionByHalfTheRoundTrip() throws IOException {
    try (Socket client = connectToProxy();
        Socket server = listener.accept()) {
      for (int index = 0; index < 5; index++) {
        assertThat(transferByte(client, server)).isGreaterThanOrEqualTo(ROUND_TRIP.dividedBy(2));
        assertThat(transferByte(server, client)).isGreaterThanOrEqualTo(ROUND_TRIP.dividedBy(2));
      }
    }
  }

  private static Duration transferByte(Socket sender, Socket receiver) throws IOException {
    long startNanos = System.nanoTime();
    sender.getOutputStream().write(7);
    assertThat(receiver.getInputStream().read()).isEqualTo(7);
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  @Test
  void deliversSeveralWindowsInOrderBeforeTheClosure() throws Exception {
    byte[] data = new byte[8 * DelayedForwarder.WINDOW_BYTES];
    new Random(1).nextBytes(data);
    FutureTask<Void> sender =
        new FutureTask<>(
            () -> {
              try (Socket client = connectToProxy()) {
                client.getOutputStream().write(data);
              }
              return null;
            });
    new Thread(sender).start();
    try (Socket server = listener.accept()) {
      assertThat(server.getInputStream().readAllBytes()).isEqualTo(data);
    }
    sender.get();
  }

  @Test
  void closesAConnectionToAServerThatIsDown() throws IOException {
    try (Socket unconnected = new Socket()) {
      // A bound socket keeps other processes from listening on its port.
      unconnected.bind(new InetSocketAddress(listener.getInetAddress(), 0));
      proxyAddress = proxy.addServer(new Address(proxyAddress.host(), unconnected.getLocalPort()));
      try (Socket client = connectToProxy()) {
        assertThat(client.getInputStream().read()).isEqualTo(-1);
      }
    }
  }
}
