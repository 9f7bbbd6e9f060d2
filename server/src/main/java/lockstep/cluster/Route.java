package lockstep.cluster;

import lockstep.protocol.ShardRoute;
import lockstep.raft.Member;
import lockstep.raft.Membership;
import lockstep.shard.link.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * A leader's announcement to all nodes. Besides routing, it tells a node to create or to delete its
 * replica of the shard.
 *
 * @param version orders the announcements of one term
 * @param leader null once the leader of {@code term} has resigned
 * @param membership committed
 */
public record Route(
    int shard, long term, long version, @Nullable Integer leader, Membership membership) {
  public boolean isNewerThan(Route other) {
    long recoveryId = Epochs.getRecoveryId(membership.nextReplicaId());
    long otherRecoveryId = Epochs.getRecoveryId(other.membership.nextReplicaId());
    if (recoveryId != otherRecoveryId) {
      return recoveryId > otherRecoveryId;
    } else if (predatesGrowth(other) || other.predatesGrowth(this)) {
      return other.predatesGrowth(this);
    }
    return term > other.term || (term == other.term && version > other.version);
  }

  /**
   * Returns whether this route's sole member has added others in {@code other}. It elects itself,
   * so after a rollback of its disk it can announce the earlier membership with a higher term.
   */
  private boolean predatesGrowth(Route other) {
    return membership.members().size() == 1
        && membership.nextReplicaId() < other.membership.nextReplicaId()
        && Epochs.getTermSkipId(term) == Epochs.getTermSkipId(other.term);
  }

  public Lineage getLineage() {
    return Lineage.of(membership, term);
  }

  public boolean isLedBy(int nodeId) {
    return leader != null && leader == nodeId;
  }

  public Route withoutLeader() {
    return new Route(shard, term, version + 1, null, membership);
  }

  public ShardRoute toShardRoute() {
    return new ShardRoute(
        shard, term, leader, membership.members().stream().map(Member::nodeId).toList());
  }
}
