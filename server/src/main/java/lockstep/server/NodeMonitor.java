package lockstep.server;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.metrics.LatencyHistogram;
import lockstep.monitoring.MonitoredNode;
import lockstep.node.Node;
import org.jspecify.annotations.Nullable;

/** Gives the HTTP port access to a server's current node, without the server's lock. */
final class NodeMonitor implements MonitoredNode {
  private record Target(Node node, Executor controlLoop) {}

  private final LatencyHistogram walLatencies = new LatencyHistogram();
  private volatile @Nullable Target target;

  void attachNode(Node node, Executor controlLoop) {
    target = new Target(node, controlLoop);
  }

  void detachNode() {
    target = null;
  }

  /** Returns an executor that records how long each task of {@code walExecutor} takes. */
  Executor measureTasks(Executor walExecutor) {
    return task ->
        walExecutor.execute(
            () -> {
              long startNanos = System.nanoTime();
              task.run();
              walLatencies.record(System.nanoTime() - startNanos);
            });
  }

  @Override
  public CompletableFuture<Optional<NodeStatus>> collectStatus() {
    Target current = target;
    CompletableFuture<Optional<NodeStatus>> result = new CompletableFuture<>();
    if (current == null) {
      result.complete(Optional.empty());
    } else {
      current
          .controlLoop()
          .execute(
              () -> current.node().collectStatus(status -> result.complete(Optional.of(status))));
    }
    return result;
  }

  @Override
  public Duration getSyncStall() {
    Target current = target;
    return current == null ? Duration.ZERO : current.node().getSyncStall();
  }

  @Override
  public LatencyHistogram.Counts getWalLatencies() {
    return walLatencies.getCounts();
  }
}
