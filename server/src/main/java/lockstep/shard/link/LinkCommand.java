package lockstep.shard.link;

import lockstep.protocol.BundleId;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/** A step of a transaction, which a participant applies exactly once and in the order sent. */
public sealed interface LinkCommand {
  /** Returns the coordinator's id for the attempt, which it never reuses. */
  long attemptId();

  /**
   * Asks for the keys of {@code footprint}.
   *
   * @param timestamp the priority of the attempt; lower is older
   * @param canOverflow see {@link lockstep.shard.channel.Channel#countTransactionRoom}
   */
  @Tag(0)
  record Propose(long attemptId, long timestamp, Footprint footprint, boolean canOverflow)
      implements LinkCommand {}

  /** Gives the released keys back unused; the attempt waits for them again. */
  @Tag(1)
  record Yield(long attemptId) implements LinkCommand {}

  /** Like {@link Yield}, and also asks for {@code footprint}. The participant may be a new one. */
  @Tag(2)
  record Extend(long attemptId, long timestamp, Footprint footprint) implements LinkCommand {}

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
