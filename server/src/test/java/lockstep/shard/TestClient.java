package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ClientMessage.SequenceRange;
import lockstep.protocol.ClientMessage.SessionNonce;
import lockstep.protocol.ClientMessage.WatchPosition;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Envelope;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.shard.link.Epochs;
import lockstep.wire.Codec;

/** A session on one shard, driven message by message. */
final class TestClient {
  /** A connection, which is active until it is frozen or closed. */
  final class Connection implements ClientEndpoint {
    private Long silentSinceNanos;
    private boolean isOpen = true;
    private boolean isGatewayLost;
    boolean isCongested;
    boolean losesOutput;
    int simultaneousDisconnectionCount = 1;

    void freeze() {
      silentSinceNanos = fixture.nowNanos;
    }

    void close() {
      freeze();
      isOpen = false;
    }

    /** Ends the connection as the failure of its gateway does. */
    void loseGateway() {
      close();
      isGatewayLost = true;
    }

    @Override
    public boolean hasDisconnected() {
      return !isOpen && !isGatewayLost;
    }

    @Override
    public String getHost() {
      return host;
    }

    @Override
    public String getPrincipal() {
      return principal;
    }

    @Override
    public int countSimultaneousDisconnections() {
      return simultaneousDisconnectionCount;
    }

    void receive(ServerMessage message) {
      if (isOpen && !losesOutput) {
        handleMessage(SERVER_CODEC.decode(SERVER_CODEC.encode(message)));
      }
    }

    @Override
    public boolean isOpen() {
      return isOpen;
    }

    @Override
    public long getLastActivityNanos() {
      return silentSinceNanos == null ? fixture.nowNanos : silentSinceNanos;
    }

    @Override
    public long measureAgeMillis(ClientMessage.Timed message) {
      return fixture.nowNanos / 1_000_000 - message.sentMillis();
    }

    @Override
    public void execute(Runnable task) {
      if (isOpen) {
        task.run();
      }
    }

    @Override
    public boolean hasSuccessor(ClientMessage.Request request) {
      return packet.peek() instanceof ClientMessage.Request next
          && next.sequence() == request.sequence() + 1;
    }

    @Override
    public ClientMessage.Request takeSuccessor() {
      takenSuccessorCount++;
      return (ClientMessage.Request) packet.remove();
    }

    @Override
    public boolean isCongested() {
      return isCongested;
    }
  }

  private static final Codec<ServerMessage> SERVER_CODEC = Codec.of(ServerMessage.class);

  private final ShardFixture fixture;
  final int shard;
  final SessionNonce nonce;
  final List<ServerMessage> messages = new ArrayList<>();
  final Map<Long, Result> results = new HashMap<>();
  final Map<Long, String> readValues = new HashMap<>();
  final List<DeliveredValue> deliveries = new ArrayList<>();
  final Map<ObjectName, Long> watchVersions = new LinkedHashMap<>();
  final TreeMap<Long, ClientMessage.ShardMessage> unanswered = new TreeMap<>();
  Connection connection = new Connection();
  String host = "client-host";
  String principal = "";
  boolean isDetached;
  long sessionId;
  long takerEpoch;
  long lastSequence;
  int takenSuccessorCount;

  // These apply to the next requests and reads.
  long timeoutMillis = ClientMessage.Timed.NO_DEADLINE;
  long queuedMillis;
  boolean failsFast;

  private final List<WatchPosition> deletionPositions = new ArrayList<>();
  private final ArrayDeque<ClientMessage.ShardMessage> packet = new ArrayDeque<>();
  private boolean isFillingPacket;
  private long attachId;
  private long lastReadId;
  private long lastDeliveryNumber;

  TestClient(ShardFixture fixture, int shard, SessionNonce nonce) {
    this.fixture = fixture;
    this.shard = shard;
    this.nonce = nonce;
  }

  void sendMessage(ClientMessage.ShardMessage message) {
    TestShard target = fixture.shards.get(shard);
    if (isFillingPacket) {
      packet.add(message);
    } else if (!target.isDown) {
      target.runInput(() -> target.leader.handleClientMessage(connection, message));
    }
  }

  /** Sends the requests of {@code sender}, which may differ only in payload, as one packet. */
  void sendSuccessors(Runnable sender) {
    isFillingPacket = true;
    sender.run();
    isFillingPacket = false;
    while (!packet.isEmpty()) {
      sendMessage(packet.remove());
    }
  }

  /** Attaches on a new connection, and sends nothing again. */
  void attach() {
    connection.close();
    connection = new Connection();
    isDetached = false;
    sendMessage(
        new ClientMessage.Attach(
            shard,
            takeAttachId(),
            nonce,
            sessionId,
            CommitReceipt.NONE,
            lastDeliveryNumber,
            listWatchPositions(),
            "client " + nonce.low()));
  }

  void confirmEvents() {
    List<WatchPosition> positions = new ArrayList<>(deletionPositions);
    deletionPositions.clear();
    positions.addAll(listWatchPositions());
    sendMessage(new ClientMessage.ConfirmEvents(shard, positions));
  }

  private List<WatchPosition> listWatchPositions() {
    List<WatchPosition> positions = new ArrayList<>();
    watchVersions.forEach((name, version) -> positions.add(new WatchPosition(name, version)));
    return positions;
  }

  private long getSentMillis() {
    return fixture.nowNanos / 1_000_000 - queuedMillis;
  }

  long takeAttachId() {
    return ++attachId;
  }

  /** Attaches and sends the unanswered requests again. */
  void reconnect() {
    attach();
    List.copyOf(unanswered.values()).forEach(this::sendMessage);
  }

  /** Sends {@code operation} and returns its sequence number. */
  long send(Operation operation) {
    ClientMessage.Request request =
        new ClientMessage.Request(
            shard,
            sessionId,
            ++lastSequence,
            0,
            0,
            getSentMillis(),
            timeoutMillis,
            failsFast,
            operation);
    unanswered.put(lastSequence, request);
    sendMessage(request);
    return lastSequence;
  }

  /** Sends {@code operation}, lets the shards settle, and returns the result if there is one. */
  Result call(Operation operation) {
    long sequence = send(operation);
    fixture.settle();
    return results.get(sequence);
  }

  long transact(List<ObjectName> keys, ScriptedEvaluator.Body body) {
    return transact(keys, List.of(), List.of(), body);
  }

  long transact(
      List<ObjectName> keys,
      List<DeliveryId> deliveries,
      List<ObjectName> putChannels,
      ScriptedEvaluator.Body body) {
    return send(
        new Operation.Transact(
            fixture.evaluator.createCall(null, body), keys, deliveries, putChannels));
  }

  /** Appends {@code suffix} to each of {@code keys} in one transaction, which returns the last. */
  long append(String suffix, ObjectName... keys) {
    return transact(
        List.of(keys),
        run ->
            Arrays.stream(keys).map(key -> run.append(key, suffix)).toList().get(keys.length - 1));
  }

  long put(ObjectName channel, String value) {
    return send(new Operation.Put(channel, value.getBytes(UTF_8)));
  }

  long put(ObjectName channel, String value, long delayMillis, String key) {
    Envelope envelope = new Envelope(delayMillis, key == null ? null : key.getBytes(UTF_8), null);
    return send(new Operation.Put(channel, envelope.wrapValue(value.getBytes(UTF_8))));
  }

  void demand(ObjectName channel, int count) {
    assertThat(call(new Operation.AddDemand(channel, takerEpoch, count)))
        .isEqualTo(new Result.Done());
  }

  void abandon(long sequence) {
    ClientMessage.Abandon abandon = new ClientMessage.Abandon(shard, sequence);
    unanswered.put(sequence, abandon);
    sendMessage(abandon);
  }

  void release(long start, long end) {
    sendMessage(new ClientMessage.Release(shard, List.of(new SequenceRange(start, end))));
  }

  long read(ObjectName name) {
    sendMessage(
        new ClientMessage.Read(
            shard,
            ++lastReadId,
            CommitReceipt.NONE,
            getSentMillis(),
            timeoutMillis,
            failsFast,
            name));
    return lastReadId;
  }

  /** Returns the text that transaction {@code sequence} returned. */
  String getReturned(long sequence) {
    assertThat(results.get(sequence)).isInstanceOf(Result.Returned.class);
    return new String(((Result.Returned) results.get(sequence)).value(), UTF_8);
  }

  FailureKind getFailure(long sequence) {
    assertThat(results.get(sequence)).isInstanceOf(Result.Failed.class);
    return ((Result.Failed) results.get(sequence)).kind();
  }

  List<String> getDeliveredValues() {
    return deliveries.stream()
        .map(delivery -> new String(Envelope.unwrapValue(delivery.value()), UTF_8))
        .toList();
  }

  <T extends ServerMessage> List<T> findMessages(Class<T> type) {
    return messages.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private void handleMessage(ServerMessage message) {
    messages.add(message);
    isDetached |=
        message instanceof ServerMessage.Detached detached && detached.attachId() == attachId;
    if (message instanceof ServerMessage.Attached attached) {
      if (sessionId != attached.sessionId()) {
        // A new session uses the same sequence numbers again.
        results.clear();
      }
      sessionId = attached.sessionId();
      takerEpoch = attached.takerEpoch();
    } else if (message instanceof ServerMessage.Reply reply) {
      handleReply(reply);
    } else if (message instanceof ServerMessage.ReadReply reply) {
      readValues.put(
          reply.readId(), reply.object() == null ? "" : new String(reply.object().value(), UTF_8));
    } else if (message instanceof ServerMessage.Delivered delivered
        && delivered.deliveryNumber() > lastDeliveryNumber) {
      lastDeliveryNumber = delivered.deliveryNumber();
      deliveries.add(delivered.delivery());
    } else if (message instanceof ServerMessage.TakerExpired expired) {
      takerEpoch = expired.takerEpoch();
    } else if (message instanceof ServerMessage.WatchEvent event) {
      if (event.value() == null) {
        deletionPositions.add(new WatchPosition(event.name(), event.version()));
      }
      watchVersions.compute(
          event.name(), (name, version) -> event.value() == null ? null : event.version());
    }
  }

  private void handleReply(ServerMessage.Reply reply) {
    assertThat(reply.receipt().index()).isLessThanOrEqualTo(fixture.shards.get(shard).lastIndex);
    if (fixture.shards.stream().allMatch(other -> other.term < Epochs.raiseLinkEpoch(1, 1))) {
      assertThat(reply.result()).isNotInstanceOf(Result.OutcomeLost.class);
    } else if (reply.result() instanceof Result.OutcomeLost
        && results.containsKey(reply.sequence())) {
      // The first reply left before the origin had logged it.
      return;
    }
    Result previous = results.put(reply.sequence(), reply.result());
    if (previous != null) {
      Codec<Result> codec = Codec.of(Result.class);
      assertThat(codec.encode(reply.result()))
          .as("repeated result")
          .isEqualTo(codec.encode(previous));
    }
    if (unanswered.remove(reply.sequence()) instanceof ClientMessage.Request request
        && request.operation() instanceof Operation.Watch watch
        && reply.result() instanceof Result.Watching watching) {
      watchVersions.putIfAbsent(watch.name(), watching.version());
    }
  }
}
