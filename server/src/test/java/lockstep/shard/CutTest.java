package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import lockstep.memory.MemoryAccount;
import lockstep.memory.MemoryBudget;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ScanCursor;
import lockstep.protocol.ServerMessage;
import lockstep.shard.ShardFixture.Envelope;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cuts from which clients read snapshots. */
class CutTest {
  private static final int POOL = 0;
  private static final int HOME = 1;
  private static final int OTHER = 2;
  private static final long TTL_MILLIS = 60_000;
  private static final String LOST = "lost";

  private final ShardFixture fixture = new ShardFixture(3);
  private final TestClient homeClient = fixture.connect(HOME);
  private final TestClient otherClient = fixture.connect(OTHER);
  private final ObjectName key = fixture.createName("key", HOME);
  private final ObjectName otherKey = fixture.createName("other", OTHER);
  private final MemoryAccount stateAccount =
      fixture.shards.get(HOME).memory.openAccount(MemoryBudget.Use.STATE);
  private long lastHolderId;
  private long freeBytes;
  private String principal = "";

  @BeforeEach
  void createKey() {
    homeClient.append("a", key);
    fixture.settle();
  }

  private TestClient createReader(int shard) {
    return new TestClient(fixture, shard, new ClientMessage.SessionNonce(0, 0));
  }

  private TestClient requestCut(long ttlMillis) {
    TestClient client = createReader(ClientMessage.OpenSnapshot.SHARD);
    client.principal = principal;
    client.sendMessage(
        new ClientMessage.OpenSnapshot(
            1, CommitReceipt.NONE, 0, 0, false, ++lastHolderId, ttlMillis));
    fixture.settle();
    return client;
  }

  private long awaitCut(TestClient client) {
    for (int tickCount = 0; tickCount < 100 && client.messages.isEmpty(); tickCount++) {
      fixture.runTick();
      fixture.settle();
    }
    assertThat(client.messages).singleElement().isInstanceOf(ServerMessage.SnapshotOpened.class);
    return ((ServerMessage.SnapshotOpened) client.messages.get(0)).cutId();
  }

  private long takeCut() {
    return awaitCut(requestCut(TTL_MILLIS));
  }

  private long takeCut(String callerPrincipal) {
    principal = callerPrincipal;
    return takeCut();
  }

  private void checkRefusal(String callerPrincipal) {
    principal = callerPrincipal;
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(requestCut(TTL_MILLIS).findMessages(ServerMessage.ReadRefused.class)).hasSize(1);
  }

  private void createFillers(int count) {
    for (int index = 0; index < count; index++) {
      homeClient.append("a", fixture.createName("filler" + index, HOME));
    }
    fixture.settle();
  }

  private void closeSnapshot(long holderId) {
    for (int shard = 0; shard < fixture.shardCount; shard++) {
      createReader(shard)
          .sendMessage(
              new ClientMessage.CloseSnapshot(shard, 1, CommitReceipt.NONE, 0, 0, false, holderId));
    }
    fixture.settle();
  }

  /** Returns each value of {@link #key} as "shard:value", and {@link #LOST} for a missing part. */
  private List<String> scanCut(long cutId) {
    List<String> values = new ArrayList<>();
    for (int shard = 0; shard < fixture.shardCount; shard++) {
      TestClient reader = createReader(shard);
      reader.sendMessage(
          new ClientMessage.Scan(
              shard,
              1,
              CommitReceipt.NONE,
              0,
              0,
              false,
              key.getBytes(),
              ScanCursor.START,
              true,
              cutId));
      fixture.settle();
      if (reader.messages.get(0) instanceof ServerMessage.ScanReply reply) {
        reply
            .page()
            .entries()
            .forEach(entry -> values.add(reply.shard() + ":" + new String(entry.value(), UTF_8)));
      } else {
        assertThat(reader.messages.get(0)).isInstanceOf(ServerMessage.SnapshotLost.class);
        values.add(LOST);
      }
    }
    return values;
  }

  private static Predicate<Envelope> isCutMessage(Class<? extends CutMessage> type) {
    return envelope ->
        envelope.message() instanceof LinkMessage.Cut cut && type.isInstance(cut.message());
  }

  private long countCutMessages(Class<? extends CutMessage> type) {
    return fixture.sentMessages.stream().filter(isCutMessage(type)).count();
  }

  private void holdCommands() {
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Deliver);
  }

  private void appendFromOtherShard(String suffix) {
    long sequence =
        otherClient.send(
            new Operation.Transact(
                fixture.evaluator.createCall(null, run -> run.append(key, suffix)),
                List.of(otherKey),
                List.of(),
                List.of(),
                true));
    fixture.settle();
    assertThat(otherClient.results.get(sequence)).isInstanceOf(Result.Returned.class);
  }

  private long getUsedBytes() {
    return freeBytes
        - fixture.shards.get(HOME).memory.getPool(MemoryBudget.Use.SNAPSHOTS).getFreeBytes();
  }

  /** Leaves about 40 KB of the home's pool for snapshots. */
  private void limitMemory() {
    MemoryAccount account = fixture.shards.get(HOME).memory.openAccount(MemoryBudget.Use.SNAPSHOTS);
    account.setBytes(account.getPool().getLimitBytes() - 40_000);
    freeBytes = account.getPool().getFreeBytes();
    stateAccount.setBytes(stateAccount.getPool().getLimitBytes());
  }

  @Test
  void cutHasEarlierWritesOnly() {
    long firstCut = takeCut();
    homeClient.append("b", key);
    long secondCut = takeCut();
    homeClient.append("c", key);

    assertThat(scanCut(firstCut)).containsExactly("1:a");
    assertThat(scanCut(secondCut)).containsExactly("1:ab");
    assertThat(fixture.readValue(key)).isEqualTo("abc");
    fixture.checkReplicas();
  }

  @Test
  void cutHasTheDecisionsInFlightButNoLaterOnes() {
    holdCommands();
    appendFromOtherShard("b");
    TestClient caller = requestCut(TTL_MILLIS);
    appendFromOtherShard("c");
    assertThat(caller.messages).isEmpty();

    fixture.releaseMessages();

    assertThat(scanCut(awaitCut(caller))).containsExactly("1:ab");
    assertThat(fixture.readValue(key)).isEqualTo("abc");
  }

  @Test
  void keyOnItsWayToAPoolIsAtThePool() {
    holdCommands();
    fixture.requestMove(key, POOL);
    fixture.settle();
    TestClient caller = requestCut(TTL_MILLIS);
    fixture.releaseMessages();
    long cutId = awaitCut(caller);

    TestClient reader = createReader(HOME);
    reader.sendMessage(
        new ClientMessage.Read(HOME, 1, CommitReceipt.NONE, 0, 0, false, key, cutId));
    assertThat(scanCut(cutId)).containsExactly("0:a");
    assertThat(reader.messages).containsExactly(new ServerMessage.SnapshotKeyMoved(HOME, 1, POOL));
  }

  @Test
  void keyOnItsWayHomeHasThePoolsValue() {
    fixture.requestMove(key, POOL);
    fixture.settle();
    appendFromOtherShard("b");
    holdCommands();
    fixture.requestMove(key, HOME);
    fixture.settle();
    TestClient caller = requestCut(TTL_MILLIS);
    fixture.releaseMessages();

    assertThat(scanCut(awaitCut(caller))).containsExactly("1:ab");
  }

  @Test
  void cutSurvivesAFailoverUnlessTheLeaderHasLoadedALaterCheckpoint() {
    long cutId = takeCut();
    homeClient.append("b", key);
    fixture.settle();
    fixture.failOver(HOME);
    assertThat(scanCut(cutId)).containsExactly("1:a");

    // The fixture restores each new follower from a checkpoint.
    fixture.failOver(HOME);
    assertThat(scanCut(cutId)).containsOnly(LOST);
    fixture.advanceTime(Duration.ofMillis(100));
    assertThat(scanCut(cutId)).containsExactly(LOST, LOST, LOST);
  }

  @Test
  void waitingCallersShareTheNextCutUntilTheLastCloses() {
    long firstCut = takeCut();
    homeClient.append("b", key);
    TestClient second = requestCut(TTL_MILLIS);
    TestClient third = requestCut(TTL_MILLIS);
    assertThat(second.messages).as("the answer within the minimum interval").isEmpty();
    long cutId = awaitCut(second);
    assertThat(awaitCut(third)).isEqualTo(cutId).isNotEqualTo(firstCut);

    closeSnapshot(lastHolderId);
    closeSnapshot(lastHolderId);
    assertThat(scanCut(cutId)).containsExactly("1:ab");
    closeSnapshot(lastHolderId - 1);
    assertThat(scanCut(cutId)).containsOnly(LOST);
  }

  @Test
  void callerThatArrivesAfterTheCaptureGetsAnotherCut() {
    fixture.holdMessages(isCutMessage(CutMessage.Captured.class));
    TestClient first = requestCut(TTL_MILLIS);
    homeClient.append("b", key);
    fixture.settle();
    TestClient second = requestCut(TTL_MILLIS);
    fixture.releaseMessages();

    assertThat(scanCut(awaitCut(first))).containsExactly("1:a");
    assertThat(scanCut(awaitCut(second))).containsExactly("1:ab");
  }

  @Test
  void lateCopyOfARequestDoesNotTakeItsAnswer() {
    takeCut();
    TestClient caller = requestCut(TTL_MILLIS);
    lastHolderId--;
    TestClient formerConnection = requestCut(TTL_MILLIS);

    assertThat(awaitCut(formerConnection)).isEqualTo(awaitCut(caller));
  }

  @Test
  void cutExpires() {
    long cutId = awaitCut(requestCut(1000));
    fixture.advanceTime(Duration.ofMillis(900));
    assertThat(scanCut(cutId)).containsExactly("1:a");
    fixture.advanceTime(Duration.ofMillis(200));
    assertThat(scanCut(cutId)).containsOnly(LOST);
    fixture.checkQuiescence();
  }

  @Test
  void repeatedRequestStartsItsTtlAgain() {
    awaitCut(requestCut(1000));
    fixture.advanceTime(Duration.ofMillis(900));
    lastHolderId--;
    long cutId = awaitCut(requestCut(1000));
    fixture.advanceTime(Duration.ofMillis(900));
    assertThat(scanCut(cutId)).containsExactly("1:a");
  }

  @Test
  void noLeaderPausesWhileAnotherIsSilent() {
    fixture.holdMessages(envelope -> envelope.target() == OTHER);
    TestClient caller = requestCut(TTL_MILLIS);
    fixture.advanceTime(Duration.ofSeconds(3));
    assertThat(countCutMessages(CutMessage.Probe.class)).isGreaterThan(2);
    assertThat(countCutMessages(CutMessage.Pause.class)).isZero();

    fixture.releaseMessages();
    assertThat(scanCut(awaitCut(caller))).containsExactly("1:a");
  }

  @Test
  void lateCaptureIsIgnoredAndTheCutRepeated() {
    fixture.holdMessages(isCutMessage(CutMessage.Resume.class));
    TestClient caller = requestCut(TTL_MILLIS);
    long sequence = homeClient.append("b", key);
    fixture.settle();
    assertThat(homeClient.results).doesNotContainKey(sequence);

    fixture.advanceTime(Duration.ofMillis(100));
    assertThat(homeClient.results).containsKey(sequence);
    fixture.releaseMessages();
    assertThat(caller.messages).isEmpty();
    assertThat(scanCut(awaitCut(caller))).containsExactly("1:ab");
  }

  @Test
  void overwrittenValuesCountOnceAndEndTheCutAtTheLimit() {
    limitMemory();
    ObjectName secondKey = fixture.createName("second", HOME);
    homeClient.append("x".repeat(25_000), key);
    homeClient.append("x".repeat(25_000), secondKey);
    long cutId = takeCut();
    for (int count = 0; count < 5; count++) {
      homeClient.append("b", key);
      fixture.advanceTime(Duration.ofMillis(50));
    }
    assertThat(getUsedBytes()).isBetween(20_000L, 30_000L);
    assertThat(scanCut(cutId)).doesNotContain(LOST);

    homeClient.append("b", secondKey);
    // A shard with a small part of the pool waits for one tick.
    fixture.advanceTime(Duration.ofMillis(50));
    assertThat(scanCut(cutId)).doesNotContain(LOST);
    fixture.advanceTime(Duration.ofMillis(50));
    assertThat(scanCut(cutId)).containsExactly(LOST, LOST, LOST);
    assertThat(getUsedBytes()).isZero();
  }

  @Test
  void excessEndsEveryCutThatCausesItInOneTick() {
    homeClient.append("x".repeat(500_000), key);
    fixture.settle();
    MemoryBudget memory = new MemoryBudget(400 << 20, 1 << 20);
    fixture.shards.get(HOME).memory = memory;
    fixture.failOver(HOME);
    for (int count = 0; count < 20; count++) {
      takeCut();
    }
    fixture.connect(HOME).append("b", key);
    fixture.runTick();
    assertThat(memory.getPool(MemoryBudget.Use.SNAPSHOTS).getUsedBytes())
        .isBetween(3_900_000L, 4_500_000L);
  }

  @Test
  void excessEndsACutOfThePrincipalThatHoldsTheMost() {
    limitMemory();
    ObjectName secondKey = fixture.createName("second", HOME);
    homeClient.append("x".repeat(8_000), key);
    homeClient.append("x".repeat(10_000), secondKey);
    long largestCut = takeCut("billing");
    homeClient.append("b", key);
    long firstCut = takeCut("greedy");
    takeCut("greedy");
    long lastCut = takeCut("greedy");
    homeClient.append("b", secondKey);
    fixture.advanceTime(Duration.ofSeconds(1));

    assertThat(scanCut(largestCut)).doesNotContain(LOST);
    assertThat(scanCut(firstCut)).containsOnly(LOST);
    assertThat(scanCut(lastCut)).doesNotContain(LOST);
  }

  @Test
  void principalThatFillsThePoolLosesACutToAnother() {
    limitMemory();
    createFillers(500);
    List<Long> cutIds = List.of(takeCut("greedy"), takeCut("greedy"), takeCut("greedy"));
    checkRefusal("greedy");

    long cutId = takeCut("billing");
    checkRefusal("greedy");
    checkRefusal("billing");
    assertThat(scanCut(cutId)).containsExactly("1:a");
    assertThat(scanCut(cutIds.get(0))).containsOnly(LOST);
    assertThat(scanCut(cutIds.get(1))).containsExactly("1:a");
  }

  @Test
  void principalThatFillsTheCutTableLosesACutToAnother() {
    long oldestCut = takeCut("billing");
    List<Long> cutIds = new ArrayList<>();
    while (cutIds.size() < Limits.MAX_CUT_COUNT - 1) {
      cutIds.add(takeCut("greedy"));
    }
    checkRefusal("greedy");

    assertThat(scanCut(takeCut("billing"))).containsExactly("1:a");
    assertThat(scanCut(oldestCut)).containsExactly("1:a");
    assertThat(scanCut(cutIds.get(0))).containsOnly(LOST);
    assertThat(scanCut(cutIds.get(1))).containsExactly("1:a");
  }

  @Test
  void refusalOfOnePrincipalSparesACallerThatArrivedAfterTheProbe() {
    limitMemory();
    createFillers(500);
    for (int count = 0; count < 3; count++) {
      takeCut("greedy");
    }
    fixture.advanceTime(Duration.ofSeconds(1));
    fixture.holdMessages(isCutMessage(CutMessage.Refused.class));
    TestClient greedyCaller = requestCut(TTL_MILLIS);
    principal = "billing";
    TestClient caller = requestCut(TTL_MILLIS);
    fixture.releaseMessages();

    assertThat(scanCut(awaitCut(caller))).containsExactly("1:a");
    assertThat(greedyCaller.findMessages(ServerMessage.ReadRefused.class)).hasSize(1);
  }

  @Test
  void waitingCallersOfOnePrincipalDoNotExcludeAnother() {
    takeCut("greedy");
    TestClient caller = requestCut(TTL_MILLIS);
    while (caller.messages.isEmpty()) {
      caller = requestCut(TTL_MILLIS);
    }
    assertThat(caller.findMessages(ServerMessage.ReadRefused.class)).hasSize(1);
    assertThat(scanCut(takeCut("billing"))).containsExactly("1:a");
  }

  @Test
  void cutThatExceedsThePoolIsRefusedWithoutAPause() {
    limitMemory();
    createFillers(2000);

    assertThat(requestCut(TTL_MILLIS).findMessages(ServerMessage.ReadRefused.class))
        .singleElement()
        .satisfies(refusal -> assertThat(refusal.reason()).contains("shard 1 needs 48 KiB"));
    assertThat(countCutMessages(CutMessage.Pause.class)).isZero();

    stateAccount.setBytes(0);
    assertThat(scanCut(takeCut())).containsExactly("1:a");
  }

  @Test
  void numberOfOpenCutsIsLimited() {
    for (int count = 0; count < Limits.MAX_CUT_COUNT; count++) {
      takeCut();
    }
    checkRefusal(principal);

    closeSnapshot(1);
    assertThat(scanCut(takeCut())).containsExactly("1:a");
  }

  @Test
  void cutWaitsForTheLinksOfAForcedShard() {
    fixture.requestMove(key, POOL);
    fixture.settle();
    appendFromOtherShard("b");
    TestShard home = fixture.shards.get(HOME);
    holdCommands();
    home.forceState(home.copyCommittedState(), 1);
    fixture.failOver(HOME);
    TestClient caller = requestCut(TTL_MILLIS);
    assertThat(countCutMessages(CutMessage.Pause.class)).isZero();

    fixture.releaseMessages();
    assertThat(scanCut(awaitCut(caller))).containsExactly("0:ab");
  }

  @Test
  void followerDropsItsLargestCutAtItsLimit() {
    homeClient.append("x".repeat(100_000), key);
    long largeCut = takeCut();
    homeClient.transact(List.of(key), run -> run.write(key, "b"));
    long smallCut = takeCut();
    TestShard home = fixture.shards.get(HOME);
    MemoryAccount account = home.memory.openAccount(MemoryBudget.Use.FOLLOWER_SNAPSHOTS);
    home.follower.limitCuts(account, 200_000);
    assertThat(account.getBytes()).isGreaterThan(100_000);
    home.follower.limitCuts(account, 50_000);
    assertThat(account.getBytes()).isBetween(1L, 50_000L);

    fixture.failOver(HOME);
    assertThat(scanCut(smallCut)).containsExactly("1:b");
    assertThat(scanCut(largeCut)).containsOnly(LOST);
  }
}
