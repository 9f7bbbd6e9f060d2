package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.recovery.Resharder;
import lockstep.shard.machine.ShardStateMachineFactory;
import lockstep.shard.state.BackupResolver;
import lockstep.shard.state.ShardState;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Interleaves the requests with which a client of release 0.4 changes a topic. */
class TopicLifecycleTest {
  private static final int SHARD_COUNT = 3;
  private static final TopicName TOPIC = TopicName.ofTopic("events", SHARD_COUNT);
  private static final ObjectName DESCRIPTOR = TOPIC.toDescriptor().toObjectName();
  private static final TopicSettings SETTINGS = createSettings(SHARD_COUNT);
  private static final List<ObjectName> FEEDS = TOPIC.toSubscription("reader").listFeeds();
  private static final TopicRequest SUBSCRIBE = new TopicRequest.Subscribe(TopicRequest.EARLIEST);
  private static final TopicRequest DELETE = new TopicRequest.Delete();
  private static final TopicRequest DELETE_TOPIC = new TopicRequest.DeleteDescriptor(SHARD_COUNT);
  private static final Result DONE = new Result.Done();
  private static final int DESCRIPTOR_SHARD = DESCRIPTOR.getShard(SHARD_COUNT);

  /** Neither the shard of the descriptor nor that of partition 0. */
  private static final int OTHER_SHARD = DESCRIPTOR_SHARD == 1 ? 2 : 1;

  private ShardFixture fixture = new ShardFixture(SHARD_COUNT);

  private static TopicSettings createSettings(int partitionCount) {
    return new TopicSettings(
        partitionCount, TopicSettings.DEFAULT_RETENTION_MILLIS, TopicSettings.UNLIMITED_BYTES);
  }

  private static TopicRequest createOpening(TopicSettings settings) {
    return new TopicRequest.Open(
        settings.partitionCount(), settings.retentionMillis(), settings.maxBytes());
  }

  private void finalizeUpgrade() {
    fixture.clusterVersion = FormatVersion.VERSION_5;
    waitForRetransmission();
  }

  private void waitForRetransmission() {
    fixture.advanceTime(Duration.ofSeconds(1));
  }

  private TestClient connectTo(ObjectName name) {
    return fixture.connect(name.getShard(fixture.shardCount));
  }

  private Result call(ObjectName name, TopicRequest request) {
    return connectTo(name).call(new Operation.UseTopic(name, request));
  }

  private List<Result> callEach(List<ObjectName> names, TopicRequest request) {
    return names.stream().map(name -> call(name, request)).toList();
  }

  private void openTopic(TopicName topic, TopicSettings settings) {
    ObjectName descriptor = topic.toDescriptor().toObjectName();
    assertThat(call(descriptor, createOpening(settings)))
        .isEqualTo(new Result.TopicOpened(settings));
    assertThat(callEach(topic.listPartitions(), new TopicRequest.CreatePartition(settings)))
        .containsOnly(DONE);
  }

  private void openAndSubscribe() {
    openTopic(TOPIC, SETTINGS);
    assertThat(callEach(FEEDS, SUBSCRIBE)).containsOnly(DONE);
  }

  private void deleteTopic() {
    assertThat(callEach(TOPIC.listPartitions(), DELETE)).containsOnly(DONE);
    assertThat(call(DESCRIPTOR, DELETE_TOPIC)).isEqualTo(DONE);
    assertThat(callEach(TOPIC.listPartitions(), DELETE)).containsOnly(DONE);
  }

  private static ObjectName getKeyName(int partition) {
    long keyHash = TopicName.computeKeyHash(TOPIC.listPartitions().get(partition));
    return TopicName.createKeyName(TOPIC.toObjectName(), keyHash);
  }

  /** Returns whether each partition has accepted {@code value}. */
  private List<Boolean> putOnEachPartition(String value) {
    return IntStream.range(0, SHARD_COUNT)
        .mapToObj(TopicLifecycleTest::getKeyName)
        .map(key -> connectTo(key).call(new Operation.Put(key, value.getBytes(UTF_8))))
        .map(DONE::equals)
        .toList();
  }

  /** Returns the count of values of each of {@code feeds}, or -1 if it has no statistics. */
  private List<Integer> countValues(List<ObjectName> feeds) {
    return feeds.stream()
        .map(feed -> connectTo(feed).call(new Operation.GetStatistics(feed)))
        .map(result -> result instanceof Result.Statistics s ? s.statistics().bufferedCount() : -1)
        .toList();
  }

  private static FailureKind getFailureKind(Result result) {
    assertThat(result).isInstanceOf(Result.Failed.class);
    return ((Result.Failed) result).kind();
  }

  @Test
  void theLastStepOfADeletionLeavesANewerTopic() {
    finalizeUpgrade();
    openAndSubscribe();
    callEach(TOPIC.listPartitions(), DELETE);
    call(DESCRIPTOR, DELETE_TOPIC);
    openAndSubscribe();
    assertThat(putOnEachPartition("value")).containsOnly(true);

    assertThat(callEach(TOPIC.listPartitions(), DELETE)).containsOnly(DONE);

    assertThat(countValues(FEEDS)).containsOnly(1);
    fixture.checkQuiescence();
  }

  @Test
  void aDelayedOpeningCreatesNoPartitionOfADeletedTopic() {
    finalizeUpgrade();
    openAndSubscribe();
    deleteTopic();
    openTopic(TopicName.ofTopic(TOPIC.topic(), 4), createSettings(4));

    callEach(TOPIC.listPartitions(), new TopicRequest.CreatePartition(SETTINGS));

    assertThat(putOnEachPartition("value")).containsOnly(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDelayedOpeningLeavesNoOldSizeLimit(boolean isFinalizedFirst) {
    if (isFinalizedFirst) {
      finalizeUpgrade();
    }
    TopicSettings limited = new TopicSettings(SHARD_COUNT, 0, 3000);
    openTopic(TOPIC, limited);
    deleteTopic();
    callEach(TOPIC.listPartitions(), new TopicRequest.CreatePartition(limited));
    finalizeUpgrade();

    openAndSubscribe();
    IntStream.range(0, 20).forEach(index -> putOnEachPartition("x".repeat(1000)));
    waitForRetransmission();

    assertThat(countValues(FEEDS)).containsOnly(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDeletionWaitsForTheClaimsOnItsKeys(boolean isFinalized) {
    if (isFinalized) {
      finalizeUpgrade();
    }
    openAndSubscribe();
    ObjectName partition = TOPIC.listPartitions().get(OTHER_SHARD);
    holdClaim();
    ObjectName target = isFinalized ? DESCRIPTOR : partition;
    TestClient client = connectTo(target);

    assertThat(client.call(new Operation.UseTopic(target, isFinalized ? DELETE_TOPIC : DELETE)))
        .isNull();

    fixture.releaseMessages();
    assertThat(client.results.values()).containsExactly(DONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCreationWaitsForAClaimThatFoundNoPartition(boolean isFinalized) {
    if (isFinalized) {
      finalizeUpgrade();
    }
    holdClaim();
    ObjectName target = isFinalized ? DESCRIPTOR : TOPIC.listPartitions().get(OTHER_SHARD);
    TopicRequest creation =
        isFinalized ? createOpening(SETTINGS) : new TopicRequest.CreatePartition(SETTINGS);
    TestClient client = connectTo(target);

    assertThat(client.call(new Operation.UseTopic(target, creation))).isNull();

    fixture.releaseMessages();
    assertThat(client.results.values()).singleElement().isNotInstanceOf(Result.Failed.class);
  }

  /** Starts a transaction that puts on {@link #OTHER_SHARD}, and delays its decision. */
  private void holdClaim() {
    ObjectName key = fixture.createName("key", 0);
    ObjectName target = getKeyName(OTHER_SHARD);
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Deliver);
    fixture
        .connect(0)
        .transact(
            List.of(key),
            List.of(),
            List.of(target),
            run -> run.append(key, "a") + run.put(target, "value"));
    fixture.settle();
  }

  @Test
  void aSubscriptionFromTheLatestValueSkipsATransactionThatHasReturned() {
    finalizeUpgrade();
    openTopic(TOPIC, SETTINGS);
    holdClaim();

    assertThat(call(FEEDS.get(0), new TopicRequest.Subscribe(TopicRequest.LATEST))).isNull();
    fixture.releaseMessages();

    assertThat(countValues(FEEDS)).containsOnly(0);
  }

  @Test
  void aDeletionThatDoesNotReachTheDescriptorHasNoEffect() {
    finalizeUpgrade();
    openAndSubscribe();
    putOnEachPartition("value");

    callEach(TOPIC.listPartitions(), DELETE);

    assertThat(countValues(FEEDS)).containsOnly(1);
  }

  @Test
  void aRefusedCreationLeavesNothing() {
    finalizeUpgrade();
    fixture.pressures.put(
        OTHER_SHARD, new ResourcePressure(0, ResourcePressure.Resource.HEAP, false));

    assertThat(getFailureKind(call(DESCRIPTOR, createOpening(SETTINGS))))
        .isEqualTo(FailureKind.LIMIT_EXCEEDED);

    fixture.pressures.clear();
    assertThat(putOnEachPartition("value")).containsOnly(false);
    openTopic(TopicName.ofTopic(TOPIC.topic(), 2), createSettings(2));
    fixture.checkQuiescence();
  }

  @Test
  void aCreationAboveTheLimitOfPartitionsFreesItsReservations() {
    finalizeUpgrade();
    for (int index = 0; index < 11; index++) {
      ObjectName descriptor = TopicName.ofTopic("large-" + index, 1).toDescriptor().toObjectName();
      assertThat(call(descriptor, createOpening(createSettings(255))))
          .isInstanceOf(Result.TopicOpened.class);
    }
    openTopic(TopicName.ofTopic("small", 27), createSettings(27));

    assertThat(getFailureKind(call(DESCRIPTOR, createOpening(createSettings(255)))))
        .isEqualTo(FailureKind.LIMIT_EXCEEDED);

    // Each shard has room for exactly 80 more.
    assertThat(call(DESCRIPTOR, createOpening(createSettings(240))))
        .isInstanceOf(Result.TopicOpened.class);
  }

  @Test
  void aRefusedSubscriptionIsOnNoPartition() {
    finalizeUpgrade();
    openTopic(TOPIC, SETTINGS);
    for (int index = 0; index < 63; index++) {
      callEach(TOPIC.toSubscription("service-" + index).listFeeds(), SUBSCRIBE);
    }
    List<ObjectName> accepted = TOPIC.toSubscription("accepted").listFeeds();

    callEach(FEEDS.subList(1, SHARD_COUNT), SUBSCRIBE);
    assertThat(callEach(accepted, SUBSCRIBE)).containsOnly(DONE);
    assertThat(getFailureKind(call(FEEDS.get(0), SUBSCRIBE))).isEqualTo(FailureKind.LIMIT_EXCEEDED);

    assertThat(countValues(FEEDS)).containsOnly(-1);
    assertThat(countValues(accepted)).containsOnly(0);
  }

  @Test
  void subscribingAndUnsubscribingAtOnceEndsInAgreement() {
    finalizeUpgrade();
    openTopic(TOPIC, SETTINGS);

    call(FEEDS.get(0), SUBSCRIBE);
    callEach(FEEDS, DELETE);
    callEach(FEEDS.subList(1, SHARD_COUNT), SUBSCRIBE);

    assertThat(countValues(FEEDS)).containsOnly(-1);
  }

  @Test
  void aDeletionOutlivesItsLeaderAndTakesEffectOnce() {
    finalizeUpgrade();
    openAndSubscribe();
    fixture.shards.get(OTHER_SHARD).isDown = true;
    TestClient client = connectTo(DESCRIPTOR);
    long deletion = client.send(new Operation.UseTopic(DESCRIPTOR, DELETE_TOPIC));
    fixture.settle();
    fixture.shards.get(DESCRIPTOR_SHARD).checkReplicas();
    fixture.failOver(DESCRIPTOR_SHARD);
    client.reconnect();
    client.abandon(deletion);
    fixture.settle();
    assertThat(client.results).isEmpty();

    fixture.failOver(DESCRIPTOR_SHARD);
    fixture.failOver(OTHER_SHARD);
    waitForRetransmission();
    assertThat(putOnEachPartition("value")).containsOnly(false);

    openAndSubscribe();
    client.reconnect();
    fixture.settle();
    assertThat(client.results).containsEntry(deletion, DONE);
    assertThat(putOnEachPartition("value")).containsOnly(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRepeatedUpdateCreatesNoDeletedPartition(boolean hasNewLeaders) {
    finalizeUpgrade();
    openAndSubscribe();
    List<ShardFixture.Envelope> creations = List.copyOf(fixture.sentMessages);
    deleteTopic();
    if (hasNewLeaders) {
      IntStream.range(0, SHARD_COUNT).forEach(fixture::failOver);
    }

    creations.forEach(fixture::deliverMessage);
    fixture.settle();

    assertThat(putOnEachPartition("value")).containsOnly(false);
  }

  @Test
  void aDelayedSubscriptionDoesNotReachTheNextGeneration() {
    finalizeUpgrade();
    openTopic(TOPIC, SETTINGS);
    fixture.holdMessages(
        envelope ->
            envelope.message() instanceof LinkMessage.UpdatePart update
                && FEEDS.contains(update.part()));
    assertThat(call(FEEDS.get(0), SUBSCRIBE)).isNull();
    deleteTopic();
    openTopic(TOPIC, SETTINGS);

    fixture.releaseMessages();
    waitForRetransmission();

    assertThat(countValues(FEEDS)).containsOnly(-1);
    fixture.checkQuiescence();
  }

  @Test
  void anExistingTopicAndSubscriptionOpenBesideALostShard() {
    finalizeUpgrade();
    openAndSubscribe();
    fixture.shards.get(OTHER_SHARD).isDown = true;

    assertThat(call(DESCRIPTOR, TopicRequest.Open.DEFAULTS))
        .isEqualTo(new Result.TopicOpened(SETTINGS));
    assertThat(call(FEEDS.get(0), SUBSCRIBE)).isEqualTo(DONE);
  }

  @Test
  void aClientThatKnowsOfVersionFiveWaitsForTheShard() {
    TestClient client = connectTo(DESCRIPTOR);
    assertThat(client.call(new Operation.UseTopic(DESCRIPTOR, new TopicRequest.AwaitCoordinator())))
        .isNull();

    finalizeUpgrade();

    assertThat(client.results.values()).containsExactly(DONE);
  }

  @Test
  void aTopicOfVersionFourKeepsItsValuesAndGetsItsMissingParts() {
    call(DESCRIPTOR, createOpening(SETTINGS));
    callEach(TOPIC.listPartitions().subList(0, 2), new TopicRequest.CreatePartition(SETTINGS));
    call(FEEDS.get(0), SUBSCRIBE);
    putOnEachPartition("value");
    finalizeUpgrade();

    openAndSubscribe();
    assertThat(countValues(FEEDS)).containsExactly(1, 1, 0);

    deleteTopic();
    assertThat(putOnEachPartition("value")).containsOnly(false);
    fixture.checkQuiescence();
  }

  @Test
  void partitionsAndFeedsThatVersionFourHasLeftCanBeDeleted() {
    callEach(TOPIC.listPartitions(), new TopicRequest.CreatePartition(SETTINGS));
    callEach(FEEDS.subList(1, SHARD_COUNT), SUBSCRIBE);
    finalizeUpgrade();

    callEach(FEEDS, DELETE);
    assertThat(countValues(FEEDS)).containsOnly(-1);

    deleteTopic();
    assertThat(putOnEachPartition("value")).containsOnly(false);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aForcedRecoveryOfAnEmptyShardLosesOnlyItsOwnPartition(int shard) {
    finalizeUpgrade();
    StateMachine empty = fixture.shards.get(shard).copyCommittedState();
    openAndSubscribe();
    putOnEachPartition("value");
    forceShard(shard, empty);

    openAndSubscribe();

    assertThat(countValues(FEEDS))
        .isEqualTo(IntStream.range(0, SHARD_COUNT).mapToObj(i -> i == shard ? 0 : 1).toList());
  }

  private void forceShard(int shard, StateMachine survivor) {
    fixture.shards.get(shard).forceState(survivor, 1);
    fixture.failOver(shard);
    waitForRetransmission();
  }

  @Test
  void aDescriptorThatReplacesALostOneShortensNoRetention() {
    finalizeUpgrade();
    StateMachine empty = fixture.shards.get(DESCRIPTOR_SHARD).copyCommittedState();
    openTopic(TOPIC, SETTINGS);
    putOnEachPartition("value");
    forceShard(DESCRIPTOR_SHARD, empty);

    openTopic(TOPIC, new TopicSettings(SHARD_COUNT, 0, TopicSettings.UNLIMITED_BYTES));
    waitForRetransmission();

    callEach(FEEDS, SUBSCRIBE);
    assertThat(countValues(FEEDS).get(OTHER_SHARD)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aForcedCoordinatorRepeatsNoOldDeletion(boolean isTopic) {
    finalizeUpgrade();
    openAndSubscribe();
    ObjectName coordinator = isTopic ? DESCRIPTOR : FEEDS.get(0);
    int shard = coordinator.getShard(SHARD_COUNT);
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.UpdatePart);
    assertThat(call(coordinator, isTopic ? DELETE_TOPIC : DELETE)).isNull();
    StateMachine stale = fixture.shards.get(shard).copyCommittedState();
    fixture.releaseMessages();
    openAndSubscribe();
    putOnEachPartition("value");

    forceShard(shard, stale);

    assertThat(countValues(FEEDS).get(OTHER_SHARD)).isEqualTo(1);
  }

  @Test
  void aRestoreWithAnotherShardCountFinishesAChangeInItsGeneration() throws IOException {
    finalizeUpgrade();
    openTopic(TOPIC, SETTINGS);
    putOnEachPartition("value");
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.UpdatePart);
    assertThat(call(FEEDS.get(0), SUBSCRIBE)).isNull();

    restoreWithShardCount(2);

    assertThat(countValues(FEEDS)).containsOnly(1);
    fixture.checkQuiescence();
  }

  private void restoreWithShardCount(int shardCount) throws IOException {
    List<ShardState> states = new ArrayList<>();
    for (TestShard shard : fixture.shards) {
      byte[] snapshot = TestShard.writeSnapshot(shard.copyCommittedState());
      states.add(
          ShardStateMachineFactory.readState(
              states.size(), SHARD_COUNT, new ByteArrayInputStream(snapshot)));
    }
    BackupResolver.resolveStates(states);
    Resharder resharder = new Resharder(shardCount, FormatVersion.VERSION_5);
    states.forEach(resharder::addShard);
    fixture = new ShardFixture(shardCount);
    for (ShardState state : resharder.takeCompleteShards()) {
      fixture
          .shards
          .get(state.shard)
          .replaceState(
              fixture.factory.restore(
                  state.shard, shardCount, state.captureSnapshot().openStream()));
      fixture.failOver(state.shard);
    }
    finalizeUpgrade();
  }
}
