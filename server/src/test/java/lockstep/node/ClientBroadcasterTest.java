package lockstep.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import lockstep.cluster.Route;
import lockstep.protocol.ServerMessage;
import lockstep.raft.Membership;
import org.junit.jupiter.api.Test;

class ClientBroadcasterTest {
  private static final int OWN_NODE_ID = 1;

  private final List<ServerMessage> sent = new ArrayList<>();
  private final ClientBroadcaster broadcaster = new ClientBroadcaster(OWN_NODE_ID, sent::add);

  private static Route createRoute(long term, int leader) {
    return new Route(0, term, 0, leader, new Membership(List.of(), 1));
  }

  @Test
  void pushesOnlyTheRoutesThatStartOrEndItsOwnLeadership() {
    List<Route> routes =
        List.of(
            createRoute(1, 0), createRoute(2, OWN_NODE_ID), createRoute(3, 2), createRoute(4, 0));
    routes.forEach(broadcaster::pushRoute);
    assertThat(sent)
        .containsExactly(
            new ServerMessage.RouteChanged(routes.get(1).toShardRoute()),
            new ServerMessage.RouteChanged(routes.get(2).toShardRoute()));
  }

  @Test
  void limitsBusyKeysByTheClientCount() {
    ServerMessage.BusyKeys hint = new ServerMessage.BusyKeys(List.of());
    List<Integer> sentCounts = new ArrayList<>();
    for (long millis : new long[] {0, 0, 1999, 2000}) {
      broadcaster.pushBusyKeys(hint, 2000, Duration.ofMillis(millis).toNanos());
      sentCounts.add(sent.size());
    }
    assertThat(sentCounts).containsExactly(1, 2, 2, 3);
  }
}
