package lockstep.recovery;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import lockstep.admin.AdminReply;
import lockstep.admin.RecoveryRequest;
import lockstep.admin.client.AdminConnection;
import lockstep.admin.client.BlockingClock;
import lockstep.admin.client.ClusterStatus;
import lockstep.wire.FormatVersion;

/** Keeps the servers whose shards a backup has yet to copy from discarding their captures. */
final class CaptureKeeper {
  /** The JVM keeps an unused soft reference for only 1 s per free MiB. */
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final BlockingClock clock;
  private final ClusterStatus status;
  private final Map<Integer, AdminConnection> connectionsByNode;
  private long lastSendNanos;

  CaptureKeeper(
      BlockingClock clock, ClusterStatus status, Map<Integer, AdminConnection> connectionsByNode) {
    this.clock = clock;
    this.status = status;
    this.connectionsByNode = connectionsByNode;
    lastSendNanos = clock.nanoTime();
  }

  /** Call it after each chunk of {@code copiedShard}, while no request is unanswered. */
  void keepCapturesAfter(int copiedShard, Duration timeout) throws IOException {
    if (clock.nanoTime() - lastSendNanos < INTERVAL.toNanos()) {
      return;
    }
    List<AdminConnection> connections =
        status.shards().stream()
            .filter(shard -> shard.id() > copiedShard)
            .map(shard -> requireNonNull(shard.leader()))
            .distinct()
            .filter(this::canKeepCaptures)
            .map(nodeId -> requireNonNull(connectionsByNode.get(nodeId)))
            .toList();
    AdminConnection.runStep(connections, connection -> new RecoveryRequest.KeepCaptures(), timeout);
    lastSendNanos = clock.nanoTime();
  }

  private boolean canKeepCaptures(int nodeId) {
    AdminReply.NodeStatus node = status.nodeStatuses().get(nodeId);
    return node != null && node.release().versions().newest() >= FormatVersion.VERSION_5;
  }
}
