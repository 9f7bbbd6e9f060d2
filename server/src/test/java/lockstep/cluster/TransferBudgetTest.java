package lockstep.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TransferBudgetTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long ROUND_NANOS = 250 * MILLISECOND;

  private TransferBudget budget = new TransferBudget(0);
  private long nowNanos;

  /** Polls for shards 0 to 4, of which shard 4 is the least redundant, unless they are finished. */
  private List<Integer> findAdmittedShards(Integer... finishedShards) {
    List.of(finishedShards).forEach(shard -> budget.releaseSlot(shard, 1));
    return IntStream.range(0, 5)
        .filter(shard -> !List.of(finishedShards).contains(shard))
        .filter(shard -> budget.tryAcquireSlot(shard, 1, shard == 4 ? 1 : 2, nowNanos))
        .boxed()
        .toList();
  }

  /** Sends as fast as the budget allows, and returns the bytes per second of the last round. */
  private double sendForRounds(int roundCount, long commitLatencyNanos, boolean isCongested) {
    long bytes = 0;
    for (int round = 0; round < roundCount; round++) {
      bytes = 0;
      for (long endNanos = nowNanos + ROUND_NANOS; nowNanos < endNanos; ) {
        nowNanos += budget.reserveBytes(TransferBudget.CHUNK_BYTES, isCongested, nowNanos);
        bytes += TransferBudget.CHUNK_BYTES;
      }
      budget.adjustRate(commitLatencyNanos);
    }
    return bytes * 1e9 / ROUND_NANOS;
  }

  @Test
  void admitsFewShardsAtATimeAndTheLeastRedundantFirst() {
    assertThat(findAdmittedShards()).containsExactly(0, 1);
    assertThat(findAdmittedShards(0)).containsExactly(1, 4);
    assertThat(findAdmittedShards(0, 4)).containsExactly(1, 2);
  }

  @Test
  void stuckTransfersBlockNoOtherReceiverAndNotForGood() {
    assertThat(findAdmittedShards()).containsExactly(0, 1);
    assertThat(budget.tryAcquireSlot(3, 2, 2, nowNanos)).isTrue();
    nowNanos += TransferBudget.MAX_SLOT_NANOS;
    assertThat(findAdmittedShards()).containsExactly(0, 1, 2, 4);
  }

  @Test
  void aCatchUpSpeedsUpOnAnIdleNodeAndSlowsDownWhenCommitsAreDelayed() {
    budget = TransferBudget.createForCatchUp(0);
    IntStream.range(0, 50).forEach(round -> budget.adjustRate(MILLISECOND / 2));
    assertThat(sendForRounds(20, 8 * MILLISECOND, false)).isGreaterThan(200 << 20);
    assertThat(sendForRounds(10, 12 * MILLISECOND, false))
        .isCloseTo(TransferBudget.MIN_BYTES_PER_SECOND, withinPercentage(5));
  }

  @Test
  void slowsDownWhileCommitsAreDelayedOrTheConnectionIsCongested() {
    IntStream.range(0, 50).forEach(round -> budget.adjustRate(10 * MILLISECOND));
    assertThat(sendForRounds(20, 12 * MILLISECOND, false)).isGreaterThan(200 << 20);
    assertThat(sendForRounds(10, 30 * MILLISECOND, false))
        .isCloseTo(TransferBudget.MIN_BYTES_PER_SECOND, withinPercentage(5));
    assertThat(sendForRounds(20, 12 * MILLISECOND, false)).isGreaterThan(200 << 20);
    assertThat(sendForRounds(10, 12 * MILLISECOND, true))
        .isCloseTo(TransferBudget.MIN_BYTES_PER_SECOND, withinPercentage(5));
  }
}
