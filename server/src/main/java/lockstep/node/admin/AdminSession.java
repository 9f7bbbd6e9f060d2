package lockstep.node.admin;

import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import lockstep.admin.AdminReply;
import lockstep.admin.AdminRequest;
import lockstep.cluster.ClusterDescriptor;
import lockstep.exchange.InboundSession;
import lockstep.node.core.ClusterNode;
import lockstep.node.core.NodeCore;
import lockstep.protocol.Handshake;
import lockstep.replica.ShardHost;
import lockstep.replica.leader.Leadership;
import lockstep.shard.access.AccessPolicy;
import lockstep.shard.inspection.ShardQuery;
import lockstep.storage.LostRange;
import lockstep.transport.Connection;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** Answers the requests of an administrator or a monitor. */
public final class AdminSession implements InboundSession {
  private static final Codec<AdminRequest> REQUEST_CODEC = Codec.of(AdminRequest.class);
  private static final Codec<AdminReply> REPLY_CODEC = Codec.of(AdminReply.class);

  private final Connection connection;
  private final NodeCore node;
  private final Handshake.Role role;
  private @Nullable RecoverySession recovery;

  public AdminSession(Connection connection, NodeCore node, Handshake.Role role) {
    this.connection = connection;
    this.node = node;
    this.role = role;
  }

  @Override
  public void handleFrame(WireReader frame) {
    AdminRequest request = REQUEST_CODEC.read(frame);
    ClusterNode cluster = node.getCluster();
    if (role != Handshake.Role.ADMINISTRATOR && !request.isMonitoring()) {
      sendOutcome(request.getClass().getSimpleName() + " needs the role administrator");
    } else if (request instanceof AdminRequest.CreateCluster create) {
      executeOnControlLoop(() -> node.createCluster(create.descriptor()));
    } else if (request instanceof AdminRequest.PromiseVersion promise) {
      executeOnControlLoop(() -> node.promiseVersion(promise.version()));
    } else if (request instanceof AdminRequest.GetStatus) {
      StatusCollector.collectStatus(node, this::send);
    } else if (request instanceof AdminRequest.Recover recover) {
      recovery = recovery != null ? recovery : new RecoverySession(node);
      recovery.handleRequest(recover.step(), this::send);
    } else if (cluster == null) {
      sendOutcome(node.describeMissingCluster());
    } else if (request instanceof AdminRequest.UpdateNode update) {
      changeDescriptor(cluster, descriptor -> descriptor.merge(List.of(update.node())));
    } else if (request instanceof AdminRequest.RaiseVersion raise) {
      changeDescriptor(cluster, descriptor -> descriptor.raiseVersion(raise.version()));
    } else if (request instanceof AdminRequest.GetCounters) {
      ActivityCollector.collectCounters(node, cluster, this::send);
    } else if (request instanceof AdminRequest.GetRankings rankings) {
      ActivityCollector.collectRankings(node, cluster, Math.max(0, rankings.limit()), this::send);
    } else if (request instanceof AdminRequest.Inspect inspect) {
      cluster
          .getShards()
          .executeOnHost(inspect.shard(), host -> inspectShard(host, inspect.query()));
    } else if (request instanceof AdminRequest.TransferLeadership transfer) {
      cluster
          .getShards()
          .executeOnHost(
              transfer.shard(), host -> transferLeadership(host, transfer.targetNodeId()));
    } else if (request instanceof AdminRequest.ChangePolicy change) {
      cluster
          .getShards()
          .executeOnHost(AccessPolicy.PRIMARY_SHARD, host -> changePolicy(host, change.changed()));
    } else if (request instanceof AdminRequest.MoveKey move) {
      cluster.getShards().executeOnHost(move.shard(), host -> moveKey(host, move));
    } else if (request instanceof AdminRequest.DropSegment drop) {
      LostRange range = LostRange.ofSegment(drop.segmentId());
      cluster
          .getShards()
          .executeOnHost(drop.shard(), host -> dropBlocks(host, range, drop.isDryRun()));
    } else if (request instanceof AdminRequest.DropBlocks drop) {
      cluster
          .getShards()
          .executeOnHost(
              drop.shard(), host -> dropBlocks(host, drop.range(), /* isDryRun= */ false));
    }
  }

  private void moveKey(ShardHost host, AdminRequest.MoveKey move) {
    Leadership leadership = host.getLeadership();
    if (leadership != null) {
      leadership.requestMove(move.key(), move.destination());
    }
    sendOutcome(leadership == null ? describeFollower(host) : null);
  }

  private void dropBlocks(ShardHost host, LostRange range, boolean isDryRun) {
    Leadership leadership = host.getLeadership();
    if (leadership == null) {
      sendOutcome(describeFollower(host));
      return;
    }
    leadership.dropBlocks(
        range,
        isDryRun,
        drop ->
            send(
                drop == null
                    ? new AdminReply.Done()
                    : new AdminReply.DroppedValues(
                        drop.describePartition(), drop.endOffset() - drop.startOffset())));
  }

  private void changePolicy(ShardHost host, AccessPolicy changed) {
    Leadership leadership = host.getLeadership();
    if (leadership != null) {
      leadership.changePolicy(changed);
    }
    sendOutcome(leadership == null ? describeFollower(host) : null);
  }

  private void changeDescriptor(ClusterNode cluster, UnaryOperator<ClusterDescriptor> change) {
    executeOnControlLoop(
        () -> node.joinCluster(change.apply(cluster.getServices().directory().getDescriptor())));
  }

  /** Answers with the refusal that {@code task} returns, if any. */
  private void executeOnControlLoop(Supplier<@Nullable String> task) {
    node.getEnvironment().controlLoop().execute(() -> sendOutcome(task.get()));
  }

  private void transferLeadership(ShardHost host, int targetNodeId) {
    if (!host.stepLeader(
        leader -> sendOutcome(leader.getMaintenance().preferLeader(targetNodeId)))) {
      sendOutcome(describeFollower(host));
    }
  }

  private String describeFollower(ShardHost host) {
    return "node " + node.getOptions().nodeId() + " does not lead shard " + host.getShard();
  }

  @Override
  public void handleClose() {
    if (recovery != null) {
      recovery.handleClose();
    }
  }

  private void inspectShard(ShardHost host, ShardQuery query) {
    AdminReply refusal = new AdminReply.Refused(describeFollower(host) + "; try again");
    Leadership leadership = host.getLeadership();
    if (leadership == null) {
      send(refusal);
    } else {
      leadership.inspect(
          query, report -> send(report == null ? refusal : new AdminReply.Inspected(report)));
    }
  }

  private void sendOutcome(@Nullable String refusal) {
    send(refusal == null ? new AdminReply.Done() : new AdminReply.Refused(refusal));
  }

  private void send(AdminReply reply) {
    byte[] frame = REPLY_CODEC.encode(reply);
    connection.send(frame, frame.length);
  }
}
