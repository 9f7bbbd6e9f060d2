package lockstep.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import lockstep.sandbox.guard.Budget;
import lockstep.sandbox.guard.Guard;
import lockstep.sandbox.guard.Meter;
import lockstep.sandbox.guard.SandboxError;
import lockstep.sandbox.guard.StallListener;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

class MeterTest {
  private static final Budget ONE_STEP = new Budget(1, Long.MAX_VALUE, Long.MAX_VALUE);

  private volatile boolean isStalled;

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
  @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void runThatWaitsWithoutUsingCpuIsReportedAsStalled() {
    CompletableFuture<Long> stallMillis = new CompletableFuture<>();
    Meter meter = Meter.getCurrent();
    meter.setStallListener(
        new StallListener() {
          @Override
          public void onStall(long cpuMillis) {
            stallMillis.complete(cpuMillis);
          }

          @Override
          public void onStallEnd() {}
        });
    meter.startRun(new Budget(Long.MAX_VALUE, 100, Long.MAX_VALUE));
    assertThat(stallMillis.join()).isPositive();
    meter.endRun();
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
  @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void loopWithoutAStepIsReportedAsStalledUntilItEnds() {
    Meter meter = Meter.getCurrent();
    meter.setStallListener(
        new StallListener() {
          @Override
          public void onStall(long cpuMillis) {
            isStalled = true;
          }

          @Override
          public void onStallEnd() {
            isStalled = false;
          }
        });
    meter.startRun(new Budget(Long.MAX_VALUE, 1, Long.MAX_VALUE));
    while (!isStalled) {
      Thread.onSpinWait();
    }
    meter.endRun();

    assertThat(isStalled).isFalse();
  }

  @Test
  @ExpectedToFail(
      value =
          "a call in a JDK loop that has no guard and calls no method runs on, until its server exits",
      withExceptions = AssertionError.class)
  void jdkLoopWithoutAGuardIsAborted() {
    // This class is not instrumented, so its search stands for a quadratic loop that has no guard.
    String text = "a".repeat(80_000);
    String target = "b" + "a".repeat(40_000);
    Meter meter = Meter.getCurrent();
    meter.startRun(new Budget(Long.MAX_VALUE, 1, Long.MAX_VALUE));
    Integer index;
    try {
      index = text.lastIndexOf(target);
    } catch (InternalError abort) {
      index = null;
    }
    meter.endRun();

    assertThat(index).as("the result of an aborted search").isNull();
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
