package lockstep.benchmark.measurement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** Runs of 20 s with one operation per millisecond, and a fault at 5 s. */
class RecoveryTimesTest {
  private static final double FAULT_S = 5;

  /** {@code getLatencyMs} maps the scheduled millisecond to a latency; -1 schedules nothing. */
  private static RecoveryTimes measure(LongUnaryOperator getLatencyMs) {
    LatencyRecorder recorder = new LatencyRecorder(20_000_000);
    for (long timeMs = 0; timeMs < 20_000; timeMs++) {
      long latencyMs = getLatencyMs.applyAsLong(timeMs);
      if (latencyMs >= 0) {
        recorder.record(timeMs * 1000, (timeMs + latencyMs) * 1000, 0);
      }
    }
    return new RecoveryTimes(recorder.summarize().series(), FAULT_S);
  }

  private static void assertRecovery(double expectedS, LongUnaryOperator getLatencyMs) {
    assertThat(measure(getLatencyMs).findRecoveryS(FAULT_S))
        .hasValueCloseTo(expectedS, within(0.05));
  }

  @Test
  void faultWithoutEffectTakesNoTime() {
    assertRecovery(0, timeMs -> 2);
  }

  @Test
  void recoveryEndsWithTheBacklog() {
    assertRecovery(3.1, timeMs -> timeMs >= 5000 && timeMs < 8000 ? 100 : 2);
  }

  @Test
  void recoveryIncludesOneOperationThatWasInFlight() {
    assertRecovery(6, timeMs -> timeMs == 4999 ? 6000 : 2);
  }

  @Test
  void shortCalmIsNoRecoveryAndLaterSpikeIsIgnored() {
    assertRecovery(
        2.3, timeMs -> timeMs / 200 == 25 || timeMs / 200 == 35 || timeMs / 200 == 80 ? 100 : 2);
  }

  @Test
  void intervalWithoutOperationsIsNotCalm() {
    assertRecovery(4, timeMs -> timeMs >= 5000 && timeMs < 9000 ? -1 : 2);
  }

  @Test
  void limitFollowsSlowBaseline() {
    assertThat(measure(timeMs -> 2).getCalmP99Ms()).isEqualTo(25);
    RecoveryTimes neverCalm = measure(timeMs -> timeMs < 5000 ? 50 : 120);
    assertThat(neverCalm.getCalmP99Ms()).isCloseTo(100, within(1.0));
    assertThat(neverCalm.findRecoveryS(FAULT_S)).isEmpty();
  }

  @Test
  void overloadedRunIsNeverCalm() {
    assertThat(measure(timeMs -> 1500).findRecoveryS(FAULT_S)).isEmpty();
  }
}
