package lockstep.monitoring;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.GsonBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lockstep.admin.AdminReply;
import lockstep.admin.NodeHealth;
import lockstep.admin.client.ClusterStatus;
import lockstep.admin.client.RankingReport;
import lockstep.admin.client.StatusReport;
import lockstep.cluster.ClusterDescriptor;
import lockstep.shard.inspection.MonitoredChannel;
import lockstep.shard.inspection.TopicSummary;
import org.jspecify.annotations.Nullable;

/**
 * What the status page shows. Component names, in snake case, are the keys of {@code /status.json}.
 *
 * @param nodeId the server that answers, whose clock gives {@code epochMillis}
 * @param readinessProblem why that server is not ready, or null
 * @param resources by node id, for the nodes that answered
 * @param rankedShardCount the shards that {@code rankings} covers
 */
record PageData(
    int nodeId,
    long epochMillis,
    @Nullable String readinessProblem,
    String summary,
    StatusReport status,
    Map<Integer, Resources> resources,
    RankingReport rankings,
    long rankedShardCount,
    List<TopicSummary> topics,
    List<MonitoredChannel> monitoredChannels,
    List<RateHistory.Sample> history) {
  private static final int RANKING_LENGTH = 10;

  record Resources(int clientCount, long stateHeapBytes, long maxStateBytes, long spareDiskBytes) {}

  static PageData create(
      NodeView view,
      boolean usesTls,
      ClusterStatus status,
      List<AdminReply.Ranked> rankings,
      List<RateHistory.Sample> history) {
    Map<Integer, Resources> resources = new TreeMap<>();
    List<MonitoredChannel> monitoredChannels = new ArrayList<>();
    for (AdminReply.NodeStatus answer : status.nodeStatuses().values()) {
      NodeHealth health = answer.health();
      if (health != null) {
        monitoredChannels.addAll(health.monitoredChannels());
        resources.put(
            answer.nodeId(),
            new Resources(
                health.clientCount(),
                health.stateHeapBytes(),
                health.maxStateBytes(),
                health.spareDiskBytes()));
      }
    }
    int nodeId = view.status().nodeId();
    ClusterDescriptor.NodeDescriptor node = view.descriptor().findNode(nodeId);
    String connectionOptions =
        "--servers "
            + (node == null ? "HOST:PORT" : node.address())
            + (usesTls ? " --tls FILE" : "");
    return new PageData(
        nodeId,
        System.currentTimeMillis(),
        view.findReadinessProblem(),
        status.formatSummary(),
        StatusReport.create(status, connectionOptions),
        resources,
        RankingReport.create(
            rankings.stream().map(AdminReply.Ranked::rankings).toList(), RANKING_LENGTH),
        rankings.stream().flatMap(reply -> reply.shards().stream()).distinct().count(),
        status.listTopics(),
        MonitoredChannel.mergeParts(monitoredChannels),
        history);
  }

  String formatJson() {
    return new GsonBuilder()
        .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
        .serializeNulls()
        .create()
        .toJson(this);
  }
}
