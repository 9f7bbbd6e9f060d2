package lockstep.monitoring;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.admin.AdminReply.ReplicaStatus;
import lockstep.admin.NodeHealth;
import lockstep.admin.NodeRelease;
import lockstep.admin.TopicHealth;
import lockstep.memory.ResourcePressure;
import lockstep.metrics.ActivityCounters;
import lockstep.metrics.LatencyHistogram;
import lockstep.shard.ShardStatistics;
import lockstep.shard.inspection.MonitoredChannel;
import lockstep.shard.inspection.QuotaUsage;
import lockstep.shard.inspection.TopicSummary;
import org.jspecify.annotations.Nullable;

/**
 * One scrape of a node. Labels name no object but topics, their subscriptions, monitored channels
 * and the prefixes of quotas.
 */
final class PrometheusMetrics {
  static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private static final String PREFIX = "lockstep_";
  private static final PrometheusRegistry JVM_REGISTRY = createJvmRegistry();

  private final List<MetricSnapshot> metrics = new ArrayList<>();

  private PrometheusMetrics() {}

  private static PrometheusRegistry createJvmRegistry() {
    PrometheusRegistry registry = new PrometheusRegistry();
    JvmMemoryMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    ProcessMetrics.builder().register(registry);
    return registry;
  }

  /**
   * {@code view} is null until the node belongs to a cluster, and {@code certificateExpiry} without
   * TLS.
   */
  static byte[] formatMetrics(@Nullable NodeView view, @Nullable Instant certificateExpiry) {
    PrometheusMetrics scrape = new PrometheusMetrics();
    JVM_REGISTRY.scrape().forEach(scrape.metrics::add);
    scrape.addGauge(
        "ready",
        "1 if /readyz succeeds.",
        view != null && view.findReadinessProblem() == null ? 1 : 0);
    if (certificateExpiry != null) {
      scrape.addGauge(
          "certificate_expiry_timestamp_seconds",
          "When this server's certificate expires.",
          certificateExpiry.getEpochSecond());
    }
    if (view != null) {
      scrape.addVersions(view);
      scrape.addReplication(view);
      scrape.addState(view);
      scrape.addResources(view);
      scrape.addTopics(view.health().topics());
      scrape.addMonitoredChannels(view.health().monitoredChannels());
      scrape.addQuotas(view.health().quotas());
      scrape.addActivity(view);
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(output, new MetricSnapshots(scrape.metrics));
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return output.toByteArray();
  }

  private void addVersions(NodeView view) {
    NodeRelease release = view.status().release();
    addGauge(
        "cluster_version",
        "The version that the cluster speaks and writes.",
        view.descriptor().version());
    metrics.add(
        createGaugeBuilder(
                "server_version", "The newest version that this server's release supports.")
            .dataPoint(createPoint("release", release.name(), release.versions().newest()))
            .build());
    GaugeSnapshot.Builder clients =
        createGaugeBuilder(
            "client_connections_by_version",
            "Client connections, by the newest version that the client supports.");
    release
        .clientCounts()
        .forEach(
            count ->
                clients.dataPoint(
                    createPoint(
                        "version", Integer.toString(count.version()), count.connectionCount())));
    metrics.add(clients.build());
  }

  private static GaugeSnapshot.Builder createGaugeBuilder(String name, String help) {
    return GaugeSnapshot.builder().name(PREFIX + name).help(help);
  }

  private static GaugeDataPointSnapshot createPoint(String label, String labelValue, long value) {
    return createPoint(Labels.of(label, labelValue), (double) value);
  }

  private static GaugeDataPointSnapshot createPoint(Labels labels, double value) {
    return GaugeDataPointSnapshot.builder().labels(labels).value(value).build();
  }

  private void addReplication(NodeView view) {
    List<ReplicaStatus> replicas = view.status().replicas();
    addGauge(
        "peers_down",
        "Other nodes that do not answer this one.",
        view.descriptor().getCurrentNodes().stream()
            .filter(node -> !view.health().liveNodeIds().contains(node.nodeId()))
            .count());
    addGauge(
        "shards_without_leader",
        "Shards of the cluster for which this node knows no live leader.",
        view.countShardsWithoutLeader());
    addGauge(
        "shards_under_replicated",
        "Shards led here that have too few working voters.",
        view.countUnderReplicatedShards());
    addGauge(
        "shards_stalled",
        "Shards led here that have no majority without the nodes that are stopping, stalled on their disk, or behind and short of disk.",
        view.countStalledShards());
    addGauges(
        "replicas",
        "Replicas on this node.",
        "role",
        ReplicaRole.values(),
        role -> replicas.stream().filter(replica -> replica.role() == role).count());
    addGauge(
        "uncommitted_entries",
        "Entries of the shards led here that await a majority.",
        view.findLedShards().stream()
            .mapToLong(replica -> replica.lastIndex() - replica.commitIndex())
            .sum());
    addGauge(
        "unapplied_entries",
        "Committed entries that this node's replicas have not applied.",
        replicas.stream()
            .filter(replica -> replica.statistics() != null)
            .mapToLong(replica -> Math.max(0, replica.commitIndex() - replica.appliedIndex()))
            .sum());
  }

  private void addState(NodeView view) {
    addLedGauge(view, "objects", "Atoms and refs", ShardStatistics::objectCount);
    addLedGauge(
        view,
        "channel_backlog_values",
        "Values that wait for a taker",
        ShardStatistics::bufferedValueCount);
    addLedGauge(
        view,
        "unacknowledged_deliveries",
        "Values that takers hold",
        ShardStatistics::heldDeliveryCount);
    addLedGauge(
        view,
        "adopted_keys",
        "Keys that have moved to the pools",
        ShardStatistics::adoptedKeyCount);
    addLedGauge(
        view,
        "snapshot_parts",
        "Parts of open snapshots, one per shard",
        ShardStatistics::cutCount);
    addLedGauge(view, "sessions", "Client sessions", ShardStatistics::sessionCount);
    addLedGauge(
        view,
        "retained_results",
        "Results kept for deduplication",
        ShardStatistics::retainedResultCount);
    addLedGauge(
        view,
        "pending_transactions",
        "Transactions in progress",
        ShardStatistics::pendingTransactionCount);
    addGauge(
        "stuck_keys",
        "Keys of the shards led here that wait for an unreachable shard.",
        view.health().stuckKeys().size());
  }

  private void addTopics(TopicHealth topics) {
    addGauge(
        "topic_bytes", "Disk space of the topics of this node's replicas.", topics.retainedBytes());
    addGauge(
        "topic_unacknowledged_bytes",
        "The part of it that subscriptions still need.",
        topics.unacknowledgedBytes());
    addGauge(
        "topic_budget_bytes",
        "The space at which puts on topics are refused.",
        topics.budgetBytes());
    addGauge(
        "topic_damaged_blocks",
        "Blocks that this node is fetching again.",
        topics.damagedBlocks().size());
    addSubscriptionGauge(
        topics, "lag_values", "Unacknowledged values", TopicSummary.Subscription::lagCount);
    addSubscriptionGauge(
        topics,
        "lag_seconds",
        "Age of the oldest waiting value",
        subscription -> subscription.oldestAgeMs() / 1000.0);
    addSubscriptionGauge(
        topics,
        "missed_values",
        "Values lost to :max-bytes",
        TopicSummary.Subscription::missedCount);
  }

  private void addSubscriptionGauge(
      TopicHealth topics,
      String name,
      String subject,
      ToDoubleFunction<TopicSummary.Subscription> value) {
    GaugeSnapshot.Builder gauge =
        createGaugeBuilder("subscription_" + name, subject + " on the partitions led here.");
    for (TopicSummary topic : topics.ledTopics()) {
      for (TopicSummary.Subscription subscription : topic.subscriptions()) {
        gauge.dataPoint(
            createPoint(
                Labels.of("topic", topic.name(), "subscription", subscription.name()),
                value.applyAsDouble(subscription)));
      }
    }
    metrics.add(gauge.build());
  }

  private void addMonitoredChannels(List<MonitoredChannel> channels) {
    String prefix = "monitored_channel_";
    GaugeSnapshot.Builder values =
        createGaugeBuilder(prefix + "values", "Unacknowledged values on the shards led here.");
    GaugeSnapshot.Builder ages =
        createGaugeBuilder(
            prefix + "oldest_age_seconds",
            "Time since the oldest such value on the shards led here joined its queue.");
    GaugeSnapshot.Builder takers =
        createGaugeBuilder(prefix + "takers", "Clients that wait on a take or hold a value.");
    for (MonitoredChannel channel : channels) {
      Labels labels = Labels.of("channel", channel.name(), "kind", channel.kind());
      values.dataPoint(
          createPoint(labels.add("state", "buffered"), (double) channel.bufferedCount()));
      values.dataPoint(
          createPoint(labels.add("state", "delayed"), (double) channel.delayedCount()));
      values.dataPoint(createPoint(labels.add("state", "held"), (double) channel.heldCount()));
      ages.dataPoint(
          createPoint(labels.add("state", "buffered"), channel.oldestBufferedAgeMs() / 1000.0));
      ages.dataPoint(createPoint(labels.add("state", "held"), channel.oldestHeldAgeMs() / 1000.0));
      takers.dataPoint(createPoint(labels, channel.takerCount()));
    }
    metrics.addAll(List.of(values.build(), ages.build(), takers.build()));
  }

  private void addQuotas(List<QuotaUsage> quotas) {
    GaugeSnapshot.Builder usages =
        createGaugeBuilder(
            "quota_used_bytes", "What the shards led here store under the prefix of a quota.");
    GaugeSnapshot.Builder limits =
        createGaugeBuilder("quota_limit_bytes", "The quota of a prefix, for the whole cluster.");
    for (QuotaUsage quota : quotas) {
      usages.dataPoint(createPoint("prefix", quota.prefix(), quota.usedBytes()));
      limits.dataPoint(createPoint("prefix", quota.prefix(), quota.maxBytes()));
    }
    metrics.addAll(List.of(usages.build(), limits.build()));
  }

  private void addResources(NodeView view) {
    NodeHealth health = view.health();
    ResourcePressure pressure = health.findResourcePressure(view.status().nodeId());
    addGauges(
        "shortage",
        "1 while this node refuses writes that add data.",
        "resource",
        ResourcePressure.Resource.values(),
        resource -> pressure != null && pressure.resource() == resource ? 1 : 0);
    addGauge("disk_spare_bytes", "Disk space that data may still use.", health.spareDiskBytes());
    addGauge("wal_bytes", "Size of the retained write-ahead log.", view.status().walBytes());
    addGauge(
        "state_heap_bytes", "Estimated heap of this node's replicas.", health.stateHeapBytes());
    addGauge("state_heap_limit_bytes", "The setting max-state-size.", health.maxStateBytes());
    addGauge("client_connections", "Open client connections.", health.clientCount());
  }

  private void addActivity(NodeView view) {
    ActivityCounters.Totals totals = view.health().activity();
    addCounter(
        "requests", "Answered writes, transactions and channel operations.", totals.requestCount());
    addCounter("reads", "Answered reads.", totals.readCount());
    addCounter("deliveries", "Channel values sent to takers.", totals.deliveryCount());
    addCounter(
        "redeliveries",
        "Deliveries of a value whose earlier delivery failed.",
        totals.redeliveryCount());
    addCounter(
        "refusals",
        "Requests, reads and sessions refused because of a limit.",
        totals.refusalCount());
    addCounter(
        "denials",
        "Requests, reads and watches denied for lack of a permission.",
        totals.denialCount());
    addCounter("leader_terms", "Times that this node became a shard's leader.", totals.termCount());
    addHistogram(
        "commit_duration_seconds",
        "Time for which a batch of replies waits for a majority.",
        totals.commitLatencies());
    addHistogram(
        "wal_sync_duration_seconds",
        "Time to write and sync a batch of the log.",
        view.walLatencies());
  }

  private void addLedGauge(
      NodeView view, String name, String subject, ToLongFunction<ShardStatistics> count) {
    addGauge(name, subject + " on the shards led here.", view.sumOverLedShards(count));
  }

  private void addGauge(String name, String help, long value) {
    metrics.add(
        createGaugeBuilder(name, help)
            .dataPoint(GaugeDataPointSnapshot.builder().value((double) value).build())
            .build());
  }

  private <E extends Enum<E>> void addGauges(
      String name, String help, String label, E[] constants, ToLongFunction<E> value) {
    GaugeSnapshot.Builder gauge = createGaugeBuilder(name, help);
    for (E constant : constants) {
      gauge.dataPoint(
          createPoint(
              label, constant.name().toLowerCase(Locale.ROOT), value.applyAsLong(constant)));
    }
    metrics.add(gauge.build());
  }

  private void addCounter(String name, String help, long value) {
    metrics.add(
        CounterSnapshot.builder()
            .name(PREFIX + name)
            .help(help)
            .dataPoint(CounterDataPointSnapshot.builder().value((double) value).build())
            .build());
  }

  private void addHistogram(String name, String help, LatencyHistogram.Counts counts) {
    List<Double> bounds =
        IntStream.range(0, LatencyHistogram.BUCKET_COUNT)
            .mapToObj(LatencyHistogram::getUpperBoundSeconds)
            .toList();
    metrics.add(
        HistogramSnapshot.builder()
            .name(PREFIX + name)
            .help(help)
            .dataPoint(
                HistogramDataPointSnapshot.builder()
                    .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, counts.buckets()))
                    .sum(counts.sumNanos() / 1e9)
                    .build())
            .build());
  }
}
