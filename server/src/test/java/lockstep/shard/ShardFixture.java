package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import lockstep.memory.EvictionTable;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.ClientMessage.SessionNonce;
import lockstep.protocol.ObjectName;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.machine.ShardStateMachineFactory;
import lockstep.shard.routing.KeyReport;
import lockstep.wire.Codec;
import lockstep.wire.FormatVersion;

/** Shards on an in-memory network, with a manual clock. */
final class ShardFixture {
  record Envelope(int source, int target, LinkMessage message) {
    /** Returns whether this carries a link command of {@code type}. */
    boolean hasCommand(Class<? extends LinkCommand> type) {
      return message instanceof LinkMessage.Deliver deliver && type.isInstance(deliver.command());
    }
  }

  private static final Codec<LinkMessage> MESSAGE_CODEC = Codec.of(LinkMessage.class);

  final int shardCount;
  final ScriptedEvaluator evaluator = new ScriptedEvaluator();
  final StateMachineFactory factory;
  final Map<Integer, ResourcePressure> pressures = new HashMap<>();
  final EvictionTable evictions;
  final List<TestShard> shards = new ArrayList<>();
  final ArrayDeque<Envelope> messagesInFlight = new ArrayDeque<>();
  final List<Envelope> sentMessages = new ArrayList<>();
  private final List<Envelope> heldMessages = new ArrayList<>();
  private final List<TestClient> clients = new ArrayList<>();
  private Predicate<Envelope> holdCondition = envelope -> false;
  private final Duration tickInterval;
  final List<KeyReport> keyReports = new ArrayList<>();

  /** Each shard raises its version to this one at its next tick. */
  int clusterVersion = FormatVersion.SUPPORTED.oldest();

  boolean reconnectsDetachedClients;
  long nowNanos;

  ShardFixture(int shardCount) {
    this(shardCount, ShardOptions.DEFAULTS);
  }

  ShardFixture(int shardCount, ShardOptions options) {
    factory = new ShardStateMachineFactory(options, evaluator);
    tickInterval = Duration.ofNanos(options.timeouts().getShardTickNanos());
    evictions = new EvictionTable(options.timeouts());
    this.shardCount = shardCount;
    for (int index = 0; index < shardCount; index++) {
      shards.add(new TestShard(this, index));
    }
  }

  /** Returns a name that starts with {@code prefix} and belongs to {@code shard}. */
  ObjectName createName(String prefix, int shard) {
    return IntStream.iterate(0, suffix -> suffix + 1)
        .mapToObj(suffix -> ObjectName.of(prefix + "/" + suffix))
        .filter(name -> name.getShard(shardCount) == shard)
        .findFirst()
        .orElseThrow();
  }

  /** Returns a new client with an open session on {@code shard}. */
  TestClient connect(int shard) {
    return connect(shard, "");
  }

  TestClient connect(int shard, String principal) {
    TestClient client = new TestClient(this, shard, new SessionNonce(1, clients.size()));
    client.principal = principal;
    clients.add(client);
    client.attach();
    shards.get(shard).commit();
    return client;
  }

  void sendMessage(int source, int target, LinkMessage message) {
    Envelope envelope =
        new Envelope(source, target, MESSAGE_CODEC.decode(MESSAGE_CODEC.encode(message)));
    sentMessages.add(envelope);
    (holdCondition.test(envelope) ? heldMessages : messagesInFlight).add(envelope);
  }

  /** Gives {@code report} to the servers of the other shards that are not down, at once. */
  void broadcastReport(KeyReport report) {
    keyReports.add(report);
    for (int index = 0; index < shards.size(); index++) {
      if (index != report.shard() && !shards.get(index).isDown) {
        shards.get(index).keyTable.recordReport(report, nowNanos);
      }
    }
  }

  /** Delays the messages that are sent from now on and satisfy {@code condition}. */
  void holdMessages(Predicate<Envelope> condition) {
    holdCondition = condition;
  }

  /** Stops holding messages, and returns the held ones without delivering them. */
  List<Envelope> takeHeldMessages() {
    List<Envelope> messages = List.copyOf(heldMessages);
    heldMessages.clear();
    holdCondition = envelope -> false;
    return messages;
  }

  void releaseMessages() {
    messagesInFlight.addAll(takeHeldMessages());
    settle();
  }

  void deliverMessage(Envelope envelope) {
    TestShard target = shards.get(envelope.target());
    if (!target.isDown) {
      target.handleLinkMessage(envelope.source(), envelope.message());
    }
  }

  /** Runs until nothing happens without the passage of time. */
  void settle() {
    boolean hasProgress = true;
    while (hasProgress) {
      hasProgress = evaluator.finishLoads() || !messagesInFlight.isEmpty();
      while (!messagesInFlight.isEmpty()) {
        deliverMessage(messagesInFlight.removeFirst());
      }
      for (TestShard shard : shards) {
        hasProgress |= shard.commit();
      }
    }
  }

  /** Lets all shards commit in parallel, and returns the rounds until {@code condition} holds. */
  int countCommitsUntil(BooleanSupplier condition) {
    for (int count = 0; count < 100; count++) {
      while (!messagesInFlight.isEmpty()) {
        deliverMessage(messagesInFlight.removeFirst());
      }
      if (condition.getAsBoolean()) {
        return count;
      }
      shards.forEach(TestShard::commit);
    }
    throw new AssertionError("the condition is false after 100 commits");
  }

  void runTick() {
    if (reconnectsDetachedClients) {
      clients.stream().filter(client -> client.isDetached).forEach(TestClient::reconnect);
    }
    nowNanos += tickInterval.toNanos();
    shards.stream().filter(shard -> !shard.isDown).forEach(TestShard::handleTick);
  }

  void advanceTime(Duration duration) {
    settle();
    for (long count = duration.dividedBy(tickInterval); count > 0; count--) {
      runTick();
      settle();
    }
  }

  /** Gives {@code shard} a new leader, which also ends an outage, and tells the other shards. */
  void failOver(int shard) {
    shards.get(shard).isDown = false;
    shards.get(shard).failOver();
    shards.stream()
        .filter(other -> !other.isDown)
        .forEach(other -> other.leader.handleLinkReset(shard));
  }

  /**
   * Starts a transaction of the other of two shards, which keeps its grant to put on {@code
   * target}.
   */
  void holdPutGrant(ObjectName target, int shard) {
    ObjectName key = createName("key", 1 - shard);
    holdMessages(envelope -> envelope.message() instanceof LinkMessage.Granted);
    connect(1 - shard)
        .transact(
            List.of(key),
            List.of(),
            List.of(target),
            run -> run.append(key, "a") + run.put(target, "first"));
    settle();
  }

  /** Asks every shard to move {@code key}. Only its owner, if it has one now, acts on that. */
  void requestMove(ObjectName key, int destination) {
    shards.stream()
        .filter(shard -> !shard.isDown)
        .forEach(shard -> shard.leader.requestMove(key, destination));
  }

  /** Reads {@code name}, which must not be blocked. */
  String readValue(ObjectName name) {
    TestClient reader = new TestClient(this, name.getShard(shardCount), new SessionNonce(0, 0));
    long readId = reader.read(name);
    settle();
    assertThat(reader.readValues).as("replies to a read of %s", name).containsKey(readId);
    return reader.readValues.get(readId);
  }

  long countCommands(Class<? extends LinkCommand> type) {
    return sentMessages.stream().filter(envelope -> envelope.hasCommand(type)).count();
  }

  <T extends LinkMessage> List<T> findMessages(Class<T> type) {
    return sentMessages.stream()
        .map(Envelope::message)
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  void checkReplicas() {
    shards.forEach(TestShard::checkReplicas);
  }

  /** Checks that every transaction ends, and that the shards then append and send nothing. */
  void checkQuiescence() {
    advanceTime(Duration.ofSeconds(2));
    for (TestShard shard : shards) {
      assertThat(shard.getStatistics().pendingTransactionCount()).isZero();
    }
    if (!keyReports.isEmpty()) {
      // Busy keys cool, and moved keys return home.
      advanceTime(Duration.ofSeconds(15));
    }
    for (TestShard shard : shards) {
      assertThat(shard.getStatistics().outboxMessageCount()).isZero();
    }
    List<Long> lastIndexes = shards.stream().map(shard -> shard.lastIndex).toList();
    int messageCount = sentMessages.size() + keyReports.size();
    advanceTime(Duration.ofSeconds(1));
    assertThat(shards.stream().map(shard -> shard.lastIndex))
        .containsExactlyElementsOf(lastIndexes);
    assertThat(sentMessages.size() + keyReports.size()).isEqualTo(messageCount);
    checkReplicas();
  }
}
