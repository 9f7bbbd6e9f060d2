package lockstep.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lockstep.client.ClientOptions;
import lockstep.client.LockstepClient;
import lockstep.handle.AtomHandle;
import lockstep.protocol.Call;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ClientMessage.Attach;
import lockstep.protocol.ClientMessage.SessionNonce;
import lockstep.protocol.ClientMessage.WatchPosition;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.HandshakeReply;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.testing.TestCluster;
import lockstep.transport.NettyEventLoop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class ClientLimitsTest {
  private static final String LARGE_VALUE = "x".repeat(Limits.MAX_VALUE_BYTES - 100);

  private static TestCluster startServer() throws IOException {
    return TestCluster.start(options -> options.setNodeCount(1).setShardCount(1));
  }

  private static TestCluster startSmallServer() throws IOException {
    return TestCluster.start(
        options ->
            options
                .setInProcess(false)
                .setNodeCount(1)
                .setShardCount(2)
                .addJvmOptions("-Xmx256m", "-XX:MaxDirectMemorySize=96m"));
  }

  private static Attach createAttach(long attachId, long nonce, long sessionId) {
    return new Attach(
        0, attachId, new SessionNonce(1, nonce), sessionId, CommitReceipt.NONE, 0, List.of());
  }

  @Test
  void answersPipelinedReadsOfLargeValuesInBoundedMemory() throws IOException {
    try (TestCluster cluster = startSmallServer();
        LockstepClient client =
            LockstepClient.connect(
                cluster.getServerList(),
                ClientOptions.DEFAULTS.withTimeout(Duration.ofMinutes(2)))) {
      AtomHandle<String> atom = client.atom("large");
      atom.create(LARGE_VALUE);
      List<CompletableFuture<Boolean>> reads =
          IntStream.range(0, 150)
              .mapToObj(index -> atom.getValueAsync().thenApply(LARGE_VALUE::equals))
              .toList();
      assertThat(reads).allMatch(CompletableFuture::join);
    }
  }

  @Test
  void resumesWatchesWhoseMissedValuesExceedTheOutputLimit() throws Exception {
    int atomCount = 72;
    try (TestCluster cluster =
            TestCluster.start(
                options ->
                    options
                        .setInProcess(false)
                        .setNodeCount(1)
                        .setShardCount(1)
                        .addJvmOptions("-Xmx2g"));
        LockstepClient client = LockstepClient.connect(cluster.getServerList());
        ProtocolClient watcher = new ProtocolClient(cluster.getAddresses().get(0))) {
      List<WatchPosition> positions = new ArrayList<>();
      try (ProtocolClient earlier = new ProtocolClient(cluster.getAddresses().get(0))) {
        earlier.send(List.of(createAttach(1, 1, 0)));
        earlier.receive();
        for (int sequence = 1; sequence <= atomCount; sequence++) {
          AtomHandle<String> atom = client.atom("watched/" + sequence);
          atom.create("");
          earlier.send(
              List.of(
                  new ClientMessage.Request(
                      0, 0, sequence, 0, 0, new Operation.Watch(atom.getObjectName()))));
          Result result = ((ServerMessage.Reply) earlier.receive()).result();
          positions.add(
              new WatchPosition(atom.getObjectName(), ((Result.Watching) result).version()));
        }
      }
      for (WatchPosition position : positions) {
        client.<String>atom(position.name().toString()).update(value -> "x".repeat(4_000_000));
      }
      watcher.send(
          List.of(new Attach(0, 2, new SessionNonce(1, 1), 0, CommitReceipt.NONE, 0, positions)));
      assertThat(watcher.receive()).isInstanceOf(ServerMessage.Attached.class);
      List<ObjectName> names = new ArrayList<>();
      while (names.size() < atomCount) {
        names.add(((ServerMessage.WatchEvent) watcher.receive()).name());
      }
      assertThat(names).doesNotHaveDuplicates();
    }
  }

  @Test
  void servesOthersWhileAClientSendsWithoutReading() throws Exception {
    try (TestCluster cluster = startSmallServer();
        LockstepClient client = LockstepClient.connect(cluster.getServerList());
        ProtocolClient flooder = new ProtocolClient(cluster.getAddresses().get(0))) {
      client.atom("large").create(LARGE_VALUE);
      AtomHandle<Long> counter = client.atom("counter");
      counter.create(0L);
      flooder.awaitHandshake();
      flooder.getConnection().setReadingPaused(true);
      ObjectName name = ObjectName.of("large");
      // Decoded, the requests alone would take more than the server's heap.
      List<ClientMessage> reads =
          Collections.nCopies(
              500_000, new ClientMessage.Read(name.getShard(2), 1, CommitReceipt.NONE, name));
      flooder.sendRepeatedly(reads, 20);
      do {
        for (int count = 0; count < 100; count++) {
          long expected = counter.getValue() + 1;
          assertThat(counter.update(value -> value + 1)).isEqualTo(expected);
        }
        assertThat(cluster.getLogFile(0)).content().doesNotContain("because its frame");
      } while (!Files.readString(cluster.getLogFile(0)).contains("it does not read its replies"));
      flooder.getConnection().setReadingPaused(false);
      flooder.awaitClose();
    }
  }

  /** With this heap no pool is full, so the stall timeout is long. */
  @Test
  void readsAFloodAgainOnceItsClientReads() throws Exception {
    try (TestCluster cluster =
            TestCluster.start(
                options ->
                    options
                        .setInProcess(false)
                        .setNodeCount(1)
                        .setShardCount(1)
                        .addJvmOptions("-Xmx8g"));
        LockstepClient client = LockstepClient.connect(cluster.getServerList());
        ProtocolClient flooder = new ProtocolClient(cluster.getAddresses().get(0))) {
      ObjectName name = ObjectName.of("document");
      client.atom("document").create("x".repeat(10_000));
      flooder.awaitHandshake();
      flooder.getConnection().setReadingPaused(true);
      flooder.sendRepeatedly(
          Collections.nCopies(100_000, new ClientMessage.Read(0, 1, CommitReceipt.NONE, name)), 1);
      ObjectName absentName = ObjectName.of("absent");
      flooder.sendRepeatedly(
          Collections.nCopies(
              100_000, new ClientMessage.Read(0, 1, CommitReceipt.NONE, absentName)),
          10);
      flooder.send(List.of(createAttach(1, 1, 0)));
      AtomHandle<Long> counter = client.atom("counter");
      counter.create(0L);
      for (long expected = 1; expected <= 100; expected++) {
        assertThat(counter.update(value -> value + 1)).isEqualTo(expected);
      }

      flooder.getConnection().setReadingPaused(false);
      String refusalReason = null;
      for (ServerMessage reply = flooder.receive();
          !(reply instanceof ServerMessage.Attached);
          reply = flooder.receive()) {
        refusalReason =
            reply instanceof ServerMessage.ReadRefused refusal ? refusal.reason() : refusalReason;
      }
      assertThat(refusalReason).contains("reads of this client already wait");
    }
  }

  @Test
  void disconnectsAClientWhoseListExceedsTheLimit() throws Exception {
    try (TestCluster cluster = startSmallServer();
        LockstepClient client = LockstepClient.connect(cluster.getServerList());
        ProtocolClient sender = new ProtocolClient(cluster.getAddresses().get(0))) {
      // The frame has 20 MB. Decoded, it would take more than the server's heap.
      List<ObjectName> keys = Collections.nCopies(10_000_000, ObjectName.of("a"));
      Operation operation =
          new Operation.Transact(new Call(null, new byte[0]), keys, List.of(), List.of());
      sender.send(
          List.of(createAttach(1, 1, 0), new ClientMessage.Request(0, 0, 1, 0, 0, operation)));
      sender.awaitClose();
      assertThat(client.atom("a").create(1L)).isTrue();
    }
  }

  @Test
  void servesOthersBetweenTheSlowCallsOfOneClient() throws IOException {
    try (TestCluster cluster = startServer();
        LockstepClient busyClient =
            LockstepClient.connect(
                cluster.getServerList(),
                ClientOptions.DEFAULTS.withTimeout(Duration.ofMinutes(2)));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      AtomHandle<Long> counter = busyClient.atom("counter");
      counter.create(0L);
      List<CompletableFuture<Long>> calls = new ArrayList<>();
      for (int count = 0; count < 500; count++) {
        calls.add(
            counter.updateAsync(
                value -> {
                  long hash = value;
                  for (int step = 0; step < 2_000_000; step++) {
                    hash = hash * 31 + (hash >>> 7) + step;
                  }
                  return hash == 0 ? value : value + 1;
                }));
      }
      calls.get(0).join();
      assertThat(client.<Long>atom("counter").getValue()).isLessThan(250);
      assertThat(calls.get(499).join()).isEqualTo(500);
    }
  }

  @Test
  void refusesConnectionsPastTheLimitUntilOneCloses() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(
            options -> options.setNodeCount(1).setProperty("max-connections-per-host", "1"))) {
      try (ProtocolClient first = new ProtocolClient(cluster.getAddresses().get(0))) {
        assertThat(first.awaitHandshake()).isInstanceOf(HandshakeReply.Accepted.class);
        assertThatThrownBy(
                () ->
                    LockstepClient.connect(
                        cluster.getServerList(),
                        ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(2))))
            .hasMessageContaining("raise max-connections-per-host");
        assertThat(cluster.getStatus().hasAllLeaders()).isTrue();
      }
      LockstepClient.connect(cluster.getServerList()).close();
    }
  }

  @Test
  void acceptedConnectionsDoNotCountAsPendingHandshakes() throws Exception {
    try (TestCluster cluster = startServer();
        NettyEventLoop loop = ProtocolClient.createLoop()) {
      for (int count = 0; count < 1100; count++) {
        assertThat(new ProtocolClient(cluster.getAddresses().get(0), loop).awaitHandshake())
            .isInstanceOf(HandshakeReply.Accepted.class);
      }
    }
  }

  @Test
  void refusesSessionsPastTheLimitOfAHost() throws Exception {
    try (TestCluster cluster = startServer();
        ProtocolClient opener = new ProtocolClient(cluster.getAddresses().get(0));
        LockstepClient client =
            LockstepClient.connect(
                cluster.getServerList(),
                ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(4)))) {
      opener.send(IntStream.range(0, 8193).mapToObj(nonce -> createAttach(1, nonce, 0)).toList());
      for (int count = 0; count < 8192; count++) {
        assertThat(opener.receive()).isInstanceOf(ServerMessage.Attached.class);
      }
      assertThat(opener.receive()).isInstanceOf(ServerMessage.AttachRefused.class);
      assertThatThrownBy(() -> client.atom("a").create(1L))
          .hasMessageContaining("8192 sessions from 127.0.0.1");

      opener.send(List.of(new ClientMessage.CloseSession(0)));
      assertThat(client.atom("a").create(1L)).isTrue();
    }
  }

  @Test
  void refusesTheSessionOfAnotherClient() throws Exception {
    try (TestCluster cluster = startServer();
        ProtocolClient owner = new ProtocolClient(cluster.getAddresses().get(0));
        ProtocolClient other = new ProtocolClient(cluster.getAddresses().get(0))) {
      owner.send(List.of(createAttach(1, 1, 0)));
      long sessionId = ((ServerMessage.Attached) owner.receive()).sessionId();
      ClientMessage request =
          new ClientMessage.Request(0, 0, 1, 0, 0, new Operation.Unwatch(ObjectName.of("a")));

      other.send(
          List.of(
              createAttach(2, 2, sessionId),
              request,
              new ClientMessage.CloseSession(0),
              new ClientMessage.Read(0, 1, CommitReceipt.NONE, ObjectName.of("a"))));
      assertThat(other.receive()).isEqualTo(new ServerMessage.SessionExpired(0, sessionId));
      assertThat(other.receive()).isInstanceOf(ServerMessage.ReadReply.class);

      owner.send(
          List.of(
              new ClientMessage.Request(
                  0, 0, 1, 0, 0, new Operation.Poll(ObjectName.of("absent")))));
      assertThat(((ServerMessage.Reply) owner.receive()).result())
          .isInstanceOf(Result.Failed.class);
    }
  }
}
