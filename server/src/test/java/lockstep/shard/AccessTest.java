package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lockstep.shard.access.Permission.ALL;
import static lockstep.test.UnmetExpectation.checkExpectation;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.Envelope;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.shard.access.AccessPolicy;
import lockstep.shard.inspection.ShardQuery;
import lockstep.shard.inspection.ShardReport;
import lockstep.test.UnmetExpectation;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The interleavings of permissions and quotas. The harness tests each operation of the API. */
class AccessTest {
  private static final String PREFIX = "team/";

  private final ShardFixture fixture = new ShardFixture(3);
  private final ObjectName secret = fixture.createName(PREFIX + "secret", 1);
  private final ObjectName channel = fixture.createName(PREFIX + "tasks", 1);
  private final ObjectName open = fixture.createName("open", 2);
  private final TestClient owner = fixture.connect(1, "owner");
  private final TestClient guest = fixture.connect(1, "guest");

  @BeforeEach
  void createObjects() {
    owner.append("a", secret);
    owner.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
    changePolicy(policy -> policy.withGrant(PREFIX, "owner", ALL).withGrant(PREFIX, "guest", ALL));
  }

  @AfterEach
  void checkReplicas() {
    fixture.checkReplicas();
  }

  private AccessPolicy getPolicy(int shard) {
    ShardReport report =
        fixture.shards.get(shard).leader.inspect(new ShardQuery.DescribeAccess()).get();
    return ((ShardReport.Access) report).policy();
  }

  private void changePolicy(UnaryOperator<AccessPolicy> change) {
    fixture.shards.get(0).leader.changePolicy(change.apply(getPolicy(0)));
    fixture.settle();
  }

  private void revokeGuest() {
    changePolicy(policy -> policy.withGrant(PREFIX, "guest", 0));
  }

  @Test
  void idleShardsFallSilentOnceAllHaveThePolicy() {
    assertThat(getPolicy(2)).isEqualTo(getPolicy(0)).isNotEqualTo(AccessPolicy.EMPTY);
    fixture.checkQuiescence();
  }

  @Test
  void changeOfAnOutdatedPolicyIsIgnored() {
    AccessPolicy outdated = getPolicy(0);
    revokeGuest();
    AccessPolicy current = getPolicy(0);

    changePolicy(policy -> outdated.withQuota(PREFIX, 1L));

    assertThat(getPolicy(0)).isEqualTo(current);
  }

  @Test
  void shardThatWasDownAdoptsTheChangeAndNeedsNoOtherToEnforceIt() {
    fixture.shards.get(1).isDown = true;
    revokeGuest();
    fixture.failOver(1);
    fixture.settle();
    fixture.shards.get(0).isDown = true;
    fixture.failOver(1);
    owner.reconnect();
    guest.reconnect();

    long denied = guest.append("g", secret);
    long permitted = owner.append("o", secret);
    fixture.settle();

    assertThat(guest.getFailure(denied)).isEqualTo(FailureKind.FORBIDDEN);
    assertThat(owner.getReturned(permitted)).isEqualTo("ao");
  }

  @Test
  void forcedShardRegainsTheChangesThatItHasLost() {
    for (int shard = 0; shard < 2; shard++) {
      StateMachine survivor = fixture.shards.get(shard).copyCommittedState();
      String principal = "client" + shard;
      changePolicy(policy -> policy.withGrant(PREFIX, principal, ALL));
      AccessPolicy expected = getPolicy(0);

      fixture.shards.get(shard).forceState(survivor, shard + 1);
      fixture.failOver(shard);
      fixture.settle();

      assertThat(getPolicy(shard)).isEqualTo(expected);
    }
  }

  @Test
  void changeAfterAForcedRecoveryPrevailsOverThoseOfAShardThatIsDown() {
    StateMachine survivor = fixture.shards.get(0).copyCommittedState();
    changePolicy(policy -> policy.withQuota("first", 1L));
    changePolicy(policy -> policy.withQuota("second", 1L));
    fixture.shards.get(1).isDown = true;
    fixture.shards.get(2).isDown = true;
    fixture.shards.get(0).forceState(survivor, 1);
    fixture.failOver(0);
    revokeGuest();

    fixture.failOver(1);
    fixture.failOver(2);
    fixture.advanceTime(Duration.ofSeconds(1));

    assertThat(getPolicy(1).findProtection(PREFIX).findGrant("guest")).isNull();
  }

  @Test
  void forwardedTransactionKeepsItsPrincipal() {
    revokeGuest();
    TestClient remoteOwner = fixture.connect(0, "owner");
    TestClient remoteGuest = fixture.connect(0, "guest");

    long permitted = remoteOwner.append("o", secret, open);
    long denied = remoteGuest.append("g", open, secret);
    fixture.settle();

    assertThat(fixture.findMessages(LinkMessage.Forward.class)).hasSize(2);
    assertThat(remoteOwner.getReturned(permitted)).isEqualTo("o");
    assertThat(remoteGuest.getFailure(denied)).isEqualTo(FailureKind.FORBIDDEN);
    assertThat(fixture.readValue(open)).isEqualTo("o");
  }

  @Test
  void predictedOrGuessedNameIsNoDenial() {
    revokeGuest();

    long predicted = guest.transact(List.of(secret, open), run -> run.append(open, "p"));
    long guessed =
        guest.transact(
            List.of(),
            run -> {
              run.guessedKeys = List.of(secret);
              return run.append(open, "g");
            });
    fixture.settle();

    assertThat(guest.getReturned(predicted)).contains("p");
    assertThat(guest.getReturned(guessed)).contains("g");
  }

  @Test
  void deniedKeyBehindAFullChannelWaitsForRoom() {
    ObjectName full = fixture.createName("full", 1);
    guest.call(new Operation.CreateChannel(full, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
    guest.put(full, "first");
    revokeGuest();

    long sequence = guest.transact(List.of(), run -> run.put(full, "next") + run.read(secret));
    fixture.settle();
    assertThat(guest.results).doesNotContainKey(sequence);
    guest.call(new Operation.Poll(full));

    assertThat(guest.getFailure(sequence)).isEqualTo(FailureKind.FORBIDDEN);
  }

  @Test
  void readAndWatchThatWaitAcrossARevocationAreDenied() {
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Granted);
    fixture.connect(2, "owner").append("b", open, secret);
    fixture.settle();
    long readId = guest.read(secret);
    long watch = guest.send(new Operation.Watch(secret));
    revokeGuest();
    assertThat(guest.results).doesNotContainKey(watch);

    fixture.releaseMessages();

    assertThat(guest.readValues).doesNotContainKey(readId);
    assertThat(guest.findMessages(ServerMessage.ReadDenied.class)).hasSize(1);
    assertThat(guest.getFailure(watch)).isEqualTo(FailureKind.FORBIDDEN);
  }

  @Test
  void watchOfAnAbsentClientDoesNotResumeFromTheEventsOfOthers() {
    owner.call(new Operation.Watch(secret));
    guest.call(new Operation.Watch(secret));
    guest.connection.close();
    revokeGuest();
    owner.append("b", secret);
    fixture.settle();

    guest.attach();
    fixture.settle();

    assertThat(guest.findMessages(ServerMessage.WatchEvent.class)).isEmpty();
    assertThat(guest.findMessages(ServerMessage.WatchDenied.class)).hasSize(1);
    assertThat(owner.findMessages(ServerMessage.WatchEvent.class)).hasSize(1);
  }

  @Test
  void revocationReturnsDeliveriesAndRefusesParkedPuts() {
    owner.put(channel, "first");
    guest.demand(channel, 1);
    owner.put(channel, "second");
    long parked = guest.put(channel, "third");
    fixture.settle();

    revokeGuest();
    owner.demand(channel, 3);

    assertThat(guest.getFailure(parked)).isEqualTo(FailureKind.FORBIDDEN);
    assertThat(owner.getDeliveredValues()).containsExactly("first", "second");
  }

  @Test
  @ExpectedToFail(
      value = "a revocation does not end a transaction that waits for room",
      withExceptions = UnmetExpectation.class)
  void revocationEndsATransactionThatWaitsForRoom() {
    owner.put(channel, "first");
    long sequence =
        guest.transact(List.of(), List.of(), List.of(channel), run -> "" + run.put(channel, "g"));
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(guest.results).doesNotContainKey(sequence);

    revokeGuest();
    fixture.advanceTime(Duration.ofSeconds(10));
    boolean isAnswered = guest.results.containsKey(sequence);

    owner.call(new Operation.Poll(channel));
    assertThat(guest.getFailure(sequence)).isEqualTo(FailureKind.FORBIDDEN);
    checkExpectation(() -> assertThat(isAnswered).as("denied before there is room").isTrue());
  }

  @Test
  void transactionCannotAcknowledgeTheDeliveryOfAnotherPrincipal() {
    revokeGuest();
    owner.put(channel, "task");
    owner.demand(channel, 1);

    long sequence =
        guest.transact(
            List.of(),
            List.of(owner.deliveries.get(0).id()),
            List.of(),
            run -> {
              run.acknowledge(0);
              return "";
            });
    fixture.settle();

    assertThat(guest.getFailure(sequence)).isEqualTo(FailureKind.FORBIDDEN);
    assertThat(owner.call(new Operation.Ack(owner.deliveries.get(0).id())))
        .isEqualTo(new Result.Done());
  }

  @Test
  void sessionDoesNotAttachWithAnotherPrincipal() {
    fixture.failOver(1);
    owner.principal = "guest";
    owner.messages.clear();

    owner.attach();
    fixture.settle();

    assertThat(owner.messages).singleElement().isInstanceOf(ServerMessage.SessionExpired.class);
  }

  @Test
  void quotaCountsAllShardsAndHoldsWhileShardZeroIsDown() {
    ObjectName large = fixture.createName(PREFIX + "large", 2);
    owner.append("x".repeat(10_000), large);
    changePolicy(policy -> policy.withQuota(PREFIX, 12_000L));
    fixture.advanceTime(Duration.ofMillis(200));
    fixture.shards.get(0).isDown = true;
    fixture.advanceTime(Duration.ofSeconds(5));

    long admitted = owner.append("x".repeat(500), secret);
    long refused = owner.append("x".repeat(500), secret);
    long put = owner.put(channel, "x".repeat(500));
    long unrelated = owner.append("x".repeat(20_000), open);
    long transfer =
        owner.transact(List.of(), run -> run.append(secret, run.delete(large)).substring(0, 1));
    fixture.settle();

    assertThat(owner.getReturned(admitted)).hasSize(501);
    assertThat(owner.getFailure(refused)).isEqualTo(FailureKind.LIMIT_EXCEEDED);
    assertThat(owner.getFailure(put)).isEqualTo(FailureKind.LIMIT_EXCEEDED);
    assertThat(owner.getReturned(unrelated)).hasSize(20_000);
    assertThat(owner.getReturned(transfer)).isEqualTo("a");
  }

  @Test
  void workerOverItsQuotaMayStoreWhatItsAcknowledgementFrees() {
    owner.call(new Operation.Put(channel, "x".repeat(5000).getBytes(UTF_8)));
    owner.demand(channel, 1);
    changePolicy(policy -> policy.withQuota(PREFIX, 100L));
    fixture.advanceTime(Duration.ofMillis(200));
    ObjectName result = fixture.createName(PREFIX + "result", 2);
    TestClient worker = fixture.connect(2, "owner");

    long sequence =
        worker.transact(
            List.of(result),
            List.of(owner.deliveries.get(0).id()),
            List.of(),
            run -> {
              run.acknowledge(0);
              return run.write(result, "x".repeat(4000));
            });
    fixture.settle();

    assertThat(worker.getReturned(sequence)).hasSize(4000);
  }

  /** Forces {@code shards} back to their states before the guest's revocation. */
  private void loseRevocation(int... shards) {
    List<StateMachine> survivors =
        fixture.shards.stream().map(TestShard::copyCommittedState).toList();
    revokeGuest();
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Access);
    for (int shard : shards) {
      fixture.shards.get(shard).forceState(survivors.get(shard), 1);
      fixture.failOver(shard);
    }
    fixture.settle();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "0, 0", "0, 1"})
  void forcedShardServesNoPrincipalWithItsOlderPolicy(int firstShard, int lastShard) {
    ObjectName name = fixture.createName(PREFIX + "other", lastShard);
    loseRevocation(IntStream.rangeClosed(firstShard, lastShard).toArray());
    // The restriction outlasts the first leader.
    fixture.failOver(lastShard);
    TestClient revoked = fixture.connect(lastShard, "guest");
    TestClient permitted = fixture.connect(lastShard, "owner");
    long deniedRead = revoked.read(name);
    long permittedRead = permitted.read(name);
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(revoked.messages).singleElement().isInstanceOf(ServerMessage.AttachRefused.class);

    fixture.releaseMessages();
    fixture.advanceTime(Duration.ofSeconds(1));

    assertThat(revoked.findMessages(ServerMessage.ReadDenied.class))
        .extracting(ServerMessage.ReadDenied::readId)
        .containsExactly(deniedRead);
    assertThat(permitted.readValues).containsKey(permittedRead);
    assertThat(fixture.connect(lastShard, "guest").call(new Operation.Watch(name)))
        .isInstanceOfSatisfying(
            Result.Failed.class,
            failed -> assertThat(failed.kind()).isEqualTo(FailureKind.FORBIDDEN));
  }

  @Test
  void forcedShardCoordinatesNoTransactionWithItsOlderPolicy() {
    loseRevocation(1);
    TestClient remoteGuest = fixture.connect(0, "guest");

    long sequence = remoteGuest.append("g", secret, fixture.createName("second", 1));
    fixture.advanceTime(Duration.ofSeconds(1));
    fixture.releaseMessages();
    fixture.advanceTime(Duration.ofSeconds(2));

    assertThat(remoteGuest.getFailure(sequence)).isEqualTo(FailureKind.FORBIDDEN);
    TestClient reader = fixture.connect(1, "owner");
    long readId = reader.read(secret);
    fixture.settle();
    assertThat(reader.readValues).containsEntry(readId, "a");
  }

  @Test
  void forcedShardZeroNeedsOneShardThatWasNotForced() {
    fixture.shards.get(2).isDown = true;
    loseRevocation(0);
    fixture.releaseMessages();
    fixture.advanceTime(Duration.ofSeconds(1));

    Operation creation =
        new Operation.CreateChannel(
            fixture.createName(PREFIX + "other", 0),
            new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1));
    assertThat(fixture.connect(0, "owner").call(creation)).isInstanceOf(Result.ChannelOpened.class);
  }

  @Test
  void parkedPutsCountTowardAQuota() {
    changePolicy(policy -> policy.withQuota(PREFIX, 10_000L));
    List<Long> sequences = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      fixture.advanceTime(Duration.ofMillis(200));
      sequences.add(owner.put(channel, "x".repeat(1000)));
    }
    fixture.settle();

    assertThat(sequences.subList(1, 7)).noneMatch(owner.results::containsKey);
    assertThat(sequences.subList(9, 20))
        .allMatch(owner.results::containsKey)
        .allMatch(sequence -> owner.getFailure(sequence) == FailureKind.LIMIT_EXCEEDED);
  }

  @ParameterizedTest
  @EnumSource(names = {"SLIDING", "DROPPING"})
  void putThatDropsAsMuchAsItAddsPassesAQuota(ChannelBuffer.Kind kind) {
    byte[] value = createValue(1000);
    ObjectName events = createChannelOverQuota(kind, 1, value);

    for (Operation put :
        List.of(
            new Operation.Put(events, value),
            new Operation.Offer(events, value),
            new Operation.PutAll(events, List.of(createValue(5000), value, value), 0),
            new Operation.Put(
                events, new Envelope(0, new byte[1], null).wrapValue(createValue(9))))) {
      assertThat(owner.call(put)).as("%s", put).isNotInstanceOf(Result.Failed.class);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"SLIDING", "DROPPING"})
  void putThatIsKeptInAdditionIsRefusedAtAQuota(ChannelBuffer.Kind kind) {
    byte[] keyedValue = new Envelope(0, new byte[1], null).wrapValue(createValue(1000));
    byte[] delayedValue = new Envelope(60_000, null, null).wrapValue(createValue(10));
    ObjectName events = createChannelOverQuota(kind, 1, keyedValue);

    assertPutIsRefused(events, keyedValue);
    assertPutIsRefused(events, delayedValue);
  }

  @ParameterizedTest
  @CsvSource({"SLIDING, 1, 1001", "SLIDING, 2, 10", "DROPPING, 2, 10"})
  void putThatEnlargesABufferIsRefusedAtAQuota(
      ChannelBuffer.Kind kind, int bufferSize, int byteCount) {
    assertPutIsRefused(
        createChannelOverQuota(kind, bufferSize, createValue(1000)), createValue(byteCount));
  }

  /** The value that follows a reservation may exceed the quota, because its clause has won. */
  @ParameterizedTest
  @EnumSource(names = {"SLIDING", "DROPPING"})
  void reservationInAFullBufferIsRefusedAtAQuota(ChannelBuffer.Kind kind) {
    ObjectName events = createChannelOverQuota(kind, 1, createValue(1000));

    assertExceedsQuota(new Operation.Reserve(events, /* canPark= */ true));
  }

  private void assertPutIsRefused(ObjectName name, byte[] value) {
    assertExceedsQuota(new Operation.Put(name, value));
  }

  private void assertExceedsQuota(Operation operation) {
    assertThat(owner.call(operation))
        .isInstanceOfSatisfying(
            Result.Failed.class,
            failure -> assertThat(failure.kind()).isEqualTo(FailureKind.LIMIT_EXCEEDED));
  }

  /** Returns a value without an envelope. */
  private static byte[] createValue(int byteCount) {
    byte[] value = new byte[byteCount];
    value[0] = 1;
    return value;
  }

  private ObjectName createChannelOverQuota(ChannelBuffer.Kind kind, int bufferSize, byte[] value) {
    ObjectName events = fixture.createName(PREFIX + "events", 1);
    owner.call(new Operation.CreateChannel(events, new ChannelBuffer(kind, bufferSize)));
    owner.call(new Operation.Put(events, value));
    changePolicy(policy -> policy.withQuota(PREFIX, 100L));
    fixture.advanceTime(Duration.ofMillis(200));
    return events;
  }
}
