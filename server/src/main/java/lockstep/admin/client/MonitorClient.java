package lockstep.admin.client;

import java.io.Closeable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import lockstep.admin.AdminReply;
import lockstep.admin.AdminRequest;
import lockstep.cluster.ClusterDescriptor;
import lockstep.protocol.Handshake;
import lockstep.transport.Address;
import lockstep.transport.NettyEventLoop;
import lockstep.transport.Network;

/** Sends a server's monitoring requests to the nodes of its cluster. Thread-safe; never blocks. */
public final class MonitorClient implements Closeable {
  private final Network network;
  private final NettyEventLoop loop =
      new NettyEventLoop(
          "lockstep-monitor",
          NettyEventLoop.DEFAULT_STACK_BYTES,
          /* isDaemon= */ true,
          Throwable::printStackTrace);

  /** Reused, so that polling costs no TLS handshakes. Confined to {@link #loop}. */
  private final Map<Address, AdminExchange> idleExchanges = new HashMap<>();

  public MonitorClient(Network network) {
    this.network = network;
  }

  /** Returns what {@link ClusterAdmin#getStatus} would return on this machine. */
  public CompletableFuture<ClusterStatus> fetchStatus(ClusterDescriptor descriptor) {
    return askNodes(
            descriptor, nodeId -> true, new AdminRequest.GetStatus(), AdminReply.NodeStatus.class)
        .thenApply(statuses -> ClusterStatus.merge(descriptor, statuses));
  }

  /** Returns the replies of those nodes that {@code nodeFilter} selects and that answer in time. */
  public <T extends AdminReply> CompletableFuture<List<T>> askNodes(
      ClusterDescriptor descriptor,
      IntPredicate nodeFilter,
      AdminRequest request,
      Class<T> replyType) {
    List<CompletableFuture<AdminReply>> replies =
        descriptor.getCurrentNodes().stream()
            .filter(node -> nodeFilter.test(node.nodeId()))
            .map(node -> askNode(descriptor.clusterId(), node.address(), request))
            .toList();
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            done ->
                replies.stream()
                    .map(CompletableFuture::join)
                    .filter(replyType::isInstance)
                    .map(replyType::cast)
                    .toList());
  }

  /** Reports a failure or a timeout as a refusal. */
  private CompletableFuture<AdminReply> askNode(
      long clusterId, Address address, AdminRequest request) {
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(
            next -> sendRequest(acquireExchange(clusterId, address), address, next), loop)
        .exceptionally(failure -> new AdminReply.Refused(failure.toString()));
  }

  private AdminExchange acquireExchange(long clusterId, Address address) {
    AdminExchange exchange = idleExchanges.remove(address);
    if (exchange == null || exchange.isClosed()) {
      exchange = new AdminExchange(Handshake.Role.MONITOR, clusterId);
      network.connect(address, 0, loop, exchange);
    }
    return exchange;
  }

  private CompletableFuture<AdminReply> sendRequest(
      AdminExchange exchange, Address address, AdminRequest request) {
    CompletableFuture<AdminReply> reply = new CompletableFuture<>();
    exchange.sendRequest(request, reply);
    return reply
        .orTimeout(ClusterAdmin.STATUS_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .whenCompleteAsync(
            (result, failure) -> {
              if (failure != null || idleExchanges.putIfAbsent(address, exchange) != null) {
                exchange.handleClose("the connection is closed");
              }
            },
            loop);
  }

  @Override
  public void close() {
    loop.close();
  }
}
