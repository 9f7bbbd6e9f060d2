package lockstep.raft;

import org.jspecify.annotations.Nullable;

/**
 * One entry of a shard's log.
 *
 * @param membership takes effect as soon as the entry is appended, or null for no change
 * @param payload a batch of state machine commands; empty in a no-op or a membership change
 */
public record LogEntry(long term, @Nullable Membership membership, byte[] payload) {
  private static final int OVERHEAD_BYTES = 48;

  /** Returns approximately the memory that the entry occupies. */
  public int getSizeBytes() {
    return payload.length + OVERHEAD_BYTES;
  }
}
