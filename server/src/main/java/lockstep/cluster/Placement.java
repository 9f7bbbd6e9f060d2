package lockstep.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import lockstep.cluster.ClusterDescriptor.Founder;
import lockstep.raft.Member;
import lockstep.raft.Membership;

/** The first replicas of each shard. Every node computes them, so they are part of the format. */
public final class Placement {
  private Placement() {}

  /**
   * Returns the membership at log index 0. Leaders go round the founders. The other replicas rotate
   * independently, so that a failed node's shards spread over all the others, and take the least
   * used zone each time.
   */
  public static Membership getInitialMembership(ClusterDescriptor descriptor, int shard) {
    List<Founder> candidates = new ArrayList<>(descriptor.founders());
    int round = shard / candidates.size();
    Collections.rotate(candidates, -shard);
    List<Founder> chosen = new ArrayList<>(List.of(candidates.remove(0)));
    Collections.rotate(candidates, -round);
    while (chosen.size() < descriptor.countInitialReplicas()) {
      Founder next =
          Collections.min(
              candidates, (a, b) -> Long.compare(countInZone(chosen, a), countInZone(chosen, b)));
      candidates.remove(next);
      chosen.add(next);
    }
    List<Member> members = new ArrayList<>();
    for (Founder founder : chosen) {
      members.add(new Member(members.size() + 1L, founder.nodeId(), founder.incarnation(), true));
    }
    return new Membership(List.copyOf(members), members.size() + 1L);
  }

  /**
   * Returns the event loop of {@code shard}. Shards share one only if they outnumber the loops, and
   * each node's first leaders then spread evenly.
   */
  public static int getLoopIndex(ClusterDescriptor descriptor, int shard, int loopCount) {
    return descriptor.shardCount() <= loopCount
        ? shard
        : shard / descriptor.founders().size() % loopCount;
  }

  private static long countInZone(List<Founder> chosen, Founder candidate) {
    return chosen.stream().filter(founder -> founder.zone().equals(candidate.zone())).count();
  }
}
