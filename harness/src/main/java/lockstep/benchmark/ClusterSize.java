package lockstep.benchmark;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import lockstep.admin.client.ClusterAdmin;
import lockstep.benchmark.workload.ClusterAccess;
import lockstep.cluster.ClusterDescriptor;
import lockstep.transport.Address;

/** Finds the size of a cluster that the benchmark did not start. */
final class ClusterSize {
  private ClusterSize() {}

  /** Returns the values of the settings {@code nodes} and {@code shards}. */
  static Map<String, String> describe(ClusterAccess access) throws IOException {
    List<Address> addresses = Address.parseList(access.servers());
    if (access.credentialFile() != null) {
      // A client credential does not permit a status request.
      return Map.of("nodes", addresses.size() + " listed", "shards", "unknown");
    }
    try (ClusterAdmin admin = new ClusterAdmin(addresses)) {
      ClusterDescriptor descriptor = admin.getStatus().descriptor();
      return Map.of(
          "nodes", Integer.toString(descriptor.getCurrentNodes().size()),
          "shards", Integer.toString(descriptor.shardCount()));
    }
  }
}
