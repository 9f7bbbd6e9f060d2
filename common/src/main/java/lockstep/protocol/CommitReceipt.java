package lockstep.protocol;

/**
 * A leader's statement that its shard has committed the log entry at {@code index} in {@code term}.
 * A client sends its latest one back, which exposes a shard that has lost the entry.
 *
 * @param signature computed with a key that only the servers have
 * @param recoveryId 0, or a number that increases with each forced recovery of the shard
 * @param termId random for each leader, because a shard can repeat {@code term} after a rollback
 */
public record CommitReceipt(long term, long index, long signature, long recoveryId, long termId) {
  /** Stands for the start of every log. */
  public static final CommitReceipt NONE = new CommitReceipt(0, 0, 0);

  public CommitReceipt(long term, long index, long signature) {
    this(term, index, signature, 0, 0);
  }

  public boolean isLaterThan(CommitReceipt other) {
    if (recoveryId != other.recoveryId) {
      return recoveryId > other.recoveryId;
    }
    return term > other.term || (term == other.term && index > other.index);
  }
}
