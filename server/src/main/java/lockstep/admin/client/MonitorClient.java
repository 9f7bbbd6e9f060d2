package lockstep.admin.client;

import java.io.Closeable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntPredicate;
import lockstep.admin.AdminReply;
import lockstep.admin.AdminRequest;
import lockstep.cluster.ClusterDescriptor;
import lockstep.protocol.Handshake;
import lockstep.transport.Address;
import lockstep.transport.NettyEventLoop;
import lockstep.transport.Network;
import org.jspecify.annotations.Nullable;

/** Sends a server's monitoring requests to the nodes of its cluster. Thread-safe; never blocks. */
public final class MonitorClient implements Closeable {
  private final Network network;
  private final NettyEventLoop loop =
      new NettyEventLoop(
          "lockstep-monitor", NettyEventLoop.DEFAULT_STACK_BYTES, Throwable::printStackTrace);

  /** Reused, so that polling costs no TLS handshakes. Confined to {@link #loop}. */
  private final Map<Address, AdminExchange> idleExchanges = new HashMap<>();

  public MonitorClient(Network network) {
    this.network = network;
  }

  /** The outcome of one request: exactly one of {@code reply} and {@code failure} is null. */
  public record Outcome(
      Address address, @Nullable AdminReply reply, @Nullable ServerFailure failure) {}

  /** Returns what {@link ClusterAdmin#getStatus} would return on this machine. */
  public CompletableFuture<ClusterStatus> fetchStatus(ClusterDescriptor descriptor) {
    return collectOutcomes(descriptor, nodeId -> true, new AdminRequest.GetStatus())
        .thenApply(
            outcomes -> {
              Map<Address, ServerFailure> failures = new HashMap<>();
              for (Outcome outcome : outcomes) {
                if (outcome.failure() != null) {
                  failures.put(outcome.address(), outcome.failure());
                }
              }
              return ClusterStatus.merge(
                  descriptor, selectReplies(outcomes, AdminReply.NodeStatus.class), failures);
            });
  }

  /** Returns the replies of those nodes that {@code nodeFilter} selects and that answer in time. */
  public <T extends AdminReply> CompletableFuture<List<T>> askNodes(
      ClusterDescriptor descriptor,
      IntPredicate nodeFilter,
      AdminRequest request,
      Class<T> replyType) {
    return collectOutcomes(descriptor, nodeFilter, request)
        .thenApply(outcomes -> selectReplies(outcomes, replyType));
  }

  private static <T> List<T> selectReplies(List<Outcome> outcomes, Class<T> replyType) {
    return outcomes.stream()
        .map(Outcome::reply)
        .filter(replyType::isInstance)
        .map(replyType::cast)
        .toList();
  }

  private CompletableFuture<List<Outcome>> collectOutcomes(
      ClusterDescriptor descriptor, IntPredicate nodeFilter, AdminRequest request) {
    List<CompletableFuture<Outcome>> outcomes =
        descriptor.getCurrentNodes().stream()
            .filter(node -> nodeFilter.test(node.nodeId()))
            .map(node -> askNode(descriptor.clusterId(), node.address(), request))
            .toList();
    return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> outcomes.stream().map(CompletableFuture::join).toList());
  }

  /** Sends {@code request} to one node. The result completes normally, also after a failure. */
  public CompletableFuture<Outcome> askNode(long clusterId, Address address, AdminRequest request) {
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(
            next -> sendRequest(acquireExchange(clusterId, address), address, next), loop);
  }

  private AdminExchange acquireExchange(long clusterId, Address address) {
    AdminExchange exchange = idleExchanges.remove(address);
    if (exchange == null || exchange.isClosed()) {
      exchange = new AdminExchange(Handshake.Role.MONITOR, clusterId);
      network.connect(address, 0, loop, exchange);
    }
    return exchange;
  }

  private CompletableFuture<Outcome> sendRequest(
      AdminExchange exchange, Address address, AdminRequest request) {
    CompletableFuture<AdminReply> reply = new CompletableFuture<>();
    exchange.sendRequest(request, reply);
    return reply
        .orTimeout(ClusterAdmin.STATUS_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .handleAsync(
            (result, failure) -> {
              if (failure != null || idleExchanges.putIfAbsent(address, exchange) != null) {
                exchange.close("the connection is closed");
              }
              if (failure == null) {
                return new Outcome(address, result, null);
              }
              String reason =
                  failure instanceof TimeoutException
                      ? "no reply within " + ClusterAdmin.STATUS_TIMEOUT.toSeconds() + " s"
                      : String.valueOf(failure.getMessage());
              return new Outcome(address, null, exchange.createFailure(reason));
            },
            loop);
  }

  @Override
  public void close() {
    loop.close();
  }
}
