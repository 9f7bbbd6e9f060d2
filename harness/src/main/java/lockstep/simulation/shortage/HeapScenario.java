package lockstep.simulation.shortage;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.checker.ViolationException;
import lockstep.client.session.WindowLimits;
import lockstep.environment.ResourceLimits;
import lockstep.memory.MemoryBudget;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.Envelope;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.shard.ShardStatistics;
import lockstep.simulation.cluster.ReachedLimit;
import lockstep.simulation.cluster.ScaledLimits;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.cluster.StatusRound;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.SimulationFailure;
import lockstep.simulation.eviction.TopicClient;
import lockstep.wire.FormatVersion;

/**
 * Offers servers with small heaps more than they can hold: subscriptions start on a backlog, and a
 * channel is filled until puts are refused. Meanwhile one server restarts. No state may pass its
 * bound, and the consumers alone must end the shortage.
 */
public final class HeapScenario {
  private static final int LIMIT_DIVISOR = 256;

  /** With the divisor, those of a server with a heap of 1 GiB. */
  private static final long HEAP_BYTES = (1L << 30) / LIMIT_DIVISOR;

  private static final long MAX_STATE_BYTES =
      ResourceLimits.createDefaults(1L << 30).maxStateBytes() / LIMIT_DIVISOR;

  private static final long CEILING_BYTES =
      new MemoryBudget(HEAP_BYTES, MAX_STATE_BYTES).getStateCeilingBytes();

  private static final int BACKLOG_COUNT = 8;
  private static final long SAMPLE_INTERVAL = 100 * MILLISECOND;

  /** Time is not scaled, so the puts equal 200 MiB per second with the product's sizes. */
  private static final long PUT_INTERVAL = 20 * MILLISECOND;

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final TopicClient client;
  private final int valueBytes;
  private final List<CountingConsumer> consumers = new ArrayList<>();
  private final ObjectName channel = ObjectName.of("tasks");

  private HeapScenario(
      Scheduler scheduler, SimulatedNetwork network, SimulatedCluster cluster, int valueBytes) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.valueBytes = valueBytes;
    client = new TopicClient(scheduler, network, cluster);
  }

  /** Runs on {@code cluster}, whose servers have not started. */
  public static void runScenario(
      Scheduler scheduler, SimulatedNetwork network, SimulatedCluster cluster) {
    ScaledLimits limits = ScaledLimits.drawLimits(scheduler, LIMIT_DIVISOR, WindowLimits.DEFAULTS);
    cluster.scaleLimits(limits);
    for (SimulatedServer server : cluster.getServers()) {
      server.setHeapBytes(HEAP_BYTES, MAX_STATE_BYTES);
    }
    if (scheduler.drawBoolean(0.5)) {
      cluster.installRelease(FormatVersion.SUPPORTED.newest());
    }
    cluster.createCluster();
    new HeapScenario(scheduler, network, cluster, limits.maxValueBytes()).runSteps();
  }

  private void runSteps() {
    sampleStates();
    createBacklog();
    client.runUntilAccepted(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1 << 20)));
    boolean fillsFirst = scheduler.drawBoolean(0.5);
    int putCount = fillsFirst ? fillChannel() : 0;
    consumers.forEach(CountingConsumer::startTake);
    scheduler.runFor(scheduler.drawLogUniform(10 * MILLISECOND, SECOND));
    putCount = fillsFirst ? putCount : fillChannel();

    SimulatedServer server = scheduler.drawElement(cluster.getServers());
    scheduler.trace("fault: outage of", server, "in the heap scenario");
    server.startOutage(/* isPowerLoss= */ scheduler.drawBoolean(0.5));
    scheduler.runFor(scheduler.drawLogUniform(10 * MILLISECOND, 2 * SECOND));
    server.endOutage();

    CountingConsumer drainer = new CountingConsumer(scheduler, client.getCore(), channel, putCount);
    consumers.add(drainer);
    for (int count = 0; count < 16; count++) {
      drainer.startTake();
    }
    waitUntilDrained();
    cluster.waitForStatus(
        "all replicas are loaded, and hold no value",
        status ->
            status.isHealthy()
                && status.sumStatistic(
                        counts -> counts.bufferedValueCount() + counts.heldDeliveryCount())
                    == 0);
    client.runUntilAccepted(new Operation.Put(channel, createValue(0)));
  }

  private void sampleStates() {
    for (SimulatedServer server : cluster.getServers()) {
      // This sample includes log entries. Above the ceiling, the server unloads a replica.
      checkSize(server, "a state and a log", server.getStateHeapBytes(), CEILING_BYTES);
      if (server.getStateHeapBytes() > MAX_STATE_BYTES) {
        cluster.getReachedLimits().add(ReachedLimit.HEAP);
      }
    }
    cluster.requestStatus(status -> status.nodes().forEach(this::checkState));
    scheduler.schedule(cluster.getProfile().scaleDuration(SAMPLE_INTERVAL), this::sampleStates);
  }

  private void checkState(NodeStatus node) {
    long stateBytes =
        new StatusRound(cluster.getProfile(), 1, List.of(node))
            .sumStatistic(ShardStatistics::estimateHeapBytes);
    checkSize(cluster.getServer(node.nodeId()), "a state", stateBytes, MAX_STATE_BYTES * 5 / 4);
  }

  private static void checkSize(SimulatedServer server, String subject, long bytes, long maxBytes) {
    if (bytes > maxBytes) {
      throw new ViolationException(
          "limits", "%s has %s of %d bytes, above %d".formatted(server, subject, bytes, maxBytes));
    }
  }

  private void createBacklog() {
    TopicName topic = TopicName.ofTopic("events", scheduler.getRandom().nextInt(1, 5));
    client.runUntilAccepted(
        new Operation.UseTopic(
            topic.toObjectName(),
            new TopicRequest.Open(
                topic.partitionCount(),
                TopicSettings.DEFAULT_RETENTION_MILLIS,
                TopicSettings.UNLIMITED_BYTES)));
    for (int index = 0; index < BACKLOG_COUNT; index++) {
      long keyHash = scheduler.getRandom().nextLong();
      client.runUntilAccepted(
          new Operation.Put(
              TopicName.createKeyName(topic.toObjectName(), keyHash), createValue(index)));
    }
    for (long count = scheduler.drawLogUniform(16, 64); count > 0; count--) {
      ObjectName name = topic.toSubscription("reader" + count).toObjectName();
      client.runUntilAccepted(
          new Operation.UseTopic(name, new TopicRequest.Subscribe(TopicRequest.EARLIEST)));
      consumers.add(new CountingConsumer(scheduler, client.getCore(), name, BACKLOG_COUNT));
    }
  }

  private byte[] createValue(int index) {
    return CountingConsumer.createValue(index, valueBytes - 64);
  }

  /** Puts until the first refusal, and returns the count of accepted values. */
  @SuppressWarnings("NullAway") // It misses @Nullable on the array parameters of other modules.
  private int fillChannel() {
    boolean isDelayed = scheduler.drawBoolean(0.5);
    for (int index = 0; ; index++) {
      byte[] value = createValue(index);
      if (isDelayed) {
        byte[] key = CountingConsumer.createValue(index, 16);
        value = new Envelope(scheduler.getRandom().nextInt(1, 3000), key, null).wrapValue(value);
      }
      if (!(client.runOperation(new Operation.Put(channel, value)) instanceof Result.Done)) {
        return index;
      }
      scheduler.runFor(PUT_INTERVAL);
    }
  }

  /** Fails if no consumer receives a new value within the timeout for progress. */
  private void waitUntilDrained() {
    for (int count = countMissingValues(); count > 0; count = countMissingValues()) {
      int previousCount = count;
      if (!scheduler.runUntil(
          () -> countMissingValues() < previousCount, cluster.getProgressTimeout())) {
        throw new SimulationFailure("progress: the consumers lack " + count + " values");
      }
    }
  }

  private int countMissingValues() {
    int count = 0;
    for (CountingConsumer consumer : consumers) {
      count += consumer.countMissingValues();
    }
    return count;
  }
}
