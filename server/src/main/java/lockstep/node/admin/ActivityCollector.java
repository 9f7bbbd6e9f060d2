package lockstep.node.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import lockstep.admin.AdminReply;
import lockstep.metrics.ActivityCounters;
import lockstep.node.core.ClusterNode;
import lockstep.node.core.NodeCore;
import lockstep.replica.ShardHost;
import lockstep.replica.ShardLoop;
import lockstep.replica.leader.Leadership;
import lockstep.shard.inspection.ShardQuery;
import lockstep.shard.inspection.ShardReport;

/** Gathers the activity of a node's leaders. Replies on any thread, unless the node stops first. */
final class ActivityCollector {
  private ActivityCollector() {}

  static void collectCounters(NodeCore node, ClusterNode cluster, Consumer<AdminReply> onReply) {
    readAllLoops(
        cluster,
        loop -> loop.getActivity().getTotals(),
        node.getEnvironment().controlLoop(),
        totals ->
            onReply.accept(
                new AdminReply.Counters(
                    node.getOptions().nodeId(),
                    node.getStorage().getBootId(),
                    node.getEnvironment().controlLoop().nanoTime(),
                    totals.stream()
                        .reduce(ActivityCounters.Totals.ZERO, ActivityCounters.Totals::add))));
  }

  static void collectRankings(
      NodeCore node, ClusterNode cluster, int limit, Consumer<AdminReply> onReply) {
    readAllLoops(
        cluster,
        loop -> captureReports(loop, new ShardQuery.Rank(limit)),
        node.getEnvironment().backgroundExecutor(),
        captures -> {
          Map<Integer, ShardReport> reports = new TreeMap<>();
          captures.forEach(
              capture -> capture.forEach((shard, report) -> reports.put(shard, report.get())));
          onReply.accept(
              new AdminReply.Ranked(
                  List.copyOf(reports.keySet()),
                  ShardReport.Rankings.merge(List.copyOf(reports.values()), limit)));
        });
  }

  private static Map<Integer, Supplier<ShardReport>> captureReports(
      ShardLoop loop, ShardQuery query) {
    Map<Integer, Supplier<ShardReport>> reports = new TreeMap<>();
    for (ShardHost host : loop.getHosts()) {
      Leadership leadership = host.getLeadership();
      if (leadership != null) {
        reports.put(host.getShard(), leadership.captureReport(query));
      }
    }
    return reports;
  }

  /** Runs {@code reader} on every shard loop, then {@code onResults} on {@code executor}. */
  private static <T> void readAllLoops(
      ClusterNode cluster,
      Function<ShardLoop, T> reader,
      Executor executor,
      Consumer<List<T>> onResults) {
    List<T> results = new ArrayList<>();
    cluster
        .getShards()
        .executeOnAll(
            loop -> {
              T result = reader.apply(loop);
              synchronized (results) {
                results.add(result);
                if (results.size() == cluster.getShards().getLoops().size()) {
                  executor.execute(() -> onResults.accept(results));
                }
              }
            });
  }
}
