package lockstep.checker;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import lockstep.checker.HistoryEvent.Scanned;
import lockstep.checker.HistoryEvent.TtlAnswered;
import lockstep.checker.HistoryEvent.TtlRequested;
import org.junit.jupiter.api.Test;

class LifecycleCheckerTest {
  /** Key 1 is created with a TTL that ends at time 110, which a renewal moves to 250. */
  private static void checkAfterRenewal(HistoryEvent... laterEvents) {
    List<HistoryEvent> events =
        new ArrayList<>(
            List.of(
                new TtlRequested(1, 10, 100), new TtlAnswered(1, 10, 20, true),
                new TtlRequested(1, 50, 200), new TtlAnswered(1, 50, 60, true)));
    events.addAll(List.of(laterEvents));
    LifecycleChecker.checkHistory(new History(events));
  }

  @Test
  void acceptsAnAbsenceBeforeTheCreationOrAfterAPossibleTtl() {
    assertThatCode(
            () ->
                checkAfterRenewal(new Scanned(15, 30, List.of()), new Scanned(240, 250, List.of())))
        .doesNotThrowAnyException();
    assertThatCode(
            () -> checkAfterRenewal(new TtlRequested(1, 70, 1), new Scanned(80, 90, List.of())))
        .doesNotThrowAnyException();
  }

  @Test
  void findsAnEarlyAbsence() {
    assertThatThrownBy(() -> checkAfterRenewal(new Scanned(240, 249, List.of())))
        .hasMessageContaining("precedes the end");
    assertThatThrownBy(
            () -> checkAfterRenewal(new TtlRequested(1, 70, 1), new TtlAnswered(1, 70, 90, false)))
        .hasMessageContaining("precedes the end");
  }

  @Test
  void findsAKeyThatReturnsOrIsScannedTwice() {
    assertThatThrownBy(
            () ->
                checkAfterRenewal(
                    new Scanned(300, 310, List.of()), new Scanned(320, 330, List.of(1L))))
        .hasMessageContaining("present again");
    assertThatThrownBy(() -> checkAfterRenewal(new Scanned(70, 80, List.of(1L, 1L))))
        .hasMessageContaining("twice");
  }
}
