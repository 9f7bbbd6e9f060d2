package lockstep.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import lockstep.raft.Member;
import lockstep.raft.Membership;
import lockstep.shard.link.Epochs;
import org.junit.jupiter.api.Test;

class RouteTest {
  private static Route createRoute(long term, int memberCount) {
    Membership membership =
        new Membership(
            IntStream.range(0, memberCount)
                .mapToObj(nodeId -> new Member(nodeId + 1, nodeId, 1, true))
                .toList(),
            memberCount + 1);
    return new Route(0, term, 0, 0, membership);
  }

  private static void assertOrder(Route earlier, Route later) {
    assertThat(later.isNewerThan(earlier)).isTrue();
    assertThat(earlier.isNewerThan(later)).isFalse();
  }

  @Test
  void rolledBackSoleMemberPrecedesItsGrownGroupInAnyTerm() {
    assertOrder(createRoute(948, 1), createRoute(876, 3));
    assertOrder(createRoute(5, 1), createRoute(876, 3));
  }

  @Test
  void soleMemberFollowsItsGrownGroupAfterAnOperatorSkippedTerms() {
    assertOrder(createRoute(876, 3), createRoute(Epochs.raiseLinkEpoch(5, 1), 1));
  }

  @Test
  void termsOrderAllOtherRoutesOfAGroup() {
    assertOrder(createRoute(5, 1), createRoute(6, 1));
    assertOrder(createRoute(5, 4), createRoute(6, 3));
  }
}
