package lockstep.monitoring;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.metrics.LatencyHistogram;

/** What the HTTP port reports on. Thread-safe. */
public interface MonitoredNode {
  /** Completes once every event loop has answered, or with nothing while the node is starting. */
  CompletableFuture<Optional<NodeStatus>> collectStatus();

  /** Returns how long the disk has completed no sync although one is due. */
  Duration getSyncStall();

  /** Returns the durations of the WAL's writes, each with its sync. */
  LatencyHistogram.Counts getWalLatencies();
}
