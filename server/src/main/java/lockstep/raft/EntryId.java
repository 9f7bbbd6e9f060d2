package lockstep.raft;

/** Identifies a log entry. The order is Raft's order of logs (Raft paper, section 5.4.1). */
public record EntryId(long term, long index) implements Comparable<EntryId> {
  @Override
  public int compareTo(EntryId other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
