package lockstep.protocol;

import java.security.SecureRandom;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/** Creates the seeds from which the runs of a call derive their random numbers. Thread-safe. */
public final class CallSeeds {
  private static final long HIGH_BITS = new SecureRandom().nextLong();

  private CallSeeds() {}

  /**
   * Returns 128 unique bits, since a thread's generator repeats no value within its period of 2^64.
   * Seeds are correlated, so hash one before using it.
   */
  public static UUID createSeed() {
    return new UUID(
        HIGH_BITS + Thread.currentThread().getId(), ThreadLocalRandom.current().nextLong());
  }
}
