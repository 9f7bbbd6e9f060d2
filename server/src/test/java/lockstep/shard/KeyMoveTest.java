package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.BundleId;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.PoolHint;
import lockstep.protocol.Result;
import lockstep.protocol.ScanCursor;
import lockstep.protocol.ServerMessage;
import lockstep.shard.leader.move.KeyMover;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.topic.TopicLayout;
import lockstep.time.Timeouts;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The operations on a key that has moved from its home to a pool, or is in transit. */
class KeyMoveTest {
  private static final int POOL = 0;
  private static final int HOME = 1;
  private static final int OTHER = 2;

  private final ShardFixture fixture = new ShardFixture(3);
  private final TestClient homeClient = fixture.connect(HOME);
  private final TestClient poolClient = fixture.connect(POOL);
  private final TestClient otherClient = fixture.connect(OTHER);
  private final ObjectName key = fixture.createName("key", HOME);
  private final ObjectName otherKey = fixture.createName("other", OTHER);

  @BeforeEach
  void createKey() {
    homeClient.append("a", key);
    fixture.settle();
  }

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  private void moveKey(int destination) {
    fixture.requestMove(key, destination);
    fixture.settle();
    assertThat(countAdoptedKeys()).isEqualTo(destination == POOL ? 1 : 0);
  }

  private int countAdoptedKeys() {
    return fixture.shards.get(POOL).getStatistics().adoptedKeyCount();
  }

  private void holdCommands(int source, int target) {
    fixture.holdMessages(
        envelope ->
            envelope.source() == source
                && envelope.target() == target
                && envelope.message() instanceof LinkMessage.Deliver);
  }

  /** The origin of an ordered call is its coordinator, wherever its further keys are. */
  private long appendFromOtherShard(String suffix) {
    return sendOrderedCall(otherClient, otherKey, suffix);
  }

  private long sendOrderedCall(TestClient client, ObjectName firstKey, String suffix) {
    return client.send(
        new Operation.Transact(
            fixture.evaluator.createCall(null, run -> run.append(key, suffix)),
            List.of(firstKey),
            List.of(),
            List.of(),
            true));
  }

  /** Returns once a write of the key has committed on another shard, and its owner lacks it. */
  private void commitElsewhere(String suffix, int owner) {
    holdCommands(OTHER, owner);
    long sequence = appendFromOtherShard(suffix);
    fixture.settle();
    assertThat(otherClient.results.get(sequence)).isInstanceOf(Result.Returned.class);
  }

  /** A deletion is null, and a skip starts with an ellipsis. */
  private List<String> listEvents() {
    return homeClient.findMessages(ServerMessage.WatchEvent.class).stream()
        .map(
            event ->
                event.value() == null
                    ? null
                    : (event.isCatchUp() ? "..." : "") + new String(event.value(), UTF_8))
        .toList();
  }

  private void requestScan(TestClient client) {
    client.messages.clear();
    client.sendMessage(
        new ClientMessage.Scan(
            client.shard,
            1,
            CommitReceipt.NONE,
            0,
            ClientMessage.Timed.NO_DEADLINE,
            false,
            "key".getBytes(UTF_8),
            ScanCursor.START,
            true,
            ClientMessage.Query.NO_CUT));
    fixture.settle();
  }

  private static List<String> listScannedValues(TestClient client) {
    List<ServerMessage.ScanReply> replies = client.findMessages(ServerMessage.ScanReply.class);
    assertThat(replies).hasSize(1);
    return replies.get(0).page().entries().stream()
        .map(entry -> new String(entry.value(), UTF_8))
        .toList();
  }

  @Test
  void moveWaitsForAClaimAndCarriesItsWrite() {
    commitElsewhere("b", HOME);
    fixture.requestMove(key, POOL);
    fixture.settle();
    long waiting = homeClient.append("c", key);
    fixture.settle();
    assertThat(countAdoptedKeys()).isZero();

    fixture.releaseMessages();
    fixture.advanceTime(Duration.ofMillis(500));
    assertThat(countAdoptedKeys()).isOne();
    assertThat(homeClient.getReturned(waiting)).isEqualTo("abc");
  }

  @Test
  void operationsOnAKeyInTransitWaitForItsArrival() {
    for (int destination : List.of(POOL, HOME)) {
      String before = fixture.readValue(key);
      holdCommands(destination == POOL ? HOME : POOL, destination);
      fixture.requestMove(key, destination);
      fixture.settle();
      long readId = homeClient.read(key);
      List<TestClient> writers = List.of(homeClient, poolClient, otherClient);
      writers.forEach(writer -> writer.append("x", key));
      fixture.advanceTime(Duration.ofSeconds(1));
      writers.forEach(writer -> assertThat(writer.unanswered).hasSize(1));
      assertThat(homeClient.readValues).doesNotContainKey(readId);

      fixture.releaseMessages();
      fixture.advanceTime(Duration.ofMillis(500));
      assertThat(homeClient.readValues.get(readId)).startsWith(before);
      assertThat(fixture.readValue(key)).isEqualTo(before + "xxx");
    }
  }

  @Test
  void orderedCallsKeepTheirOrderAcrossMoves() {
    StringBuilder expected = new StringBuilder("a");
    for (int index = 0; index < 60; index++) {
      String suffix = index + ",";
      expected.append(suffix);
      sendOrderedCall(homeClient, key, suffix);
      fixture.requestMove(key, index % 3);
      int roundCount = index % 4;
      int[] count = {0};
      fixture.countCommitsUntil(() -> count[0]++ == roundCount);
    }
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(fixture.readValue(key)).isEqualTo(expected.toString());
    assertThat(fixture.countCommands(LinkCommand.Return.class)).isGreaterThan(3);
  }

  @Test
  void orderedCallTellsItsClientOfAMove() {
    sendOrderedCall(homeClient, key, "b");
    fixture.settle();
    assertThat(homeClient.findMessages(ServerMessage.PoolHints.class)).isEmpty();
    moveKey(POOL);
    sendOrderedCall(homeClient, key, "c");
    sendOrderedCall(homeClient, key, "d");
    fixture.settle();
    assertThat(homeClient.findMessages(ServerMessage.PoolHints.class))
        .containsExactly(new ServerMessage.PoolHints(List.of(new PoolHint(key, false, POOL))));
  }

  @Test
  void readScanAndWatchWaitForAGrantOfThePool() {
    moveKey(POOL);
    commitElsewhere("b", POOL);
    requestScan(homeClient);
    long readId = homeClient.read(key);
    long watch = homeClient.send(new Operation.Watch(key));
    fixture.settle();
    assertThat(homeClient.messages).allMatch(ServerMessage.PoolHints.class::isInstance);

    fixture.failOver(POOL);
    fixture.releaseMessages();
    assertThat(homeClient.readValues).containsEntry(readId, "ab");
    assertThat(listScannedValues(homeClient)).containsExactly("ab");
    assertThat(((Result.Watching) homeClient.results.get(watch)).value())
        .asString()
        .isEqualTo("ab");
  }

  @Test
  void readsOfOneRoundTripShareARefresh() {
    moveKey(POOL);
    IntStream.range(0, 100).forEach(index -> homeClient.read(key));
    fixture.settle();
    assertThat(homeClient.readValues).hasSize(100);
    assertThat(fixture.countCommands(LinkCommand.Refresh.class)).isEqualTo(2);
  }

  @Test
  void readDoesNotUseARefreshFromBeforeItsArrival() {
    moveKey(POOL);
    holdCommands(POOL, HOME);
    homeClient.read(key);
    fixture.settle();
    poolClient.append("b", key);
    fixture.settle();
    long readId = homeClient.read(key);
    fixture.releaseMessages();
    assertThat(homeClient.readValues).containsEntry(readId, "ab");
  }

  @Test
  void failFastReadNamesTheLostPool() {
    moveKey(POOL);
    homeClient.failsFast = true;
    fixture.shards.get(POOL).isDown = true;
    long readId = homeClient.read(key);
    fixture.settle();
    assertThat(homeClient.findMessages(ServerMessage.ReadBlocked.class))
        .containsExactly(new ServerMessage.ReadBlocked(HOME, readId, POOL));
    fixture.failOver(POOL);
  }

  @Test
  void failFastReadNamesTheLostCoordinatorThatHoldsTheKey() {
    moveKey(POOL);
    commitElsewhere("b", POOL);
    fixture.shards.get(OTHER).isDown = true;
    long waitingReadId = homeClient.read(key);
    homeClient.failsFast = true;
    long readId = homeClient.read(key);
    fixture.advanceTime(Duration.ofMillis(200));
    assertThat(homeClient.findMessages(ServerMessage.ReadBlocked.class))
        .containsExactly(new ServerMessage.ReadBlocked(HOME, readId, OTHER));

    fixture.failOver(OTHER);
    fixture.releaseMessages();
    assertThat(homeClient.readValues).containsOnlyKeys(waitingReadId).containsValue("ab");
  }

  @Test
  void onlyTheHomeListsAKeyThatThePoolDeletesAndCreates() {
    moveKey(POOL);
    poolClient.transact(List.of(key), run -> run.delete(key));
    requestScan(homeClient);
    assertThat(listScannedValues(homeClient)).isEmpty();

    poolClient.append("b", key);
    requestScan(homeClient);
    assertThat(listScannedValues(homeClient)).containsExactly("b");
    requestScan(poolClient);
    assertThat(listScannedValues(poolClient)).isEmpty();
    assertThat(
            fixture.shards.stream().mapToLong(shard -> shard.getStatistics().objectCount()).sum())
        .isOne();
  }

  @Test
  void watchGetsEachWriteOnceAcrossMovesAndEndsWithADeletion() {
    homeClient.call(new Operation.Watch(key));
    for (int destination : List.of(POOL, HOME, POOL)) {
      moveKey(destination);
      appendFromOtherShard("b");
      fixture.settle();
    }
    poolClient.transact(List.of(key), run -> run.delete(key));
    poolClient.append("c", key);
    fixture.settle();
    assertThat(listEvents()).containsExactly("ab", "abb", "abbb", null);
  }

  @Test
  void watchOfAMovedKeyStartsFromAFullValueAndItsEndStopsTheMirrors() {
    String padding = "x".repeat(500);
    moveKey(POOL);
    poolClient.append(padding, key);
    homeClient.call(new Operation.Watch(key));
    poolClient.append("b", key);
    fixture.settle();
    assertThat(listEvents()).containsExactly("a" + padding + "b");

    homeClient.call(new Operation.Unwatch(key));
    poolClient.append("c", key);
    fixture.settle();
    long mirrorCount = fixture.countCommands(LinkCommand.Mirror.class);
    poolClient.append("d", key);
    fixture.settle();
    assertThat(fixture.countCommands(LinkCommand.Mirror.class)).isEqualTo(mirrorCount);
  }

  /** Returns after more writes of the key than the outbox to its lost home takes. */
  private void congestLinkToHome() {
    homeClient.call(new Operation.Watch(key));
    moveKey(POOL);
    holdCommands(POOL, HOME);
    for (int index = 0; index < 17_000; index++) {
      String value = Integer.toString(index);
      long sequence = poolClient.transact(List.of(key), run -> run.write(key, value));
      fixture.settle();
      poolClient.release(sequence, sequence + 1);
    }
    assertThat(fixture.shards.get(POOL).getStatistics().outboxMessageCount()).isEqualTo(16_384);
  }

  @Test
  void watchReportsTheWritesThatACongestedLinkOmits() {
    congestLinkToHome();
    fixture.releaseMessages();
    fixture.advanceTime(Duration.ofSeconds(1));
    poolClient.append("!", key);
    fixture.settle();
    assertThat(listEvents()).endsWith("16383", "...16999", "16999!").hasSize(16_386);
  }

  @Test
  void watchEndsWithADeletionThatACongestedLinkOmits() {
    congestLinkToHome();
    poolClient.transact(List.of(key), run -> run.delete(key));
    poolClient.append("new", key);
    fixture.releaseMessages();
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(listEvents()).endsWith("16383", "...16383", null);
    assertThat(fixture.readValue(key)).isEqualTo("new");
  }

  @Test
  void ttlEndsOnThePool() {
    homeClient.call(new Operation.Watch(key));
    moveKey(POOL);
    poolClient.transact(List.of(key), run -> run.setTtl(key, 1000));
    fixture.advanceTime(Duration.ofMillis(900));
    assertThat(fixture.readValue(key)).isEqualTo("a");
    fixture.advanceTime(Duration.ofMillis(300));
    assertThat(listEvents()).containsExactly((String) null);
    assertThat(fixture.readValue(key)).isEmpty();
  }

  @Test
  void keyBringsTheRestOfItsTtlHomeAndThenStays() {
    moveKey(POOL);
    poolClient.transact(List.of(key), run -> run.setTtl(key, 3000));
    fixture.advanceTime(Duration.ofMillis(2200));
    moveKey(HOME);
    fixture.requestMove(key, POOL);
    fixture.advanceTime(Duration.ofMillis(700));
    assertThat(countAdoptedKeys()).isZero();
    assertThat(fixture.readValue(key)).isEqualTo("a");
    fixture.advanceTime(Duration.ofMillis(1200));
    assertThat(fixture.readValue(key)).isEmpty();
  }

  private void setValidator(TestClient client, String code) {
    byte[] content = code.getBytes(UTF_8);
    client.sendMessage(new ClientMessage.InstallBundle(client.shard, content));
    client.call(
        new Operation.Transact(
            fixture.evaluator.createCall(BundleId.compute(content), run -> run.setValidator(key)),
            List.of(key),
            List.of(),
            List.of()));
  }

  @Test
  void validatorTravelsWithItsCode() {
    setValidator(homeClient, "first");
    moveKey(POOL);
    assertThat(fixture.shards.get(POOL).getStatistics().bundleCount()).isOne();
    setValidator(poolClient, "second");
    homeClient.call(new Operation.Watch(key));
    setValidator(poolClient, "third");
    moveKey(HOME);
    assertThat(fixture.shards.get(HOME).getStatistics().bundleCount()).isEqualTo(3);

    fixture.evaluator.unloadBundles();
    long sequence = appendFromOtherShard("b");
    fixture.settle();
    assertThat(otherClient.getReturned(sequence)).isEqualTo("ab");
  }

  @Test
  void keyStaysIfItIsLargeOrThePoolHasAShortage() {
    fixture.pressures.put(POOL, new ResourcePressure(1, ResourcePressure.Resource.HEAP, false));
    fixture.requestMove(key, POOL);
    fixture.pressures.clear();
    homeClient.append("x".repeat(KeyMover.MAX_OBJECT_BYTES), key);
    fixture.requestMove(key, POOL);
    fixture.settle();
    assertThat(countAdoptedKeys()).isZero();
  }

  @Test
  void keyThatHasGrownReturnsBeforeAReadCanDoubleItsMemory() {
    moveKey(POOL);
    poolClient.append("x".repeat(KeyMover.MAX_OBJECT_BYTES), key);
    fixture.runTick();
    fixture.settle();
    assertThat(countAdoptedKeys()).isOne();

    poolClient.append("x".repeat(KeyMover.MAX_OBJECT_BYTES), key);
    fixture.runTick();
    fixture.settle();
    assertThat(countAdoptedKeys()).isZero();
    assertThat(fixture.readValue(key)).hasSize(2 * KeyMover.MAX_OBJECT_BYTES + 1);
  }

  @Test
  void keyStaysWhileItsReceiverIsSilentButCountsAsReachable() {
    for (int receiver : List.of(POOL, HOME)) {
      TestClient ownerClient = receiver == POOL ? homeClient : poolClient;
      fixture.holdMessages(envelope -> envelope.target() == receiver);
      fixture.requestMove(key, receiver);
      fixture.settle();
      long sequence = ownerClient.append("b", key);
      fixture.settle();
      assertThat(ownerClient.getReturned(sequence)).endsWith("b");

      fixture.releaseMessages();
      assertThat(countAdoptedKeys()).isEqualTo(receiver == POOL ? 1 : 0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {POOL, HOME})
  void movedKeyCannotGrowWhileItsPoolOrItsHomeHasAShortage(int shard) {
    moveKey(POOL);
    fixture.pressures.put(shard, new ResourcePressure(1, ResourcePressure.Resource.HEAP, false));
    long growth = poolClient.append("b", key);
    long deletion = poolClient.transact(List.of(key), run -> run.delete(key));
    fixture.settle();
    assertThat(poolClient.results.get(growth)).isInstanceOf(Result.Failed.class);
    assertThat(poolClient.getReturned(deletion)).isEqualTo("a");
    fixture.pressures.clear();
  }

  @Test
  void stateHasItsFormerSizeOnceTheReturnIsReleased() {
    ShardOptions options =
        new ShardOptions(
            Timeouts.DEFAULTS, 1024, TopicLayout.DEFAULT, /* retainedReturnBytes= */ 1);
    ShardFixture cluster = new ShardFixture(3, options);
    cluster.connect(HOME).append("a", key);
    cluster.settle();
    List<Long> sizes =
        cluster.shards.stream().map(shard -> shard.getStatistics().stateBytes()).toList();
    cluster.requestMove(key, POOL);
    cluster.advanceTime(Duration.ofMillis(500));
    assertThat(cluster.shards.get(POOL).getStatistics().stateBytes())
        .isGreaterThan(sizes.get(POOL));
    cluster.requestMove(key, HOME);
    cluster.advanceTime(Duration.ofMillis(500));
    assertThat(cluster.shards.stream().map(shard -> shard.getStatistics().stateBytes()))
        .containsExactlyElementsOf(sizes);
  }

  /** The link to the first owner has carried more commands than the one to the second. */
  @Test
  void coordinatorDoesNotPreferTheValueOfAnEarlierOwner() {
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Acknowledge);
    IntStream.range(0, 5).forEach(index -> appendFromOtherShard("b"));
    fixture.settle();
    moveKey(POOL);
    poolClient.append("c", key);
    long sequence = appendFromOtherShard("d");
    fixture.releaseMessages();
    assertThat(otherClient.getReturned(sequence)).isEqualTo("abbbbbcd");
  }
}
