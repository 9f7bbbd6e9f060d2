package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.shard.state.BackupResolver;
import lockstep.shard.state.ShardState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys that have moved, or are in transit, at a backup or at a forced recovery. */
class RecoveredMoveTest {
  private static final int POOL = 0;
  private static final int HOME = 1;
  private static final int SECOND_POOL = 2;
  private static final int SHARD_COUNT = 3;

  /** How far the key has come. Each follows the previous one. */
  enum Stage {
    ADOPT_SENT,
    ADOPT_APPLIED,
    RETURN_SENT,
    RETURN_APPLIED,
    SECOND_ADOPT_SENT,
    SECOND_ADOPT_APPLIED
  }

  private final ShardFixture fixture = new ShardFixture(SHARD_COUNT);
  private final ObjectName key = fixture.createName("key", HOME);
  private String expected = "";

  @BeforeEach
  void createKey() {
    appendOn(HOME, "a");
  }

  private void appendOn(int shard, String suffix) {
    TestClient client = fixture.connect(shard);
    long sequence = client.append(suffix, key);
    fixture.settle();
    expected += suffix;
    assertThat(client.getReturned(sequence)).isEqualTo(expected);
  }

  private void moveKey(int destination) {
    fixture.requestMove(key, destination);
    fixture.settle();
  }

  /** No time passes, so the outboxes keep the commands that were applied. */
  private void advanceTo(Stage stage) {
    for (Stage next : List.of(Stage.values()).subList(0, stage.ordinal() + 1)) {
      int receiver = next == Stage.RETURN_SENT || next == Stage.RETURN_APPLIED ? HOME : POOL;
      if (next.ordinal() % 2 == 0) {
        fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Deliver);
        moveKey(receiver);
      } else {
        fixture.releaseMessages();
        appendOn(receiver, Integer.toString(next.ordinal()));
      }
    }
    fixture.takeHeldMessages();
  }

  private void forceShard(int shard, StateMachine survivor, int epoch) {
    fixture.shards.get(shard).forceState(survivor, epoch);
    fixture.failOver(shard);
  }

  private StateMachine copyState(int shard) {
    return fixture.shards.get(shard).copyCommittedState();
  }

  /** Checks that a write through each shard reaches the one object. */
  private void checkKey(ShardFixture cluster) {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      cluster.connect(shard).append("!", key);
    }
    cluster.checkQuiescence();
    assertThat(cluster.readValue(key)).isEqualTo(expected + "!!!");
  }

  /** The shards that {@code includedShards} lacks are empty, as in the file of an unchosen copy. */
  private ShardFixture restoreBackup(List<Integer> includedShards) throws IOException {
    List<ShardState> states = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      states.add(
          includedShards.contains(shard)
              ? RecoveredTransactionTest.copyState(fixture, shard)
              : new ShardState(shard, SHARD_COUNT));
    }

    BackupResolver.resolveStates(states);
    ShardFixture restored = new ShardFixture(SHARD_COUNT);
    for (ShardState state : states) {

      RecoveredTransactionTest.startLeader(restored, state, 1);
    }
    return restored;
  }

  @ParameterizedTest
  @EnumSource
  void restoreKeepsTheLatestValue(Stage stage) throws IOException {
    advanceTo(stage);
    checkKey(restoreBackup(List.of(POOL, HOME, SECOND_POOL)));
  }

  @Test
  void copyOfThePoolAloneHasItsKeys() throws IOException {
    advanceTo(Stage.SECOND_ADOPT_APPLIED);
    checkKey(restoreBackup(List.of(POOL)));
  }

  @Test
  void copyOfTheHomeAloneHasTheValuesOfItsMoves() throws IOException {
    advanceTo(Stage.ADOPT_APPLIED);
    expected = "a";
    checkKey(restoreBackup(List.of(HOME)));
  }

  @ParameterizedTest
  @EnumSource
  void forceOfTheHomeWithAllItsEntriesLosesNothing(Stage stage) {
    advanceTo(stage);
    forceShard(HOME, copyState(HOME), 1);
    checkKey(fixture);
  }

  @ParameterizedTest
  @EnumSource
  void forceOfThePoolWithAllItsEntriesLosesNothing(Stage stage) {
    advanceTo(stage);
    forceShard(POOL, copyState(POOL), 1);
    checkKey(fixture);
  }

  @ParameterizedTest
  @EnumSource
  void repeatedForceOfBothLosesNothing(Stage stage) {
    advanceTo(stage);
    for (int epoch = 1; epoch <= 2; epoch++) {
      forceShard(POOL, copyState(POOL), epoch);
      forceShard(HOME, copyState(HOME), epoch);
    }
    checkKey(fixture);
  }

  @ParameterizedTest
  @EnumSource(names = {"ADOPT_APPLIED", "RETURN_SENT", "SECOND_ADOPT_APPLIED"})
  void homeThatForgetsAMoveKeepsTheWritesOfThePool(Stage stage) {
    StateMachine survivor = copyState(HOME);
    advanceTo(stage);
    forceShard(HOME, survivor, 1);
    checkKey(fixture);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void homeThatForgetsAnAcknowledgedReturnKeepsTheWritesOfThePool(boolean remembersMove) {
    StateMachine beforeMove = copyState(HOME);
    advanceTo(Stage.ADOPT_APPLIED);
    StateMachine survivor = remembersMove ? copyState(HOME) : beforeMove;
    moveKey(HOME);
    fixture.advanceTime(Duration.ofSeconds(10));
    fixture.failOver(POOL);
    forceShard(HOME, survivor, 1);
    checkKey(fixture);
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "2, 0", "0, 0"})
  void homeThatForgetsTwoReturnsKeepsTheLaterOne(int firstPool, int secondPool) {
    StateMachine survivor = copyState(HOME);
    for (int pool : List.of(firstPool, secondPool)) {
      moveKey(pool);
      appendOn(pool, "b");
      moveKey(HOME);
    }
    fixture.advanceTime(Duration.ofSeconds(10));
    forceShard(HOME, survivor, 1);
    checkKey(fixture);
  }

  @Test
  void backupBeforeThePoolsReportHasAForgottenReturn() throws IOException {
    advanceTo(Stage.ADOPT_APPLIED);
    StateMachine survivor = copyState(HOME);
    moveKey(HOME);
    fixture.advanceTime(Duration.ofSeconds(1));
    fixture.holdMessages(envelope -> true);
    forceShard(HOME, survivor, 1);
    checkKey(restoreBackup(List.of(POOL, HOME, SECOND_POOL)));
  }

  @Test
  void retainedReturnUndoesNoLaterWrite() throws IOException {
    advanceTo(Stage.RETURN_APPLIED);
    fixture.advanceTime(Duration.ofSeconds(10));
    checkKey(restoreBackup(List.of(POOL, HOME, SECOND_POOL)));
    for (int epoch = 1; epoch <= 2; epoch++) {
      forceShard(HOME, copyState(HOME), epoch);
      fixture.advanceTime(Duration.ofSeconds(1));
      appendOn(HOME, "b");
    }
    checkKey(fixture);
  }

  private long measureRetainedBytes() throws IOException {
    return RecoveredTransactionTest.copyState(fixture, POOL)
        .adoptedKeys
        .returns
        .estimateHeapBytes();
  }

  /** Moves new keys to the pool, lets each grow by 100 KB there, and requests its return. */
  private void cycleLargeKeys(int count) {
    for (int index = 0; index < count; index++) {
      ObjectName name = fixture.createName("large" + index + "-", HOME);
      fixture.requestMove(name, POOL);
      fixture.settle();
      fixture.connect(POOL).append("x".repeat(100_000), name);
      fixture.settle();
      fixture.requestMove(name, HOME);
      fixture.settle();
    }
    fixture.advanceTime(Duration.ofSeconds(5));
  }

  @Test
  void poolReleasesAllButTheNewestReturns() throws IOException {
    cycleLargeKeys(30);
    int keptBytes = ShardOptions.DEFAULTS.retainedReturnBytes();
    assertThat(measureRetainedBytes()).isBetween(keptBytes - 110_000L, (long) keptBytes);
  }

  @Test
  void poolKeepsKeysInsteadOfReleasingReturnsThatAReplicaOfTheHomeLacks() throws IOException {
    advanceTo(Stage.ADOPT_APPLIED);
    StateMachine survivor = copyState(HOME);
    fixture.shards.get(HOME).maxFullyReplicatedIndex = fixture.shards.get(HOME).getLastIndex();
    moveKey(HOME);
    cycleLargeKeys(100);
    assertThat(measureRetainedBytes()).isBetween(8L << 20, (8L << 20) + 110_000);

    forceShard(HOME, survivor, 1);
    fixture.shards.get(HOME).maxFullyReplicatedIndex = Long.MAX_VALUE;
    fixture.advanceTime(Duration.ofSeconds(5));
    checkKey(fixture);
    assertThat(measureRetainedBytes()).isLessThanOrEqualTo(1 << 20);
  }

  @Test
  void forcedHomeServesNoKeyUntilEveryPoolHasReported() {
    StateMachine survivor = copyState(HOME);
    advanceTo(Stage.ADOPT_APPLIED);
    fixture.shards.get(POOL).isDown = true;
    forceShard(HOME, survivor, 1);
    TestClient client = fixture.connect(HOME);
    long readId = client.read(key);
    long sequence = client.append("b", key);
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(client.readValues).isEmpty();
    assertThat(client.results).isEmpty();

    fixture.failOver(POOL);
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(client.readValues.get(readId)).startsWith(expected);
    assertThat(client.getReturned(sequence)).isEqualTo(expected + "b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void poolThatForgetsAReturnYieldsToTheLaterOwner(boolean isHomeForced) {
    advanceTo(Stage.ADOPT_APPLIED);
    StateMachine poolSurvivor = copyState(POOL);
    StateMachine homeSurvivor = copyState(HOME);
    moveKey(HOME);
    moveKey(SECOND_POOL);
    appendOn(SECOND_POOL, "b");
    forceShard(POOL, poolSurvivor, 1);
    if (isHomeForced) {
      forceShard(HOME, homeSurvivor, 1);
    }
    checkKey(fixture);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyThatReplacesALostKeyHasItsTtl(boolean isWatched) {
    if (isWatched) {
      fixture.connect(HOME).call(new Operation.Watch(key));
    }
    StateMachine survivor = copyState(POOL);
    advanceTo(Stage.ADOPT_APPLIED);
    fixture.connect(POOL).transact(List.of(key), run -> run.setTtl(key, 2000));
    fixture.settle();
    assertThat(fixture.readValue(key)).isEqualTo(expected);
    forceShard(POOL, survivor, 1);

    fixture.advanceTime(Duration.ofMillis(1500));
    assertThat(fixture.readValue(key)).isEqualTo(expected);
    fixture.advanceTime(Duration.ofMillis(1500));
    assertThat(fixture.readValue(key)).isEmpty();
  }

  /** An idle key would return home. */
  private void preventMoves() {
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.OfferKey);
  }

  private void forceEmptyShard(int shard) {
    StateMachine empty = fixture.factory.createEmpty(shard, SHARD_COUNT);
    empty.markStateLost();
    forceShard(shard, empty, 1);
    fixture.advanceTime(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @EnumSource(names = {"ADOPT_APPLIED", "RETURN_APPLIED", "SECOND_ADOPT_APPLIED"})
  void emptyHomeKeepsOnlyAKeyThatAPoolStillOwns(Stage stage) {
    advanceTo(stage);
    preventMoves();
    fixture.advanceTime(Duration.ofSeconds(10));
    forceEmptyShard(HOME);
    fixture.takeHeldMessages();
    expected = stage == Stage.RETURN_APPLIED ? "" : expected;
    checkKey(fixture);
    moveKey(SECOND_POOL);
    expected += "!!!";
    checkKey(fixture);
  }

  @Test
  void keyOfAnEmptyPoolKeepsAllButItsLastWrites() {
    advanceTo(Stage.ADOPT_APPLIED);
    preventMoves();
    for (int round = 0; round < 2; round++) {
      appendOn(POOL, "b");
      fixture.advanceTime(Duration.ofSeconds(3));
    }
    fixture.takeHeldMessages();
    forceEmptyShard(POOL);
    checkKey(fixture);
  }

  @Test
  void keyOfAPoolThatForgetsItTakesTheCopyOfItsHome() {
    StateMachine survivor = copyState(POOL);
    advanceTo(Stage.ADOPT_APPLIED);
    assertThat(fixture.readValue(key)).isEqualTo(expected);
    fixture.connect(POOL).append("lost", key);
    fixture.settle();
    forceShard(POOL, survivor, 1);
    checkKey(fixture);
  }
}
