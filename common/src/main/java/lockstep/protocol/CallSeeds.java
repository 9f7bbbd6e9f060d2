package lockstep.protocol;

import java.security.SecureRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** Creates the seeds from which the runs of a call derive their random numbers. Thread-safe. */
public final class CallSeeds {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final long HIGH_BITS = RANDOM.nextLong();
  private static final AtomicLong LOW_BITS = new AtomicLong(RANDOM.nextLong());

  private CallSeeds() {}

  /** Returns 128 unique bits. Consecutive seeds are correlated, so hash a seed before using it. */
  public static UUID createSeed() {
    return new UUID(HIGH_BITS, LOW_BITS.getAndIncrement());
  }
}
