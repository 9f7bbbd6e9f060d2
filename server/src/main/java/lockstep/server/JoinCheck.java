package lockstep.server;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import lockstep.admin.AdminReply;
import lockstep.admin.AdminRequest;
import lockstep.admin.client.MonitorClient;
import lockstep.admin.client.ServerFailure;
import lockstep.cluster.ClusterDescriptor;
import lockstep.storage.Disk;
import lockstep.storage.StoredMembership;
import lockstep.transport.Network;

/** Asks the peers, before a server opens its data directory, whether they would accept it. */
final class JoinCheck {
  private JoinCheck() {}

  /**
   * Throws if no peer accepts this server, and either half of the nodes refuse it, or one does and
   * the start would upgrade the directory's format. One misconfigured server therefore does not
   * keep a majority from restarting. Returns at the first acceptance.
   */
  static void requireJoinablePeers(int nodeId, Disk disk, Network network) throws IOException {
    StoredMembership stored = StoredMembership.read(disk);
    if (stored == null) {
      return;
    }
    ClusterDescriptor descriptor = ClusterDescriptor.decodeStored(stored.descriptor());
    List<String> refusals = findRefusals(nodeId, descriptor, network);
    if (!refusals.isEmpty()
        && (stored.hasOlderFormat()
            || 2 * refusals.size() >= descriptor.getCurrentNodes().size())) {
      throw new IOException(
          "its running peers refuse this server: "
              + String.join(", ", refusals)
              + ". The data directory is unchanged. Start this server with their release and TLS settings, or stop them all first");
    }
  }

  /** Returns nothing if any peer accepts this server. */
  private static List<String> findRefusals(
      int nodeId, ClusterDescriptor descriptor, Network network) {
    try (MonitorClient client = new MonitorClient(network)) {
      List<CompletableFuture<MonitorClient.Outcome>> pending =
          descriptor.getCurrentNodes().stream()
              .filter(node -> node.nodeId() != nodeId)
              .map(
                  node ->
                      client.askNode(
                          descriptor.clusterId(), node.address(), new AdminRequest.GetStatus()))
              .collect(Collectors.toCollection(ArrayList::new));
      List<String> refusals = new ArrayList<>();
      while (!pending.isEmpty()) {
        CompletableFuture.anyOf(pending.toArray(CompletableFuture<?>[]::new)).join();
        int index =
            IntStream.range(0, pending.size())
                .filter(next -> pending.get(next).isDone())
                .findFirst()
                .orElseThrow();
        MonitorClient.Outcome outcome = pending.remove(index).join();
        ServerFailure failure = outcome.failure();
        if (outcome.reply() instanceof AdminReply.NodeStatus status
            && status.descriptor() != null) {
          return List.of();
        } else if (failure != null && failure.kind() == ServerFailure.Kind.REFUSED) {
          refusals.add(outcome.address() + " (" + failure.reason() + ")");
        }
      }
      return refusals;
    }
  }
}
