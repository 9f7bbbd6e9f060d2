package lockstep.resource;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.lang.reflect.Proxy;
import lockstep.storage.WriteAheadLog;
import org.junit.jupiter.api.Test;

class WriteAdmissionTest {
  private static final int SEGMENT_BYTES = 64 << 20;

  /** Returns a WAL with {@code unusedBytes} in its files, whose next spare segment needs a file. */
  private static WriteAheadLog createWal(long unusedBytes) {
    return (WriteAheadLog)
        Proxy.newProxyInstance(
            WriteAheadLog.class.getClassLoader(),
            new Class<?>[] {WriteAheadLog.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "getNewFileBytes" -> (long) SEGMENT_BYTES;
                  case "hasCapacity" -> (long) arguments[0] <= unusedBytes;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  private static boolean acceptsNewEntry(long unusedBytes) {
    return new WriteAdmission(
            DiskThresholds.fromReserve(512L << 20),
            createWal(unusedBytes),
            SEGMENT_BYTES,
            1,
            SEGMENT_BYTES - 1L)
        .tryAdmitEntries(1_000, /* isCommitted= */ false);
  }

  @Test
  void newEntriesUseTheLastSegmentUpToItsMarginIfNoFurtherOneFits() {
    assertThat(acceptsNewEntry(SEGMENT_BYTES / 8)).isTrue();
    assertThat(acceptsNewEntry(SEGMENT_BYTES / 16)).isFalse();
  }

  @Test
  void refusesThresholdsAtWhichACatchUpWouldStopBeforeTheNodeIsCritical() {
    assertThatIllegalStateException()
        .isThrownBy(() -> new DiskThresholds(512, 64, 128, 16, 1, 1, 64, 1))
        .withMessageContaining("largeCatchUpBytes 128 exceeds criticalBytes 64");
  }
}
