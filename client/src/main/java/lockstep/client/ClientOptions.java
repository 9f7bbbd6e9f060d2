package lockstep.client;

import java.nio.file.Path;
import java.time.Duration;
import lockstep.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link LockstepClient}.
 *
 * @param timeout how long connecting, and each operation, may wait for the cluster
 * @param tlsCredentialFile a client credential for mutual TLS, or null for no TLS
 * @param failFast which operations do not wait for a shard without a majority
 * @param name what {@code peekValues} and {@code inspect} show as the holder of this client's
 *     values
 */
public record ClientOptions(
    Duration timeout, @Nullable Path tlsCredentialFile, FailFast failFast, @Nullable String name) {
  public static final ClientOptions DEFAULTS = new ClientOptions(Duration.ofSeconds(30), null);

  private static final long MAX_TIMEOUT_DAYS = 365;

  public ClientOptions {
    if (name != null) {
      Limits.requireClientName(name);
      if (name.isEmpty()) {
        throw new IllegalArgumentException("the name of a client cannot be empty");
      }
    }
    if (timeout.isNegative() || timeout.isZero() || timeout.toDays() > MAX_TIMEOUT_DAYS) {
      throw new IllegalArgumentException(
          "timeout must be positive and at most " + MAX_TIMEOUT_DAYS + " days, not " + timeout);
    }
  }

  public ClientOptions(Duration timeout, @Nullable Path tlsCredentialFile) {
    this(timeout, tlsCredentialFile, FailFast.HANDLERS);
  }

  public ClientOptions(Duration timeout, @Nullable Path tlsCredentialFile, FailFast failFast) {
    this(timeout, tlsCredentialFile, failFast, null);
  }

  /** {@code newName} has 1 to 128 characters. It need not be unique, and grants no permission. */
  public ClientOptions withName(String newName) {
    return new ClientOptions(timeout, tlsCredentialFile, failFast, newName);
  }

  public ClientOptions withFailFast(FailFast mode) {
    return new ClientOptions(timeout, tlsCredentialFile, mode, name);
  }

  public ClientOptions withTimeout(Duration newTimeout) {
    return new ClientOptions(newTimeout, tlsCredentialFile, failFast, name);
  }

  /** Uses a file from {@code lockstep certificates}. Replacing the file rotates the credential. */
  public ClientOptions withTls(Path credentialFile) {
    return new ClientOptions(timeout, credentialFile, failFast, name);
  }
}
