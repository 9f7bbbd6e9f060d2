package lockstep.raft;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a shard's log.
 *
 * @param membership takes effect as soon as the entry is appended, or null for no change
 * @param payload a batch of state machine commands, or a term id; empty in a membership change
 */
public record LogEntry(long term, @Nullable Membership membership, byte[] payload) {
  private static final int OVERHEAD_BYTES = 48;

  /** Starts the payload of a term's first entry. No command may have this tag. */
  private static final byte TERM_ID_TAG = (byte) 150;

  private static final int TERM_ID_PAYLOAD_BYTES = 1 + Long.BYTES;

  /** Returns the first entry of a leader. See {@link EntryId#termId}. */
  static LogEntry createTermStart(long term, long termId) {
    ByteBuffer payload = ByteBuffer.allocate(TERM_ID_PAYLOAD_BYTES);
    return new LogEntry(term, null, payload.put(TERM_ID_TAG).putLong(termId).array());
  }

  /** Returns the id that this entry gives its term, or 0 if it gives none. */
  long readTermId() {
    return payload.length == TERM_ID_PAYLOAD_BYTES && payload[0] == TERM_ID_TAG
        ? ByteBuffer.wrap(payload).getLong(1)
        : 0;
  }

  public boolean hasCommands() {
    return payload.length > 0 && readTermId() == 0;
  }

  /** Returns approximately the memory that the entry occupies. */
  public int getSizeBytes() {
    return payload.length + OVERHEAD_BYTES;
  }
}
