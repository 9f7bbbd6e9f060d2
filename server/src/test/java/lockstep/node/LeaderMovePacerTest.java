package lockstep.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import lockstep.cluster.LeaderPlanner;
import lockstep.raft.RaftTimeouts;
import org.junit.jupiter.api.Test;

class LeaderMovePacerTest {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  private final LeaderMovePacer pacer = new LeaderMovePacer(new RaftTimeouts(SECOND / 4));

  private long[] findRoundsWithMoves(double totalLoad) {
    return LongStream.rangeClosed(1, 6)
        .filter(round -> pacer.canMoveLeader(round, totalLoad))
        .toArray();
  }

  @Test
  void allowsAMoveInEveryThirdRoundUnderASignificantLoad() {
    assertThat(findRoundsWithMoves(LeaderPlanner.SIGNIFICANT_LOAD - 1)).hasSize(6);
    assertThat(findRoundsWithMoves(LeaderPlanner.SIGNIFICANT_LOAD)).containsExactly(3, 6);
  }

  @Test
  void doublesTheWarmthOfAStartedNode() {
    assertThat(
            LongStream.of(4, 5, 12, 18, 24, 30, 1000)
                .mapToObj(seconds -> pacer.computeWarmth(1, seconds * SECOND, 1000 * SECOND)))
        .containsExactly(0.0, 0.0625, 0.125, 0.25, 0.5, 1.0, 1.0);
  }

  @Test
  void startsTheWarmUpWhenTheNodeHasCaughtUp() {
    pacer.recordLag(1, 100 * SECOND);
    assertThat(pacer.computeWarmth(1, 60 * SECOND, 104 * SECOND)).isZero();
    assertThat(pacer.computeWarmth(2, 60 * SECOND, 104 * SECOND)).isOne();
    assertThat(pacer.computeWarmth(1, 61 * SECOND, 105 * SECOND)).isEqualTo(0.0625);
    assertThat(pacer.computeWarmth(1, 86 * SECOND, 130 * SECOND)).isOne();
  }
}
