package lockstep.shard.link;

import lockstep.protocol.BundleId;
import lockstep.protocol.Result;
import lockstep.wire.Codec;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/** A step of a transaction, which a participant applies exactly once and in the order sent. */
public sealed interface LinkCommand {
  Codec<LinkCommand> CODEC = Codec.of(LinkCommand.class);

  /** Returns the coordinator's id for the attempt, which it never reuses. */
  long attemptId();

  /** The end of an attempt. */
  sealed interface Decision extends LinkCommand {
    Apply apply();

    /** Returns the position of the transaction, or 0 if this decision carries none. */
    long position();

    @Override
    default long attemptId() {
      return apply().attemptId();
    }
  }

  /**
   * Installs {@code effects} and ends the claim. On its own it is an abort.
   *
   * @param bundle the code of a validator that {@code effects} installs
   */
  @Tag(3)
  record Apply(long attemptId, EncodedEffects encodedEffects, @Nullable Bundle bundle)
      implements Decision {
    public static Apply createAbort(long attemptId) {
      return new Apply(attemptId, EncodedEffects.NONE, null);
    }

    public Effects effects() {
      return encodedEffects.decode();
    }

    @Override
    public Apply apply() {
      return this;
    }

    @Override
    public long position() {
      return 0;
    }
  }

  /** The attempt has executed at {@code position}. */
  @Tag(4)
  record Commit(Apply apply, long position) implements Decision {}

  /**
   * The {@link Commit} for the shard that forwarded the transaction.
   *
   * @param result null if a second command brings it, once the puts are in their channels
   */
  @Tag(5)
  record Complete(Apply apply, long position, @Nullable Result result) implements Decision {}

  /** One of the first commands of a link's epoch; see {@link Link#restart}. */
  sealed interface Recovery extends LinkCommand {}

  /** A decision of an earlier epoch, which the receiver may have applied. */
  @Tag(22)
  record Replay(Commit decision) implements Recovery {
    @Override
    public long attemptId() {
      return decision.attemptId();
    }
  }

  /** Ends every claim of the sender. */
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
