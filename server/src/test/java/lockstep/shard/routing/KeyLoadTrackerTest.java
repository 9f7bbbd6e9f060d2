package lockstep.shard.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntUnaryOperator;
import lockstep.protocol.ObjectName;
import lockstep.shard.link.Footprint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** With commits of 5 ms, one attempt per interval spends 6% of the key's time in hand-overs. */
class KeyLoadTrackerTest {
  private static final ObjectName KEY = ObjectName.of("key");
  private static final Footprint PART = new Footprint(List.of(KEY), List.of(), List.of());

  private final KeyLoadTracker tracker = new KeyLoadTracker(0, 4);
  private long commitNanos = 5_000_000;

  private KeyLoad runIntervals(int sharedCount, int attemptCount, IntUnaryOperator coordinators) {
    for (int interval = 0; interval < 40; interval++) {
      for (int index = 0; index < attemptCount; index++) {
        RouteBasis basis = index < sharedCount ? RouteBasis.SEVERAL_OWNERS : RouteBasis.ONE_OWNER;
        tracker.countAttempt(PART, basis, coordinators.applyAsInt(index));
      }
      var unused = tracker.decayLoads(commitNanos);
    }
    return tracker.getLoad(KEY, false);
  }

  @ParameterizedTest
  @CsvSource({"2, 2, false", "6, 6, true", "6, 20, true", "8, 80, false"})
  void keyIsSharedIfEnoughOfItsTimeAndAttemptsAre(
      int sharedCount, int attemptCount, boolean expected) {
    KeyLoad load = runIntervals(sharedCount, attemptCount, index -> index % 2);
    assertThat(tracker.isBusy(load)).isTrue();
    assertThat(tracker.isShared(load)).isEqualTo(expected);
  }

  @Test
  void partnerOfOneHubIsNotShared() {
    assertThat(tracker.isShared(runIntervals(100, 100, index -> 3))).isFalse();
  }

  @Test
  void pooledKeyStaysSharedWhenCommitsGetFasterUntilItsRateFalls() {
    var unused = runIntervals(6, 6, index -> 0).announceKey(0, /* isPooled= */ true);
    commitNanos = 500_000;
    assertThat(tracker.isShared(runIntervals(6, 6, index -> 0))).isTrue();
    assertThat(tracker.isShared(runIntervals(1, 1, index -> 0))).isFalse();
  }

  @Test
  void objectAndChannelOfOneNameAreCountedApart() {
    var unused = runIntervals(0, 10, index -> 0);
    assertThat(tracker.findLoad(KEY, /* isPutKey= */ true)).isNull();
  }
}
