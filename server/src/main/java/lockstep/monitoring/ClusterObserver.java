package lockstep.monitoring;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import lockstep.admin.AdminReply;
import lockstep.admin.AdminReply.Counters;
import lockstep.admin.AdminRequest;
import lockstep.admin.client.ClusterStatus;
import lockstep.admin.client.MonitorClient;
import org.jspecify.annotations.Nullable;

/**
 * Collects the status page's data from all nodes. Confined to the thread of {@code executor}.
 *
 * <p>It reads the counters of every live node every 2 s, and asks for the rest only while a page is
 * open.
 */
final class ClusterObserver {
  /** More than the page shows, because the rate of one key can be spread over several nodes. */
  private static final int RANKING_LENGTH_PER_NODE = 50;

  private final MonitorClient client;
  private final boolean usesTls;
  private final Executor executor;
  private final RateHistory history = new RateHistory();

  /** Shared by all open pages, so that the nodes get one series of requests at a time. */
  private @Nullable CompletableFuture<PageData> pendingPage;

  ClusterObserver(MonitorClient client, boolean usesTls, Executor executor) {
    this.client = client;
    this.usesTls = usesTls;
    this.executor = executor;
  }

  /** Adds the counters of the nodes that are live in {@code view} to the history. */
  CompletableFuture<Void> sampleRates(NodeView view) {
    List<Integer> liveNodeIds = view.health().liveNodeIds();
    // The nodes that a minority does not reach may be serving requests.
    boolean hasMajority = 2 * liveNodeIds.size() > view.descriptor().getCurrentNodes().size();
    return client
        .askNodes(
            view.descriptor(),
            liveNodeIds::contains,
            new AdminRequest.GetCounters(),
            Counters.class)
        .thenAcceptAsync(
            nodes ->
                history.addReading(
                    new RateHistory.Reading(
                        System.currentTimeMillis(),
                        hasMajority && nodes.size() == liveNodeIds.size()
                            ? nodes.stream()
                                .sorted(Comparator.comparingInt(Counters::nodeId))
                                .toList()
                            : List.of(),
                        view.walLatencies())),
            executor);
  }

  CompletableFuture<PageData> collectPageData(NodeView view) {
    if (pendingPage == null || pendingPage.isDone()) {
      pendingPage =
          client.fetchStatus(view.descriptor()).thenCompose(status -> addRankings(view, status));
    }
    return pendingPage;
  }

  private CompletableFuture<PageData> addRankings(NodeView view, ClusterStatus status) {
    return client
        .askNodes(
            view.descriptor(),
            status::isNodeUp,
            new AdminRequest.GetRankings(RANKING_LENGTH_PER_NODE),
            AdminReply.Ranked.class)
        .thenApplyAsync(
            rankings -> PageData.create(view, usesTls, status, rankings, history.getSamples()),
            executor);
  }
}
