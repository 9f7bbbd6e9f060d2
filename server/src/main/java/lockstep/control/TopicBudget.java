package lockstep.control;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.cluster.Route;
import lockstep.cluster.TopicSpace;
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
 * Computes the disk budget of a node's topics, which ends before a shortage: it is four fifths of
 * the space that they could take until then, and at most {@code max-topic-size}. Runs on the
 * control loop.
 *
 * <p>Puts are refused by the space that topics have now. Values are evicted only by a {@link
 * DiskSurvey}, which also counts the space of a quarantine and of unchosen files.
 */
public final class TopicBudget {
  /** Refused puts resume below this share. */
  private static final int RESUME_PERCENT = 95;

  private static final Logger LOGGER = LoggerFactory.getLogger(TopicBudget.class);

  /**
   * One sample of the node's topics.
   *
   * @param retainedBytes the size of the segments that its replicas refer to
   * @param evictionBytes the size above which values must go, or {@link Long#MAX_VALUE} unless the
   *     node is near that size and has confirmed it
   * @param needsSpace whether topics would be above that size without the space of inactive files
   */
  public record Reading(
      long retainedBytes,
      long unacknowledgedBytes,
      long budgetBytes,
      long evictionBytes,
      boolean needsSpace,
      List<DamagedBlock> damagedBlocks) {}

  private final ShardLoops loops;
  private final NodeServices services;
  private final DiskSurvey survey;
  private volatile Reading reading = new Reading(0, 0, 0, Long.MAX_VALUE, false, List.of());

  TopicBudget(ShardLoops loops, NodeServices services) {
    this.loops = loops;
    this.services = services;
    survey = new DiskSurvey(services);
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
    long walBytes = services.wal().getEndPosition() - services.wal().getStartPosition();
    // This is too low while a replica has not read its manifest, or has forgotten deleted files.
    long estimatedBytes = computeDiskBudget(storedBytes + walBytes + spareDiskBytes);
    survey.handleTick(/* isNeeded= */ retainedBytes > estimatedBytes / 2);
    long maxBytes = services.options().limits().maxTopicBytes();
    long usableBudget = computeDiskBudget(survey.findUsableBytes().orElse(Long.MAX_VALUE));
    long totalBudget = computeDiskBudget(survey.findTotalBytes().orElse(Long.MAX_VALUE));
    long evictionBytes = TopicSpace.computeEvictionBytes(Math.min(maxBytes, totalBudget));
    long diskBudget = survey.findUsableBytes().isPresent() ? usableBudget : estimatedBytes;
    reading =
        new Reading(
            retainedBytes,
            unacknowledgedBytes,
            Math.min(maxBytes, diskBudget),
            retainedBytes > evictionBytes / 4 * 3 ? evictionBytes : Long.MAX_VALUE,
            retainedBytes > TopicSpace.computeEvictionBytes(usableBudget),
            damagedBlocks);
    publishPressure(Math.min(maxBytes, usableBudget), lagging.laggingFeed());
    services.admission().setTopicPressures(findPressuresByShard());
  }

  private long computeDiskBudget(long usableBytes) {
    return TopicSpace.computeBudgetBytes(usableBytes, services.options().minWalBytes());
  }

  private void publishPressure(long budgetBytes, @Nullable ObjectName laggingFeed) {
    TopicPressure previous = services.directory().getTopicPressure();
    boolean wasFull = previous != null && previous.isFull();
    double percent = 100.0 * reading.retainedBytes() / Math.max(1, budgetBytes);
    boolean isFull = percent >= (wasFull ? RESUME_PERCENT : 100);
    int nodeId = services.directory().getOwnNodeId();
    TopicPressure pressure =
        !isFull && reading.retainedBytes() <= reading.evictionBytes()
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
