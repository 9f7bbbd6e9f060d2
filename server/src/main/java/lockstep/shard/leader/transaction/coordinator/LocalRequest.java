package lockstep.shard.leader.transaction.coordinator;

import lockstep.protocol.RecordedValues;
import lockstep.shard.LinkMessage;
import lockstep.shard.link.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * A transaction whose origin is this shard, and so gets calls where another shard gets messages.
 */
public interface LocalRequest {
  /** Returns the ordered call that must end before this one takes effect, if any. */
  @Nullable LocalRequest getPredecessor();

  /** Returns the attempt in which this shard coordinates the transaction, or 0 if there is none. */
  long getLocalAttemptId();

  /** Keeps what a run has recorded for the next attempt. */
  void setRecordedValues(RecordedValues values);

  /** Like {@link LinkMessage.UsedNames}. */
  void recordUsedNames(Footprint names);

  /** Reacts to the end of that attempt with no effect, like {@link LinkMessage.Declined}. */
  void handleDeclined(LinkMessage.AbortCause cause);
}
