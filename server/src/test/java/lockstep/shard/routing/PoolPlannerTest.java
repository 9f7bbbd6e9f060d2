package lockstep.shard.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import lockstep.protocol.ObjectName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pools whose utilization follows their keys, which have Zipf counts. */
class PoolPlannerTest {
  private static final int POOL_COUNT = 8;
  private static final int KEY_COUNT = 300;

  private final KeyTable table = new KeyTable(report -> {});
  private final PoolPlanner planner = new PoolPlanner(table, POOL_COUNT);
  private final int[] counts = IntStream.range(0, KEY_COUNT).map(i -> 30_000 / (i + 1)).toArray();
  private final int[] poolsByKey = new int[KEY_COUNT];
  private final int[] otherPercents = new int[POOL_COUNT];
  private IntPredicate isAvailable = pool -> true;
  private double sharedShare = 0.6;

  /** Returns how many keys have moved, if all of them together take {@code totalPercent}. */
  private int runRounds(int roundCount, int totalPercent) {
    int moveCount = 0;
    for (int round = 0; round < roundCount; round++) {
      planner.updatePlan(isAvailable);
      for (int key = 0; key < KEY_COUNT; key++) {
        boolean isNew = planner.getPooledKeys().isEmpty();
        int pool = planner.selectPool(counts[key], isNew ? PoolPlanner.NO_POOL : poolsByKey[key]);
        moveCount += pool == poolsByKey[key] ? 0 : 1;
        poolsByKey[key] = pool;
        int sharedCount = (int) (sharedShare * counts[key]);
        table.recordKey(
            new BusyKey(ObjectName.of("k" + key), false, pool, true, counts[key], sharedCount), 0);
      }
      planner.updatePlan(isAvailable);
      for (int pool = 0; pool < POOL_COUNT; pool++) {
        int percent = Math.min(100, computePercent(pool, totalPercent));
        table.recordReport(new KeyReport(pool, List.of(), planner.computeStatus(pool, percent)), 0);
      }
    }
    return moveCount;
  }

  private int computePercent(int pool, int totalPercent) {
    long count =
        IntStream.range(0, KEY_COUNT).filter(i -> poolsByKey[i] == pool).map(i -> counts[i]).sum();
    return otherPercents[pool] + (int) (count * totalPercent / Arrays.stream(counts).sum());
  }

  private int[] listUsedPools() {
    return Arrays.stream(poolsByKey).distinct().sorted().toArray();
  }

  @Test
  void onePoolServesAllKeysThatFit() {
    assertThat(runRounds(20, 85)).isZero();
    assertThat(listUsedPools()).containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 130, 200, 300})
  void overloadSpreadsAndThenNothingMoves(int totalPercent) {
    var unused = runRounds(30, totalPercent);
    assertThat(runRounds(30, totalPercent)).isZero();
    assertThat(listUsedPools()).hasSizeLessThanOrEqualTo(totalPercent / 55 + 1);
    for (int pool = 0; pool < POOL_COUNT; pool++) {
      assertThat(computePercent(pool, totalPercent)).isLessThanOrEqualTo(90);
    }
  }

  @Test
  void poolsMergeWhenTheLoadFalls() {
    var unused = runRounds(30, 300);
    unused = runRounds(30, 40);
    assertThat(listUsedPools()).containsExactly(0);
  }

  @Test
  void poolIsBudgetedByItsOwnOtherLoad() {
    otherPercents[0] = 60;
    var unused = runRounds(20, 60);
    assertThat(computePercent(0, 60)).isLessThanOrEqualTo(90);
    assertThat(listUsedPools()).containsExactly(0, 1);
  }

  @Test
  void keysThatAreAlwaysUsedTogetherStayInOnePool() {
    sharedShare = 1;
    assertThat(runRounds(20, 300)).isZero();
  }

  @Test
  void overloadOfAllShardsMovesNothing() {
    Arrays.fill(otherPercents, 65);
    assertThat(runRounds(20, 40)).isZero();
  }

  @Test
  void unavailablePoolGetsNoKeys() {
    isAvailable = pool -> pool != 0;
    var unused = runRounds(1, 50);
    assertThat(listUsedPools()).containsExactly(1);
  }
}
