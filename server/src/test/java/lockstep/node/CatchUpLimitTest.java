package lockstep.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import lockstep.storage.WriteAheadLog;
import lockstep.time.Timeouts;
import lockstep.transport.Address;
import org.junit.jupiter.api.Test;

class CatchUpLimitTest {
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
    NodeOptions options =
        new NodeOptions(
            "cluster",
            0,
            "zone",
            new Address("localhost", 7400),
            Timeouts.DEFAULTS,
            Duration.ofMinutes(5),
            SEGMENT_BYTES,
            4L * SEGMENT_BYTES,
            1 << 20,
            1,
            new ResourceLimits(512L << 20, 1L << 30, 256L << 20, 10, 10));
    return new CatchUpLimit(options, createWal(unusedBytes), SEGMENT_BYTES - 1L)
        .tryReserveEntryBytes(1_000, /* isCommitted= */ false);
  }

  @Test
  void newEntriesUseTheLastSegmentUpToItsMarginIfNoFurtherOneFits() {
    assertThat(acceptsNewEntry(SEGMENT_BYTES / 8)).isTrue();
    assertThat(acceptsNewEntry(SEGMENT_BYTES / 16)).isFalse();
  }
}
