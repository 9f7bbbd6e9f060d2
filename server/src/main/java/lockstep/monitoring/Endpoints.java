package lockstep.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.GsonBuilder;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import lockstep.transport.TlsCredentials;
import org.jspecify.annotations.Nullable;

/** The resources of the HTTP port. Confined to the thread of {@code executor}. */
final class Endpoints {
  /** Time within which all event loops must answer for the node to count as live. */
  private static final int LIVENESS_TIMEOUT_SECONDS = 8;

  private static final String NO_CLUSTER = "the server is starting, or belongs to no cluster yet";

  record Response(HttpResponseStatus status, String contentType, byte[] body) {
    static Response createText(HttpResponseStatus status, String text) {
      return new Response(status, "text/plain; charset=utf-8", (text + "\n").getBytes(UTF_8));
    }
  }

  private final MonitoredNode node;
  private final @Nullable TlsCredentials credentials;
  private final Executor executor;
  private final RateHistory history = new RateHistory();

  /** Shared by all callers, so that requests to a stuck node do not pile up in its queues. */
  private CompletableFuture<Optional<NodeView>> pendingView =
      CompletableFuture.completedFuture(Optional.empty());

  Endpoints(MonitoredNode node, @Nullable TlsCredentials credentials, Executor executor) {
    this.node = node;
    this.credentials = credentials;
    this.executor = executor;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A node that does not answer leaves a gap.
  void sampleRates() {
    if (pendingView.isDone()) {
      collectView()
          .thenAcceptAsync(
              view ->
                  history.addSample(
                      view.orElse(null), System.nanoTime(), System.currentTimeMillis()),
              executor);
    }
  }

  CompletableFuture<Response> handleGet(String path) {
    return switch (path) {
      case "/" -> readResource("status.html", "text/html");
      case "/status.css" -> readResource("status.css", "text/css");
      case "/status.js" -> readResource("status.js", "text/javascript");
      case "/status.json" -> describeNode(this::formatPageData);
      case "/metrics" -> describeNode(this::formatMetrics);
      case "/livez" -> describeNode(view -> reportProblem(null));
      case "/readyz" ->
          describeNode(
              view -> reportProblem(view == null ? NO_CLUSTER : view.findReadinessProblem()));
      default ->
          CompletableFuture.completedFuture(
              Response.createText(
                  HttpResponseStatus.NOT_FOUND, "the paths are /, /metrics, /livez and /readyz"));
    };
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
    return collectView()
        .handleAsync(
            (view, timeout) ->
                timeout == null
                    ? formatter.apply(view.orElse(null))
                    : reportProblem(
                        "an event loop did not answer within " + LIVENESS_TIMEOUT_SECONDS + " s"),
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

  private Response formatPageData(@Nullable NodeView view) {
    if (view == null) {
      return reportProblem(NO_CLUSTER);
    }
    String json =
        new GsonBuilder()
            .serializeNulls()
            .create()
            .toJson(PageData.create(view, history.getSamples()));
    return new Response(HttpResponseStatus.OK, "application/json", json.getBytes(UTF_8));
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
