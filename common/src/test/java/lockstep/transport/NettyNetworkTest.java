package lockstep.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import lockstep.protocol.Limits;
import lockstep.wire.MalformedDataException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class NettyNetworkTest {
  private final NettyNetwork network = new NettyNetwork();
  private NetworkFixture fixture;

  @BeforeEach
  void startListener() throws IOException {
    fixture = new NetworkFixture(network);
  }

  @AfterEach
  void stopListener() throws IOException {
    fixture.close();
    assertThat(fixture.failures).isEmpty();
  }

  private RecordingHandler connect(int lane) {
    return fixture.connect(network, fixture.address, lane);
  }

  private Socket openSocket() throws IOException {
    Socket socket = new Socket(fixture.address.host(), fixture.address.port());
    socket.setTcpNoDelay(true);
    return socket;
  }

  @Test
  void deliversFramesInOrderInBothDirections() throws Exception {
    RecordingHandler client = connect(0);
    Random random = new Random(1);
    List<byte[]> expected = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      byte[] frame = new byte[random.nextInt(1 << random.nextInt(22))];
      random.nextBytes(frame);
      expected.add(frame);
      client.awaitOpen().send(frame, frame.length);
    }
    RecordingHandler server = fixture.awaitAccepted();
    for (byte[] frame : expected) {
      byte[] received = server.awaitFrame();
      server.awaitOpen().send(received, received.length);
      assertThat(Arrays.equals(client.awaitFrame(), frame)).isTrue();
    }
  }

  @Test
  void runsAcceptedConnectionsOnTheLoopOfTheirLane() throws Exception {
    for (int lane : new int[] {0, 1, 254, 255}) {
      connect(lane).awaitOpen().send(new byte[1], 1);
      RecordingHandler server = fixture.awaitAccepted();
      server.awaitFrame();
      assertThat(server.threadName).isEqualTo("server-" + lane % 2);
    }
  }

  @Test
  void closesAConnectionOverTheLimitOfPendingHandshakes() throws Exception {
    try (NetworkFixture limited = new NetworkFixture(network, /* maxPendingHandshakes= */ 1)) {
      Connection established = limited.connect(network, limited.address, 0).awaitOpen();
      RecordingHandler server = limited.awaitAccepted();
      server.awaitOpen().finishHandshake();
      try (Selector selector = Selector.open();
          SocketChannel first = SocketChannel.open();
          SocketChannel second = SocketChannel.open()) {
        for (SocketChannel socket : List.of(first, second)) {
          socket.connect(new InetSocketAddress(limited.address.host(), limited.address.port()));
          // After its preamble, no timeout of the listener closes a connection.
          socket.write(new Preamble(/* usesTls= */ false, 0).encode().nioBuffer());
          socket.configureBlocking(false).register(selector, SelectionKey.OP_READ);
        }
        assertThat(selector.select(60_000)).as("closed sockets").isEqualTo(1);
      }
      established.send(new byte[] {7}, 1);
      assertThat(server.awaitFrame()).containsExactly(7);
    }
  }

  @Test
  void resolvesHostNames() throws Exception {
    Address named = new Address("localhost", fixture.address.port());
    fixture.connect(network, named, 0).awaitOpen().send(new byte[] {7}, 1);
    assertThat(fixture.awaitAccepted().awaitFrame()).containsExactly(7);
  }

  @Test
  void connectsToTheOneRecordOfANameThatHasAServer() throws Exception {
    InetAddress[] records = {
      InetAddress.getAllByName("127.0.0.2")[0], InetAddress.getLoopbackAddress()
    };
    NettyNetwork resolving =
        new NettyNetwork(NettyNetwork.DEFAULT_CONNECT_TIMEOUT, null, host -> records);
    Address named = new Address("seeds.example", fixture.address.port());
    for (int count = 0; count < 20; count++) {
      Connection connection = fixture.connect(resolving, named, 0).awaitOpen();
      assertThat(connection.getPeerIpAddress()).isEqualTo("127.0.0.1");
      connection.close();
    }
    fixture.listener.close();
    assertThat(fixture.connect(resolving, named, 0).awaitClose()).contains("refused");
  }

  @Test
  void deliversTheLastFrameAndReportsEachCloseOnce() throws Exception {
    RecordingHandler client = connect(0);
    RecordingHandler server = fixture.awaitAccepted();
    server.awaitOpen().send(new byte[] {1}, 1);
    server.awaitOpen().close();
    server.awaitOpen().close();
    server.awaitOpen().send(new byte[] {2}, 1);
    assertThat(client.awaitClose()).isEqualTo("closed by the peer");
    assertThat(server.awaitClose()).isEqualTo("closed locally");
    fixture.close();
    assertThat(client.frames).containsExactly(new byte[] {1});
    assertThat(client.closeReasons).isEmpty();
    assertThat(server.closeReasons).isEmpty();
  }

  @Test
  void reportsARefusedConnection() throws Exception {
    fixture.listener.close();
    RecordingHandler client = connect(0);
    assertThat(client.awaitClose()).contains("refused");
    assertThat(client.opened).isNotDone();
  }

  @Test
  void refusesAPortInUseAndReusesAClosedOne() throws Exception {
    assertThatThrownBy(() -> network.listen(fixture.address, fixture))
        .hasMessageContaining("cannot listen on " + fixture.address);
    fixture.listener.close();
    network.listen(fixture.address, fixture).close();
  }

  @Test
  void acceptsAStreamThatArrivesByteByByte() throws Exception {
    try (Socket socket = openSocket()) {
      for (byte next : new byte[] {'L', 'K', 'S', 1, 0, 0, 0, 2, 5, 6}) {
        socket.getOutputStream().write(next);
        Thread.sleep(5);
      }
      assertThat(fixture.awaitAccepted().awaitFrame()).containsExactly(5, 6);
    }
  }

  @Test
  void closesAConnectionOfAnotherProtocol() throws Exception {
    try (Socket socket = openSocket()) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void closesAConnectionThatAnnouncesAnOversizedFrame() throws Exception {
    try (Socket socket = openSocket()) {
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.write(new byte[] {'L', 'K', 'S', 0});
      output.writeInt(Limits.MAX_FRAME_BYTES + 1);
      assertThat(fixture.awaitAccepted().awaitClose()).contains("exceeds the limit");
    }
  }

  @Test
  void closesOnlyTheConnectionForMalformedDataAndReportsOtherExceptions() throws Exception {
    RuntimeException defect = new IllegalStateException("defect");
    for (RuntimeException exception : List.of(new MalformedDataException("tag 9"), defect)) {
      fixture.handlerFactory =
          () ->
              new RecordingHandler() {
                @Override
                public void handleFrame(byte[] frame, int length) {
                  throw exception;
                }
              };
      connect(0).awaitOpen().send(new byte[1], 1);
      assertThat(fixture.awaitAccepted().awaitClose()).contains(exception.getMessage());
    }
    assertThat(RecordingHandler.takeElement(fixture.failures)).isSameAs(defect);
  }

  @Test
  void queuesFramesWhileThePeerIsPaused() throws Exception {
    fixture.handlerFactory =
        () ->
            new RecordingHandler() {
              @Override
              public void handleOpen(Connection connection) {
                connection.setReadingPaused(true);
                super.handleOpen(connection);
              }
            };
    Connection client = connect(0).awaitOpen();
    RecordingHandler server = fixture.awaitAccepted();
    server.awaitOpen();
    byte[] frame = new byte[Limits.MAX_FRAME_BYTES];
    client.send(frame, frame.length);
    Thread.sleep(200);
    assertThat(client.getQueuedBytes()).isEqualTo(frame.length);
    server.awaitOpen().setReadingPaused(false);
    assertThat(server.awaitFrame().length).isEqualTo(frame.length);
    fixture.clientLoop.close();
    assertThat(client.getQueuedBytes()).isZero();
  }

  @Test
  void framesThatWaitForASocketSurviveTheFramesOfAnotherConnection() throws Exception {
    Connection stalled = connect(0).awaitOpen();
    RecordingHandler stalledServer = fixture.awaitAccepted();
    stalledServer.awaitOpen().setReadingPaused(true);
    Connection other = connect(0).awaitOpen();
    List<byte[]> expected = new ArrayList<>();
    CompletableFuture<Void> sent = new CompletableFuture<>();
    fixture.clientLoop.execute(
        () -> {
          Random random = new Random(1);
          while (stalled.getQueuedBytes() < 100_000) {
            byte[] frame = new byte[10_000];
            random.nextBytes(frame);
            expected.add(frame);
            stalled.send(frame, frame.length);
            other.send(new byte[frame.length], frame.length);
          }
          sent.complete(null);
        });
    sent.get();
    stalledServer.awaitOpen().setReadingPaused(false);
    for (byte[] frame : expected) {
      assertThat(Arrays.equals(stalledServer.awaitFrame(), frame)).isTrue();
    }
  }

  @Test
  void reportsATaskThatThrowsAndRunsTheNext() throws Exception {
    Error failure = new StackOverflowError();
    Runnable task =
        () -> {
          throw failure;
        };
    fixture.clientLoop.execute(task);
    fixture.clientLoop.schedule(1000, task);
    assertThat(RecordingHandler.takeElement(fixture.failures)).isSameAs(failure);
    assertThat(RecordingHandler.takeElement(fixture.failures)).isSameAs(failure);
  }

  @Test
  void pollsSocketsAndClosesWhileATaskQueuesItselfForever() throws Exception {
    NettyEventLoop loop = fixture.serverLoops.get(0);
    loop.execute(
        new Runnable() {
          @Override
          public void run() {
            loop.execute(this);
          }
        });
    RecordingHandler client = connect(0);
    client.awaitOpen().send(new byte[] {3}, 1);
    assertThat(fixture.awaitAccepted().awaitFrame()).containsExactly(3);
    loop.close();
    assertThat(loop.isTerminated()).isTrue();
    assertThat(client.awaitClose()).isEqualTo("closed by the peer");
    loop.execute(() -> fixture.failures.add(new AssertionError("ran after close")));
  }

  @Test
  void resetThatAWriteDetectsIsNotAnOrderlyClose() throws Exception {
    RecordingHandler server;
    Connection connection;
    try (Socket socket = openSocket()) {
      socket.getOutputStream().write(ByteBufUtil.getBytes(new Preamble(false, 0).encode()));
      server = fixture.awaitAccepted();
      connection = server.awaitOpen();
      CompletableFuture.runAsync(() -> connection.setReadingPaused(true), fixture.selectLoop(0))
          .get();
      socket.setSoLinger(true, 0);
    }
    connection.send(new byte[1], 1);
    while (connection.getQueuedBytes() > 0) {
      Thread.onSpinWait();
    }
    connection.setReadingPaused(false);

    assertThat(server.awaitClose()).isNotEqualTo("closed by the peer");
  }
}
