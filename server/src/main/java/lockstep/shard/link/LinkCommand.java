package lockstep.shard.link;

import lockstep.protocol.BundleId;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/** A step of a transaction, which a participant applies exactly once and in the order sent. */
public sealed interface LinkCommand {
  /** Returns the coordinator's id for the attempt, which it never reuses. */
  long attemptId();

  /**
   * Enqueues the attempt at the participant's next timestamp.
   *
   * @param canRelease whether the fast path is still possible
   * @param canOverflow see {@link lockstep.shard.channel.Channel#countTransactionRoom}
   */
  @Tag(0)
  record Propose(long attemptId, Footprint footprint, boolean canRelease, boolean canOverflow)
      implements LinkCommand {}

  /** Moves the attempt to its final timestamp. */
  @Tag(1)
  record Sequence(long attemptId, long timestamp) implements LinkCommand {}

  /**
   * Adds {@code footprint} and releases it if all its keys are free; otherwise drops the attempt.
   */
  @Tag(2)
  record Extend(long attemptId, Footprint footprint) implements LinkCommand {}

  /**
   * Installs {@code effects} and dequeues the attempt. With no effects it is a cancellation.
   *
   * @param bundle the code of a validator that {@code effects} installs
   */
  @Tag(3)
  record Apply(long attemptId, Effects effects, @Nullable Bundle bundle) implements LinkCommand {}

  /** One of the first commands of a link's epoch; see {@link Link#restart}. */
  sealed interface Recovery extends LinkCommand {}

  /** An {@link Apply} of an earlier epoch, which the receiver may have applied. */
  @Tag(20)
  record Replay(Apply apply) implements Recovery {
    @Override
    public long attemptId() {
      return apply.attemptId();
    }
  }

  /** Dequeues every attempt of the sender. */
  @Tag(21)
  record DropAttempts() implements Recovery {
    @Override
    public long attemptId() {
      return 0;
    }
  }

  /** An encoded bundle with its id. */
  record Bundle(BundleId id, byte[] content) {}
}
