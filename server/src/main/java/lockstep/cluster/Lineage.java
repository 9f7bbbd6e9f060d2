package lockstep.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import lockstep.raft.EntryId;
import lockstep.raft.Membership;
import lockstep.raft.RaftLog;
import lockstep.shard.link.Epochs;

/**
 * The forced recoveries that a shard's history descends from, or that an operator gave up for it.
 * One history may replace another only if it {@link #includes} it. Epochs cannot show that, because
 * two commands that reach no common server count independently.
 *
 * <p>A recovery that only skips terms has no random id, so after a rollback two can share one. The
 * first entry that each has committed differs. Its <i>commit id</i> has a hash of the force id in
 * its upper half, and one of the entry's random term id in the lower.
 *
 * @param groupId the force id that created the Raft group, or 0 for the shard's first group
 * @param forceIds the history's own id, and then the earlier ones and the known commit ids
 */
public record Lineage(long groupId, List<Long> forceIds) {
  /** Bounds a membership. A history whose id has been dropped stops the shard if it returns. */
  private static final int MAX_INHERITED_ID_COUNT = 32;

  /** Odd, so that no two groups share an id. It spreads the consecutive ids of formats 1 to 3. */
  private static final long GROUP_ID_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private static final long COMMIT_ID_PREFIX_MASK = 0xFFFF_FFFF_0000_0000L;

  /** Returns the lineage of {@code log}, which is committed up to {@code commitIndex}. */
  public static Lineage of(RaftLog log, long commitIndex) {
    Lineage lineage =
        of(
            log.getMembership(log.getLastIndex()),
            log.listTermStarts(log.getLastIndex()).stream().mapToLong(EntryId::term));
    List<Long> forceIds = new ArrayList<>(lineage.forceIds);
    List<EntryId> starts = log.listTermStarts(commitIndex);
    for (int index = 0; index + 1 < starts.size(); index++) {
      EntryId start = starts.get(index);
      long skipId = Epochs.getTermSkipId(start.term());
      if (skipId != 0
          && skipId != Epochs.getTermSkipId(starts.get(index + 1).term())
          && start.termId() != 0) {
        forceIds.add(
            getCommitIdPrefix(lineage.groupId * GROUP_ID_MULTIPLIER + skipId)
                | Integer.toUnsignedLong(Long.hashCode(start.termId())));
      }
    }
    return new Lineage(lineage.groupId, List.copyOf(forceIds));
  }

  private static long getCommitIdPrefix(long forceId) {
    return (forceId * GROUP_ID_MULTIPLIER | Long.MIN_VALUE) & COMMIT_ID_PREFIX_MASK;
  }

  private List<Long> listCommitIds(long forceId) {
    long prefix = getCommitIdPrefix(forceId);
    return forceIds.stream().filter(id -> (id & COMMIT_ID_PREFIX_MASK) == prefix).toList();
  }

  /** Lacks the ids of the group's earlier term skips, which only its log has. */
  public static Lineage of(Membership membership, long term) {
    return of(membership, LongStream.of(term));
  }

  private static Lineage of(Membership membership, LongStream latestTermsFirst) {
    long groupId = getGroupId(membership);
    LongStream groupForceIds =
        LongStream.concat(latestTermsFirst.map(Epochs::getTermSkipId), LongStream.of(0))
            .map(skipId -> groupId * GROUP_ID_MULTIPLIER + skipId);
    Stream<Long> inheritedIds = membership.listLineageIds().stream().skip(1);
    return new Lineage(
        groupId, Stream.concat(groupForceIds.boxed(), inheritedIds).distinct().toList());
  }

  /** A group that was forced in format 1, 2 or 3 has no random id, and inherits no ids. */
  public static long getGroupId(Membership membership) {
    List<Long> lineageIds = membership.listLineageIds();
    return lineageIds.isEmpty()
        ? Epochs.getRecoveryId(membership.nextReplicaId())
        : lineageIds.get(0);
  }

  /** Returns the {@link Membership#listLineageIds} of a group that replaces {@code parents}. */
  public static List<Long> createLineageIds(long groupId, List<Lineage> parents) {
    List<Long> parentIds =
        Stream.concat(
                parents.stream().map(Lineage::getForceId),
                parents.stream().flatMap(parent -> parent.forceIds.stream()))
            .filter(forceId -> forceId != 0)
            .distinct()
            .toList();
    Set<Long> prefixes =
        parentIds.stream().map(Lineage::getCommitIdPrefix).collect(Collectors.toSet());
    List<Long> inheritedIds =
        parentIds.stream()
            .filter(id -> !prefixes.contains(id & COMMIT_ID_PREFIX_MASK))
            .limit(MAX_INHERITED_ID_COUNT)
            .toList();
    Stream<Long> commitIds =
        inheritedIds.stream()
            .flatMap(id -> parents.stream().flatMap(parent -> parent.listCommitIds(id).stream()))
            .distinct();
    return Stream.concat(Stream.concat(Stream.of(groupId), inheritedIds.stream()), commitIds)
        .toList();
  }

  /** Returns the id of the last forced recovery, or 0 if there was none. */
  public long getForceId() {
    return forceIds.get(0);
  }

  public boolean includes(Lineage other) {
    long forceId = other.getForceId();
    if (forceId == 0 || !forceIds.contains(forceId)) {
      return forceId == 0;
    }
    List<Long> commitIds = listCommitIds(forceId);
    return commitIds.isEmpty() || commitIds.containsAll(other.listCommitIds(forceId));
  }

  /** Returns whether this history includes {@code other}, and has a later forced recovery. */
  public boolean supersedes(Lineage other) {
    return getForceId() != other.getForceId() && includes(other);
  }

  /** Returns whether only an operator can choose between the two histories. */
  public boolean conflictsWith(Lineage other) {
    return !includes(other) && !other.includes(this);
  }
}
