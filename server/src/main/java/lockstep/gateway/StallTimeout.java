package lockstep.gateway;

import java.time.Duration;
import lockstep.memory.MemoryAccount;

/** How long a client may make no progress while a server holds memory for it. */
final class StallTimeout {
  private static final long DEFAULT_NANOS = Duration.ofSeconds(30).toNanos();

  /** Applies to a client that holds its share of an exhausted pool. */
  private static final long SHORT_NANOS = Duration.ofSeconds(2).toNanos();

  private StallTimeout() {}

  static long getNanos(MemoryAccount account) {
    return account.isFull() && account.getPool().isExhausted() ? SHORT_NANOS : DEFAULT_NANOS;
  }
}
