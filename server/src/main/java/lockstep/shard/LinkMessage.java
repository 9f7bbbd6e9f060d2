package lockstep.shard;

import lockstep.wire.Tag;

/** A message from the leader of one shard to the leader of another. */
public sealed interface LinkMessage {
  /** The sender has applied every link command below {@code nextSequence}. */
  @Tag(0)
  record Acknowledge(long nextSequence) implements LinkMessage {}
}
