package lockstep.recovery;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import lockstep.admin.AdminReply;
import lockstep.admin.CopyRequest;
import lockstep.admin.RecoveryRequest;
import lockstep.admin.Survivor;
import lockstep.admin.client.AdminConnection;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ClusterStatus;
import lockstep.cluster.ClusterDescriptor;
import lockstep.wire.FormatVersion;

/** One connection to each server that is up, through which a command reaches copies of shards. */
final class CopyConnections implements Closeable {
  /** A server may first have to read all its quarantined files. */
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(10);

  private final ClusterAdmin admin;
  private final ClusterStatus status;
  private final Map<Integer, AdminConnection> connections = new TreeMap<>();

  CopyConnections(ClusterAdmin admin, ClusterStatus status) {
    this.admin = admin;
    this.status = status;
  }

  /** Connects to the servers, and returns their answers. Call it first. */
  List<AdminReply.Survivors> findSurvivors() throws IOException {
    List<AdminConnection.PendingReply> replies = new ArrayList<>();
    for (ClusterDescriptor.NodeDescriptor node : status.descriptor().getCurrentNodes()) {
      AdminReply.NodeStatus answer = status.nodeStatuses().get(node.nodeId());
      if (answer != null && answer.descriptor() != null) {
        AdminConnection connection = admin.connect(node.address());
        connections.put(node.nodeId(), connection);
        replies.add(connection.startStep(new RecoveryRequest.FindSurvivors(), STEP_TIMEOUT));
      }
    }
    if (connections.isEmpty()) {
      throw new IOException("no server answered at its address in the cluster's node list");
    }
    List<AdminReply.Survivors> answers = new ArrayList<>();
    for (AdminConnection.PendingReply reply : replies) {
      answers.add((AdminReply.Survivors) reply.await());
    }
    return answers;
  }

  /** Returns the connected nodes, in order. */
  Set<Integer> getNodeIds() {
    return Collections.unmodifiableSet(connections.keySet());
  }

  AdminReply runStep(int nodeId, RecoveryRequest step) throws IOException {
    return requireNonNull(connections.get(nodeId)).startStep(step, STEP_TIMEOUT).await();
  }

  /** Returns whether the server of {@code copy} understands {@link #inspectCopy}. */
  boolean canInspect(Survivor copy) {
    AdminReply.NodeStatus node = status.nodeStatuses().get(copy.nodeId());
    return node != null && node.release().versions().newest() >= FormatVersion.VERSION_5;
  }

  AdminReply inspectCopy(Survivor copy, CopyRequest request) throws IOException {
    return runStep(copy.nodeId(), new RecoveryRequest.InspectCopy(copy, request));
  }

  @Override
  public void close() {
    connections.values().forEach(AdminConnection::close);
  }
}
