package lockstep.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import lockstep.sandbox.guard.Budget;
import lockstep.sandbox.guard.Guard;
import lockstep.sandbox.guard.Meter;
import lockstep.sandbox.guard.SandboxError;
import org.junit.jupiter.api.Test;

class MeterTest {
  private static final Budget ONE_STEP = new Budget(1, Long.MAX_VALUE, Long.MAX_VALUE);

  private static void stepForever() {
    while (true) {
      Guard.step();
    }
  }

  /** Its initializer outlasts a limit of one step. */
  private static final class SlowlyInitialized {
    static final String VALUE = stepUntilCounted();
  }

  private static String stepUntilCounted() {
    // The other thread's run starts later, so once that is aborted this one is being counted.
    Thread thread =
        new Thread(
            () -> {
              Meter.getCurrent().startRun(ONE_STEP);
              assertThatThrownBy(MeterTest::stepForever).isInstanceOf(SandboxError.class);
              Meter.getCurrent().endRun();
            });
    thread.start();
    while (thread.isAlive()) {
      Guard.step();
    }
    for (int step = 0; step < 10; step++) {
      Guard.step();
    }
    return "initialized";
  }

  @Test
  void abortWaitsForAClassInitializer() {
    Meter meter = Meter.getCurrent();
    meter.startRun(ONE_STEP);
    try {
      assertThatThrownBy(
              () -> {
                String unused = SlowlyInitialized.VALUE;
                stepForever();
              })
          .isInstanceOf(SandboxError.class);
    } finally {
      meter.endRun();
    }
    assertThat(SlowlyInitialized.VALUE).isEqualTo("initialized");
  }

  @Test
  void caughtViolationIsTheVerdictOfItsRunOnly() {
    Meter meter = Meter.getCurrent();
    meter.startRun(ONE_STEP);
    SandboxError refusal = Guard.refuse("refused");
    assertThat(meter.endRun()).isSameAs(refusal);
    meter.startRun(ONE_STEP);
    assertThat(meter.endRun()).isNull();
  }
}
