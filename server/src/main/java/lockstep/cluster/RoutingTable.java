package lockstep.cluster;

import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/** The newest route of every shard that this node has heard of. Thread-safe. */
public final class RoutingTable {
  private final AtomicReferenceArray<Route> routes;

  public RoutingTable(ClusterDescriptor descriptor) {
    routes = new AtomicReferenceArray<>(descriptor.shardCount());
    for (int shard = 0; shard < descriptor.shardCount(); shard++) {
      routes.set(
          shard, new Route(shard, 0, 0, null, Placement.getInitialMembership(descriptor, shard)));
    }
  }

  public Route getRoute(int shard) {
    return routes.get(shard);
  }

  public List<Route> getRoutes() {
    return IntStream.range(0, routes.length()).mapToObj(routes::get).toList();
  }

  /** Stores {@code route} if it is newer than the known one, and returns whether it was. */
  public synchronized boolean update(Route route) {
    boolean isNewer = route.isNewerThan(routes.get(route.shard()));
    if (isNewer) {
      routes.set(route.shard(), route);
    }
    return isNewer;
  }
}
