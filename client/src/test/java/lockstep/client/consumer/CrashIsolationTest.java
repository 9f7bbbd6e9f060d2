package lockstep.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import lockstep.client.channel.TakeOutcome;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CrashIsolationTest {
  private final CrashIsolation.ProcessState process = new CrashIsolation.ProcessState();

  private static CrashIsolation.Suspect tryAddSuspect(CrashIsolation isolation, int crashCount) {
    DeliveryId id = new DeliveryId(ObjectName.of("tasks"), 1, crashCount + 1);
    DeliveredValue value = new DeliveredValue(id, 1, crashCount + 1, new byte[0]);
    return isolation.tryAddSuspect(new TakeOutcome.Taken(value, null), 1, 0);
  }

  @ParameterizedTest
  @CsvSource({"16, 3, 1", "17, 3, 2", "4096, 3, 256", "4096, 4, 16", "4096, 5, 1", "4096, 99, 1"})
  void eachCrashDividesTheValuesThatRunTogether(
      int concurrency, int crashCount, int expectedCount) {
    CrashIsolation isolation = new CrashIsolation(process, concurrency);
    int heldCount = 0;
    while (tryAddSuspect(isolation, crashCount) != null) {
      heldCount++;
    }
    assertThat(heldCount).isEqualTo(expectedCount);
    assertThat(isolation.pollSuspect(heldCount + expectedCount, 0)).isNull();
    for (int index = 0; index < heldCount; index++) {
      assertThat(isolation.pollSuspect(heldCount, 0)).isNotNull();
    }
    assertThat(isolation.isRunningAlone()).isEqualTo(expectedCount == 1);
  }

  @Test
  void strongerSuspectWaitsForTheEarlierOnes() {
    CrashIsolation isolation = new CrashIsolation(process, 32);
    CrashIsolation.Suspect first = tryAddSuspect(isolation, 3);
    CrashIsolation.Suspect second = tryAddSuspect(isolation, 4);
    assertThat(tryAddSuspect(isolation, 3)).isNull();
    assertThat(isolation.pollSuspect(2, 0)).isSameAs(first);
    assertThat(isolation.pollSuspect(2, 0)).isNull();
    isolation.removeSuspect(first);
    assertThat(isolation.pollSuspect(1, 0)).isSameAs(second);
    isolation.removeSuspect(second);
    assertThat(isolation.getMaxHeldCount()).isEqualTo(CrashIsolation.UNLIMITED);
  }

  @Test
  void waitForTheLoneRunOfAnotherConsumerEnds() {
    CrashIsolation first = new CrashIsolation(process, 1);
    assertThat(first.tryStartSoleRun()).isTrue();
    CrashIsolation second = new CrashIsolation(process, 1);
    CrashIsolation.Suspect suspect = tryAddSuspect(second, 3);
    assertThat(second.pollSuspect(1, TimeUnit.SECONDS.toNanos(7))).isNull();
    assertThat(second.pollSuspect(1, TimeUnit.SECONDS.toNanos(8))).isSameAs(suspect);
    assertThat(second.isRunningAlone()).isFalse();
    first.endLoneRun();
    assertThat(first.tryStartSoleRun()).isFalse();
    second.close();
    assertThat(first.tryStartSoleRun()).isTrue();
  }
}
