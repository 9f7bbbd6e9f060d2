package lockstep.node;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import lockstep.admin.AdminReply;
import lockstep.admin.AdminReply.ReplicaStatus;
import lockstep.admin.AdminRequest;
import lockstep.replica.ShardHost;
import lockstep.transport.Connection;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** Answers an administrator's requests. */
final class AdminSession implements Session {
  private static final Codec<AdminRequest> REQUEST_CODEC = Codec.of(AdminRequest.class);
  private static final Codec<AdminReply> REPLY_CODEC = Codec.of(AdminReply.class);

  private final Connection connection;
  private final Node node;

  AdminSession(Connection connection, Node node) {
    this.connection = connection;
    this.node = node;
  }

  @Override
  public void handleFrame(WireReader frame) {
    AdminRequest request = REQUEST_CODEC.read(frame);
    ClusterNode cluster = node.getCluster();
    if (request instanceof AdminRequest.CreateCluster create) {
      node.getEnvironment()
          .controlLoop()
          .execute(() -> sendOutcome(node.joinCluster(create.descriptor())));
    } else if (request instanceof AdminRequest.GetStatus) {
      sendStatus(cluster);
    } else if (cluster == null) {
      sendOutcome(Node.NO_CLUSTER_MESSAGE);
    } else if (request instanceof AdminRequest.UpdateNode update) {
      node.getEnvironment()
          .controlLoop()
          .execute(
              () -> {
                cluster.getControl().mergeNodes(List.of(update.node()));
                sendOutcome(null);
              });
    } else if (request instanceof AdminRequest.TransferLeadership transfer) {
      cluster
          .getOwner(transfer.shard())
          .execute(
              () ->
                  sendOutcome(
                      cluster
                          .getHost(transfer.shard())
                          .transferLeadership(transfer.targetNodeId())));
    }
  }

  private void sendStatus(@Nullable ClusterNode cluster) {
    if (cluster == null) {
      send(createStatus(null, List.of()));
      return;
    }
    List<ReplicaStatus> replicas = Collections.synchronizedList(new ArrayList<>());
    AtomicInteger pendingLoopCount = new AtomicInteger(cluster.getLoops().size());
    cluster.executeOnAll(
        loop -> {
          loop.getHosts().stream()
              .map(ShardHost::getStatus)
              .filter(Objects::nonNull)
              .forEach(replicas::add);
          if (pendingLoopCount.decrementAndGet() == 0) {
            replicas.sort(Comparator.comparingInt(ReplicaStatus::shard));
            send(createStatus(cluster, replicas));
          }
        });
  }

  private AdminReply createStatus(@Nullable ClusterNode cluster, List<ReplicaStatus> replicas) {
    return new AdminReply.NodeStatus(
        node.getOptions().nodeId(),
        node.getStorage().getIncarnation(),
        node.getOptions().zone(),
        cluster == null ? null : cluster.getServices().directory().getDescriptor(),
        node.getStorage().getWal().getEndPosition() - node.getStorage().getWal().getStartPosition(),
        cluster == null ? List.of() : cluster.getClients().createView().routes(),
        replicas);
  }

  private void sendOutcome(@Nullable String refusal) {
    send(refusal == null ? new AdminReply.Done() : new AdminReply.Refused(refusal));
  }

  private void send(AdminReply reply) {
    byte[] frame = REPLY_CODEC.encode(reply);
    connection.send(frame, frame.length);
  }
}
