package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lockstep.protocol.BundleId;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ShardMap;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.Test;

/** No entry, message or outbox grows with the number of waiters, keys or attempts. */
class SizeBoundTest {
  private static final int VALUE_BYTES = 1 << 20;
  private static final String VALUE = "x".repeat(VALUE_BYTES);
  private static final int WAITER_COUNT = 16;

  /** A full entry, and the commands of one more waiter. */
  private static final int MAX_ENTRY_BYTES = (4 << 20) + 2 * VALUE_BYTES;

  private final ShardFixture fixture = new ShardFixture(2);

  private List<TestClient> connectWaiters(int shard) {
    return Stream.generate(() -> fixture.connect(shard)).limit(WAITER_COUNT).toList();
  }

  private void checkResumedWaiters(List<TestClient> waiters, int shard) {
    checkResumedWaiters(waiters, shard, fixture::releaseMessages);
  }

  private void checkResumedWaiters(List<TestClient> waiters, int shard, Runnable resumeWaiters) {
    fixture.settle();
    assertThat(waiters).allMatch(waiter -> !waiter.unanswered.isEmpty());
    resumeWaiters.run();
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(waiters).allMatch(waiter -> waiter.unanswered.isEmpty());
    assertThat(waiters)
        .flatExtracting(waiter -> waiter.results.values())
        .noneMatch(Result::isRefusal);
    assertThat(fixture.shards.get(shard).maxEntryBytes).isBetween(VALUE_BYTES, MAX_ENTRY_BYTES);
    fixture.checkReplicas();
  }

  @Test
  void putsThatWaitedForTheKeyOfATopicFillSeveralEntries() {
    TopicName topic = TopicName.ofTopic("events", 1);
    ObjectName target = TopicName.createKeyName(topic.toObjectName(), 1);
    int shard = new ShardMap(2).getOwner(target);
    TopicSettings settings = new TopicSettings(1, 60_000, TopicSettings.UNLIMITED_BYTES);
    fixture
        .connect(shard)
        .call(
            new Operation.UseTopic(
                topic.listPartitions().get(0), new TopicRequest.CreatePartition(settings)));
    List<TestClient> waiters = connectWaiters(shard);
    fixture.holdPutGrant(target, shard);
    waiters.forEach(waiter -> waiter.put(target, VALUE, 0, "key"));
    checkResumedWaiters(waiters, shard);
  }

  @Test
  void offersThatWaitedForAClaimFillSeveralEntries() {
    ObjectName channel = fixture.createName("tasks", 0);
    ChannelBuffer buffer = new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1);
    fixture.connect(0).call(new Operation.CreateChannel(channel, buffer));
    List<TestClient> waiters = connectWaiters(0);
    fixture.holdPutGrant(channel, 0);
    waiters.forEach(waiter -> waiter.send(new Operation.Offer(channel, new byte[VALUE_BYTES])));
    checkResumedWaiters(waiters, 0);
  }

  @Test
  void putsThatWaitedForAnEarlierReservationFillSeveralEntries() {
    fixture.clusterVersion = FormatVersion.VERSION_5;
    fixture.advanceTime(Duration.ofSeconds(1));
    ObjectName channel = fixture.createName("tasks", 0);
    TestClient first = fixture.connect(0);
    int size = WAITER_COUNT + 1;
    first.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, size)));
    IntStream.range(0, size).forEach(index -> first.put(channel, "old"));
    List<TestClient> waiters = connectWaiters(0);
    first.call(new Operation.Reserve(channel, true));
    waiters.forEach(waiter -> waiter.call(new Operation.Reserve(channel, true)));
    fixture.connect(0).demand(channel, size);
    for (TestClient waiter : waiters) {
      waiter.call(new Operation.PutReserved(channel, waiter.lastSequence, new byte[VALUE_BYTES]));
    }
    checkResumedWaiters(
        waiters,
        0,
        () -> first.call(new Operation.PutReserved(channel, first.lastSequence, new byte[1])));
  }

  @Test
  void bundlesOfRestartedTransactionsFillSeveralEntries() {
    ObjectName key = fixture.createName("key", 1);
    List<TestClient> waiters = connectWaiters(0);
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Forward);
    for (int index = 0; index < WAITER_COUNT; index++) {
      byte[] content = new byte[VALUE_BYTES];
      Arrays.fill(content, (byte) index);
      TestClient waiter = waiters.get(index);
      waiter.sendMessage(new ClientMessage.InstallBundle(0, content));
      waiter.send(
          new Operation.Transact(
              fixture.evaluator.createCall(BundleId.compute(content), run -> run.append(key, "a")),
              List.of(key),
              List.of(),
              List.of()));
      fixture.settle();
    }
    // These evict the bundles of the waiting transactions.
    TestClient other = fixture.connect(0);
    fixture.runTick();
    for (int index = 0; index < 8; index++) {
      byte[] content = new byte[Limits.MAX_BUNDLE_BYTES];
      Arrays.fill(content, (byte) index);
      other.sendMessage(new ClientMessage.InstallBundle(0, content));
      fixture.settle();
    }
    fixture.shards.get(0).maxEntryBytes = 0;
    fixture.failOver(1);
    checkResumedWaiters(waiters, 0);
  }

  @Test
  void grantOfKnownKeysCarriesNoMoreThanATransactionMayRead() {
    ObjectName localKey = fixture.createName("local", 0);
    List<ObjectName> remoteKeys =
        IntStream.range(0, 24).mapToObj(index -> fixture.createName("large" + index, 1)).toList();
    TestClient owner = fixture.connect(1);
    TestClient reader = fixture.connect(0);
    for (ObjectName key : remoteKeys) {
      owner.transact(List.of(key), run -> run.write(key, VALUE).substring(0, 1));
      fixture.settle();
      reader.send(createRead(localKey, List.of(key)));
      fixture.settle();
    }
    fixture.sentMessages.clear();
    long sequence = reader.send(createRead(localKey, remoteKeys));
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(reader.getFailure(sequence)).isEqualTo(FailureKind.LIMIT_EXCEEDED);
    assertThat(fixture.findMessages(LinkMessage.Granted.class))
        .extracting(granted -> LinkMessage.CODEC.encode(granted).length)
        .isNotEmpty()
        .allMatch(byteCount -> byteCount < Limits.MAX_TRANSACTION_BYTES + VALUE_BYTES);
  }

  private Operation createRead(ObjectName localKey, List<ObjectName> remoteKeys) {
    ScriptedEvaluator.Body body =
        run -> {
          remoteKeys.forEach(run::read);
          return run.append(localKey, "a");
        };
    List<ObjectName> keys = Stream.concat(Stream.of(localKey), remoteKeys.stream()).toList();
    return new Operation.Transact(
        fixture.evaluator.createCall(null, body), keys, List.of(), List.of());
  }

  @Test
  void grantedAttemptsDoNotRunWhileTheirOutboxIsFull() {
    ObjectName localKey = fixture.createName("local", 0);
    ObjectName remoteKey = fixture.createName("remote", 1);
    TestClient client = fixture.connect(0);
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Deliver);
    for (int count = 0; count < 100; count++) {
      // The values differ in every byte, so that no write is a delta.
      char filler = (char) ('a' + count % 26);
      client.transact(
          List.of(localKey, remoteKey),
          run -> {
            run.write(remoteKey, VALUE.replace('x', filler));
            return run.append(localKey, "a");
          });
    }
    fixture.settle();
    assertThat(fixture.shards.get(0).getStatistics().stateBytes())
        .isBetween(60L * VALUE_BYTES, 66L * VALUE_BYTES);
    fixture.releaseMessages();
    fixture.advanceTime(Duration.ofSeconds(2));
    assertThat(fixture.readValue(localKey)).isEqualTo("a".repeat(100));
  }
}
