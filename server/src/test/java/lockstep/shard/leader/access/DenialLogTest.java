package lockstep.shard.leader.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DenialLogTest {
  private final List<String> lines = new ArrayList<>();
  private long nowNanos;
  private final DenialLog log = new DenialLog(() -> nowNanos, lines::add);

  @Test
  void manyDenialsOfOneClientAreCountedAndHideNoOther() {
    for (int count = 0; count < 1000; count++) {
      log.recordDenial("ana", "first");
      log.handleTick();
    }
    log.recordDenial("bo", "second\nforged line");
    assertThat(lines).hasSize(DenialLog.MAX_LINES_PER_INTERVAL + 1);

    nowNanos += DenialLog.INTERVAL.toNanos();
    log.handleTick();
    log.recordDenial("ana", "third");

    assertThat(lines)
        .endsWith(
            "denied a request: second?forged line",
            "denied 996 further requests of client ana",
            "denied a request: third");
  }
}
