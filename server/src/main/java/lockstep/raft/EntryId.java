package lockstep.raft;

/**
 * Identifies a log entry. The order is Raft's order of logs (Raft paper, section 5.4.1).
 *
 * @param termId a random number that the leader of {@code term} chose, or 0 if none is known.
 *     Rolled-back disks can elect a second leader in one term, but it chooses another id.
 */
public record EntryId(long term, long index, long termId) implements Comparable<EntryId> {
  public EntryId(long term, long index) {
    this(term, index, 0);
  }

  @Override
  public int compareTo(EntryId other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
