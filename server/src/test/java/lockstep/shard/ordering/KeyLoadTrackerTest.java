package lockstep.shard.ordering;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import lockstep.protocol.ObjectName;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyLoadTrackerTest {
  private static final long INTERVAL_NANOS = 250_000_000;
  private static final long COMMIT_NANOS = 5_000_000;

  /** One attempt per interval spends 6% of the key's time in hand-overs. */
  @ParameterizedTest
  @CsvSource({"2, 2, 1", "2, 20, 0", "8, 80, 1"})
  void followsPartnerLaterIfFewAttemptsAreShared(
      int sharedCount, int attemptCount, int expectedCoordinator) {
    KeyLoadTracker tracker = new KeyLoadTracker(0, 2, 0);
    Affinity partner = new Affinity(1, 1_000_000, 0);
    int coordinator = -1;
    for (int interval = 1; interval <= 40; interval++) {
      for (int index = 0; index < attemptCount; index++) {
        tracker.countAttempt(ObjectName.of("key"), index < sharedCount ? partner : null);
      }
      for (BusyKey key :
          tracker.update(interval * INTERVAL_NANOS, 0, COMMIT_NANOS, shard -> true)) {
        coordinator = requireNonNull(key.affinity()).coordinator();
      }
    }
    assertThat(coordinator).isEqualTo(expectedCoordinator);
  }
}
