package lockstep.sandbox.guard;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class WatchdogTest {
  @Test
  void becomesIdleAndStillAbortsTheNextRun() throws InterruptedException {
    Meter meter = Meter.getCurrent();
    for (int round = 0; round < 3; round++) {
      while (!Watchdog.isIdle()) {
        Thread.sleep(20);
      }
      meter.startRun(new Budget(1, Long.MAX_VALUE, Long.MAX_VALUE));
      try {
        assertThatThrownBy(
                () -> {
                  while (true) {
                    Guard.step();
                  }
                })
            .isInstanceOf(SandboxError.class);
      } finally {
        meter.endRun();
      }
    }
  }
}
