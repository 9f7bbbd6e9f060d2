package lockstep.control;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.cluster.Route;
import lockstep.memory.TopicPressure;
import lockstep.protocol.ObjectName;
import lockstep.protocol.TopicName;
import lockstep.replica.ShardHost;
import lockstep.replica.ShardLoops;
import lockstep.replica.context.NodeServices;
import lockstep.replica.topic.SegmentUsage;
import lockstep.shard.topic.DamagedBlock;
import lockstep.shard.topic.TopicUsage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the topics of a node within their disk budget, which ends before a shortage: it is four
 * fifths of the space that they could take until then, and at most {@code max-topic-size}. Runs on
 * the control loop.
 */
public final class TopicBudget {
  private static final int BUDGET_PERCENT = 80;

  /** From this share of the budget on, the values that all subscriptions have acknowledged go. */
  private static final int EVICTION_PERCENT = 85;

  /** Refused puts resume below this share. */
  private static final int RESUME_PERCENT = 95;

  private static final Logger LOGGER = LoggerFactory.getLogger(TopicBudget.class);

  /**
   * One sample of the node's topics.
   *
   * @param retainedBytes the size of the segments that its replicas refer to
   */
  public record Reading(
      long retainedBytes,
      long unacknowledgedBytes,
      long budgetBytes,
      List<DamagedBlock> damagedBlocks) {}

  private final ShardLoops loops;
  private final NodeServices services;
  private volatile Reading reading = new Reading(0, 0, 0, List.of());

  TopicBudget(ShardLoops loops, NodeServices services) {
    this.loops = loops;
    this.services = services;
  }

  /** Thread-safe. */
  public Reading getReading() {
    return reading;
  }

  /** {@code spareDiskBytes} is the free space that the node can use without a shortage. */
  void handleSample(long spareDiskBytes) {
    long retainedBytes = 0;
    long unacknowledgedBytes = 0;
    long storedBytes = 0;
    List<DamagedBlock> damagedBlocks = new ArrayList<>();
    TopicUsage lagging = TopicUsage.NONE;
    for (ShardHost host : loops.getHosts()) {
      SegmentUsage usage = host.getUsage().segments();
      retainedBytes += usage.retained().fileBytes();
      unacknowledgedBytes += usage.retained().unacknowledgedBytes();
      storedBytes += usage.storedBytes();
      damagedBlocks.addAll(usage.damagedBlocks());
      lagging = usage.retained().lagBytes() > lagging.lagBytes() ? usage.retained() : lagging;
    }
    // The WAL may have to grow to its least budget, which it does without asking.
    long walBytes = services.wal().getEndPosition() - services.wal().getStartPosition();
    long availableBytes = Math.max(0, storedBytes + spareDiskBytes);
    availableBytes -=
        Math.min(availableBytes / 2, Math.max(0, services.options().minWalBytes() - walBytes));
    long budgetBytes =
        Math.min(
            services.options().limits().maxTopicBytes(), availableBytes / 100 * BUDGET_PERCENT);
    reading = new Reading(retainedBytes, unacknowledgedBytes, budgetBytes, damagedBlocks);
    publishPressure(lagging.laggingFeed());
    services.admission().setTopicPressures(findPressuresByShard());
  }

  private void publishPressure(@Nullable ObjectName laggingFeed) {
    TopicPressure previous = services.directory().getTopicPressure();
    boolean wasFull = previous != null && previous.isFull();
    double percent = 100.0 * reading.retainedBytes() / Math.max(1, reading.budgetBytes());
    boolean isFull = percent >= (wasFull ? RESUME_PERCENT : 100);
    int nodeId = services.directory().getOwnNodeId();
    TopicPressure pressure =
        percent < EVICTION_PERCENT
            ? null
            : new TopicPressure(
                nodeId,
                isFull,
                isFull && laggingFeed != null ? TopicName.describe(laggingFeed) : null);
    services.directory().setTopicPressure(pressure);
    if (pressure != null && isFull && !wasFull) {
      LOGGER.warn("{} ({} MiB)", pressure.describeRefusal("topics"), reading.budgetBytes() >> 20);
    } else if (wasFull && !isFull) {
      LOGGER.info("node {} accepts puts on topics again", nodeId);
    }
  }

  private Map<Integer, TopicPressure> findPressuresByShard() {
    Map<Integer, TopicPressure> pressures = new HashMap<>();
    for (TopicPressure pressure : services.directory().findTopicPressures()) {
      for (Route route : services.routes().getRoutes()) {
        if (route.membership().findMemberOnNode(pressure.nodeId()) != null) {
          pressures.merge(route.shard(), pressure, TopicPressure::combineWith);
        }
      }
    }
    return pressures;
  }
}
