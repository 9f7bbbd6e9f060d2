package lockstep.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import lockstep.admin.client.MonitorClient;
import lockstep.transport.TlsCredentials;
import org.jspecify.annotations.Nullable;

/** The resources of the HTTP port. Confined to the thread of {@code executor}. */
final class Endpoints {
  /** Time within which all event loops must answer for the node to count as live. */
  private static final int LIVENESS_TIMEOUT_SECONDS = 8;

  /** Outlasts the failover of network storage, which would otherwise restart all its servers. */
  private static final int MAX_SYNC_STALL_SECONDS = 30;

  private static final String NO_CLUSTER = "the server is starting, or belongs to no cluster yet";

  record Response(HttpResponseStatus status, String contentType, byte[] body) {
    static Response createText(HttpResponseStatus status, String text) {
      return new Response(status, "text/plain; charset=utf-8", (text + "\n").getBytes(UTF_8));
    }
  }

  private final MonitoredNode node;
  private final @Nullable TlsCredentials credentials;
  private final Executor executor;
  private final ClusterObserver observer;
  private CompletableFuture<Void> pendingSample = CompletableFuture.allOf();

  /** Shared by all callers, so that requests to a stuck node do not pile up in its queues. */
  private CompletableFuture<Optional<NodeView>> pendingView =
      CompletableFuture.completedFuture(Optional.empty());

  Endpoints(
      MonitoredNode node,
      @Nullable TlsCredentials credentials,
      MonitorClient client,
      Executor executor) {
    this.node = node;
    this.credentials = credentials;
    this.executor = executor;
    observer = new ClusterObserver(client, credentials != null, executor);
  }

  /** A node that does not answer leaves a gap in the history. */
  void sampleRates() {
    if (pendingSample.isDone()) {
      pendingSample =
          collectView()
              .thenComposeAsync(
                  view -> view.map(observer::sampleRates).orElseGet(CompletableFuture::allOf),
                  executor);
    }
  }

  CompletableFuture<Response> handleGet(String path) {
    return switch (path) {
      case "/" -> readResource("status.html", "text/html");
      case "/status.css" -> readResource("status.css", "text/css");
      case "/status.js" -> readResource("status.js", "text/javascript");
      case "/status.json" -> describeNodeAsync(this::describeCluster);
      case "/metrics" -> describeNode(this::formatMetrics);
      case "/livez" -> describeNode(view -> reportProblem(findLivenessProblem()));
      case "/readyz" ->
          describeNode(
              view -> reportProblem(view == null ? NO_CLUSTER : view.findReadinessProblem()));
      default ->
          CompletableFuture.completedFuture(
              Response.createText(
                  HttpResponseStatus.NOT_FOUND, "the paths are /, /metrics, /livez and /readyz"));
    };
  }

  private @Nullable String findLivenessProblem() {
    long stallSeconds = node.getSyncStall().toSeconds();
    return stallSeconds < MAX_SYNC_STALL_SECONDS
        ? null
        : "the disk has completed no sync for " + stallSeconds + " s";
  }

  private CompletableFuture<Optional<NodeView>> collectView() {
    if (pendingView.isDone()) {
      pendingView =
          node.collectStatus()
              .orTimeout(LIVENESS_TIMEOUT_SECONDS, TimeUnit.SECONDS)
              .thenApply(
                  found -> found.map(status -> NodeView.create(status, node.getWalLatencies())));
    }
    return pendingView;
  }

  private CompletableFuture<Response> describeNode(
      Function<@Nullable NodeView, Response> formatter) {
    return describeNodeAsync(view -> CompletableFuture.completedFuture(formatter.apply(view)));
  }

  private CompletableFuture<Response> describeNodeAsync(
      Function<@Nullable NodeView, CompletableFuture<Response>> formatter) {
    CompletableFuture<Optional<NodeView>> view = collectView();
    return view.handle((found, timeout) -> timeout == null)
        .thenComposeAsync(
            isLive ->
                isLive
                    ? formatter.apply(view.join().orElse(null))
                    : CompletableFuture.completedFuture(
                        reportProblem(
                            "an event loop did not answer within "
                                + LIVENESS_TIMEOUT_SECONDS
                                + " s")),
            executor);
  }

  private static Response reportProblem(@Nullable String problem) {
    return problem == null
        ? Response.createText(HttpResponseStatus.OK, "ok")
        : Response.createText(HttpResponseStatus.SERVICE_UNAVAILABLE, problem);
  }

  private Response formatMetrics(@Nullable NodeView view) {
    return new Response(
        HttpResponseStatus.OK,
        PrometheusMetrics.CONTENT_TYPE,
        PrometheusMetrics.formatMetrics(
            view, credentials == null ? null : credentials.getExpiry()));
  }

  private CompletableFuture<Response> describeCluster(@Nullable NodeView view) {
    if (view == null) {
      return CompletableFuture.completedFuture(reportProblem(NO_CLUSTER));
    }
    return observer
        .collectPageData(view)
        .thenApply(
            page ->
                new Response(
                    HttpResponseStatus.OK, "application/json", page.formatJson().getBytes(UTF_8)));
  }

  private static CompletableFuture<Response> readResource(String name, String type) {
    try (InputStream input = Objects.requireNonNull(Endpoints.class.getResourceAsStream(name))) {
      return CompletableFuture.completedFuture(
          new Response(HttpResponseStatus.OK, type + "; charset=utf-8", input.readAllBytes()));
    } catch (IOException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }
}
