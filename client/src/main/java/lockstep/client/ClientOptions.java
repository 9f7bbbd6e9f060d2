package lockstep.client;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link LockstepClient}.
 *
 * @param timeout how long connecting, and each operation, may wait for the cluster
 * @param tlsCredentialFile a client credential for mutual TLS, or null for no TLS
 * @param failFast which operations do not wait for a shard without a majority
 */
public record ClientOptions(Duration timeout, @Nullable Path tlsCredentialFile, FailFast failFast) {
  public static final ClientOptions DEFAULTS = new ClientOptions(Duration.ofSeconds(30), null);

  private static final long MAX_TIMEOUT_DAYS = 365;

  public ClientOptions {
    if (timeout.isNegative() || timeout.isZero() || timeout.toDays() > MAX_TIMEOUT_DAYS) {
      throw new IllegalArgumentException(
          "timeout must be positive and at most " + MAX_TIMEOUT_DAYS + " days, not " + timeout);
    }
  }

  public ClientOptions(Duration timeout, @Nullable Path tlsCredentialFile) {
    this(timeout, tlsCredentialFile, FailFast.HANDLERS);
  }

  public ClientOptions withFailFast(FailFast mode) {
    return new ClientOptions(timeout, tlsCredentialFile, mode);
  }

  public ClientOptions withTimeout(Duration newTimeout) {
    return new ClientOptions(newTimeout, tlsCredentialFile, failFast);
  }

  /** Uses a file from {@code lockstep certificates}. Replacing the file rotates the credential. */
  public ClientOptions withTls(Path credentialFile) {
    return new ClientOptions(timeout, credentialFile, failFast);
  }
}
