package lockstep.raft;

/** The committed entries up to {@code index}, as a snapshot summarises them. */
public record LogPrefix(long index, long term, Membership membership) {
  public EntryId getLastEntryId() {
    return new EntryId(term, index);
  }
}
