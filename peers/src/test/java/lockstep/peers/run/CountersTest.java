package lockstep.peers.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CountersTest {
  private static final RunSettings SETTINGS =
      new RunSettings(
          Row.HOT_COUNTER,
          1,
          0,
          1,
          1,
          0,
          List.of(),
          "",
          false,
          "",
          1,
          new RunSettings.Postgres("", 0, 0, Map.of()));

  @Test
  void auditAllowsOneDuplicatePerRetryAndNoLoss() {
    Counters counters = new Counters(SETTINGS);
    counters.recordAcknowledgement(0);
    counters.recordRetry();

    assertThat(counters.audit(key -> 0)).isEqualTo("key 0 is 0 after 1 updates");
    assertThat(counters.audit(key -> 1)).isEqualTo("ok");
    assertThat(counters.audit(key -> 2)).isEqualTo("ok");
    assertThat(counters.audit(key -> 3)).isEqualTo("2 duplicate updates after 1 retries");
  }
}
