package lockstep.benchmark.workload;

import org.jspecify.annotations.Nullable;

/**
 * What a client needs to connect.
 *
 * @param servers comma-separated addresses
 * @param credentialFile the path of a client credential, or null without TLS
 */
public record ClusterAccess(String servers, @Nullable String credentialFile) {
  public ClusterAccess(String servers) {
    this(servers, null);
  }
}
