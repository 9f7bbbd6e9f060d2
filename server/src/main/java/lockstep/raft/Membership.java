package lockstep.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of a shard. Each method that returns a membership changes at most one voter, as
 * single-server changes require (Ongaro's thesis, section 4.1).
 *
 * @param slots the {@link #members}, and then a placeholder for each lost node and lineage id
 */
public record Membership(List<Member> slots, long nextReplicaId) {
  /** Marks the slot of a node that lost its replica in a forced recovery, and is no member. */
  private static final long LOST_INCARNATION = -1;

  /** Marks a slot whose replica id is one of the {@link #listLineageIds}. */
  private static final long LINEAGE_INCARNATION = -2;

  /** Returns the replicas in order of preference for leadership, at most one per node. */
  public List<Member> members() {
    int count = slots.size();
    while (count > 0 && isPlaceholder(slots.get(count - 1))) {
      count--;
    }
    return count == slots.size() ? slots : slots.subList(0, count);
  }

  private static boolean isPlaceholder(Member slot) {
    return slot.incarnation() == LOST_INCARNATION || isLineageSlot(slot);
  }

  private static boolean isLineageSlot(Member slot) {
    return slot.incarnation() == LINEAGE_INCARNATION;
  }

  /** Returns the first membership of a forced group, whose later ones keep {@code lineageIds}. */
  public static Membership createForced(Member voter, List<Long> lineageIds) {
    Stream<Member> placeholders =
        lineageIds.stream().map(id -> new Member(id, 0, LINEAGE_INCARNATION, false));
    return new Membership(
        Stream.concat(Stream.of(voter), placeholders).toList(), voter.replicaId() + 1);
  }

  /** Returns the ids that the forced recovery of this group has recorded, if any. */
  public List<Long> listLineageIds() {
    // Every tick asks, and most groups have never been forced.
    return slots.isEmpty() || !isLineageSlot(slots.get(slots.size() - 1))
        ? List.of()
        : slots.stream().filter(Membership::isLineageSlot).map(Member::replicaId).toList();
  }

  /** Returns the nodes of the members, and the lost nodes. */
  public List<Integer> listAllNodeIds() {
    return slots.stream().filter(slot -> !isLineageSlot(slot)).map(Member::nodeId).toList();
  }

  /** Records those of {@code nodeIds} that have no member as the lost nodes. */
  public Membership withLostNodes(List<Integer> nodeIds) {
    return withSlots(members(), nodeIds, nextReplicaId);
  }

  /** Replaces the members, and keeps the lost nodes that still have none. */
  private Membership withMembers(List<Member> members, long nextId) {
    List<Integer> nodeIds = listAllNodeIds();
    return withSlots(members, nodeIds.subList(members().size(), nodeIds.size()), nextId);
  }

  private Membership withSlots(List<Member> members, List<Integer> lostNodeIds, long nextId) {
    List<Member> result = new ArrayList<>(members);
    lostNodeIds.stream()
        .filter(nodeId -> members.stream().noneMatch(member -> member.nodeId() == nodeId))
        .forEach(nodeId -> result.add(new Member(0, nodeId, LOST_INCARNATION, false)));
    slots.stream().filter(Membership::isLineageSlot).forEach(result::add);
    return new Membership(List.copyOf(result), nextId);
  }

  public @Nullable Member findMember(long replicaId) {
    for (Member member : members()) {
      if (member.replicaId() == replicaId) {
        return member;
      }
    }
    return null;
  }

  public @Nullable Member findMemberOnNode(int nodeId) {
    for (Member member : members()) {
      if (member.nodeId() == nodeId) {
        return member;
      }
    }
    return null;
  }

  public boolean isVoter(long replicaId) {
    Member member = findMember(replicaId);
    return member != null && member.isVoter();
  }

  /** Returns whether {@code replicaId} was once a member and is not any more. */
  public boolean hasRemoved(long replicaId) {
    return replicaId < nextReplicaId && findMember(replicaId) == null;
  }

  public List<Member> getVoters() {
    return members().stream().filter(Member::isVoter).toList();
  }

  /** Returns whether {@code replicaId} is preferred as the leader to {@code otherReplicaId}. */
  boolean precedes(long replicaId, long otherReplicaId) {
    return members().stream()
        .takeWhile(member -> member.replicaId() != otherReplicaId)
        .anyMatch(member -> member.replicaId() == replicaId);
  }

  /** Returns the voters that are preferred as the leader to {@code replicaId}. */
  public Stream<Member> findPrecedingVoters(long replicaId) {
    return getVoters().stream().takeWhile(voter -> voter.replicaId() != replicaId);
  }

  public int getQuorumSize() {
    return getVoters().size() / 2 + 1;
  }

  /** Adds a learner under a new id. It replaces the member that the node has, if any. */
  public Membership withLearner(int nodeId, long incarnation) {
    List<Member> result = new ArrayList<>(members());
    Member learner = new Member(nextReplicaId, nodeId, incarnation, false);
    Member previous = findMemberOnNode(nodeId);
    if (previous == null) {
      result.add(learner);
    } else {
      result.set(result.indexOf(previous), learner);
    }
    return withMembers(result, nextReplicaId + 1);
  }

  public Membership withPromotion(Member learner) {
    Member voter = new Member(learner.replicaId(), learner.nodeId(), learner.incarnation(), true);
    return withMembers(
        members().stream().map(member -> member.equals(learner) ? voter : member).toList(),
        nextReplicaId);
  }

  public Membership withoutMember(Member removed) {
    return withMembers(
        members().stream().filter(member -> !member.equals(removed)).toList(), nextReplicaId);
  }

  public Membership withPreferredLeader(Member preferred) {
    List<Member> result = new ArrayList<>(withoutMember(preferred).members());
    result.add(0, preferred);
    return withMembers(result, nextReplicaId);
  }
}
