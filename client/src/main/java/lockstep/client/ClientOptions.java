package lockstep.client;

import java.time.Duration;

/**
 * The settings of a {@link LockstepClient}.
 *
 * @param timeout how long connecting, and each operation, may wait for the cluster
 */
public record ClientOptions(Duration timeout) {
  public static final ClientOptions DEFAULTS = new ClientOptions(Duration.ofSeconds(30));

  private static final long MAX_TIMEOUT_DAYS = 365;

  public ClientOptions {
    if (timeout.isNegative() || timeout.isZero() || timeout.toDays() > MAX_TIMEOUT_DAYS) {
      throw new IllegalArgumentException(
          "timeout must be positive and at most " + MAX_TIMEOUT_DAYS + " days, not " + timeout);
    }
  }

  public ClientOptions withTimeout(Duration newTimeout) {
    return new ClientOptions(newTimeout);
  }
}
