package lockstep.shard.legacy;

import lockstep.protocol.BundleId;
import lockstep.shard.link.Effects;
import lockstep.shard.link.Footprint;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/** The outbox commands of formats 1 to 3. */
sealed interface LegacyLinkCommand {
  /** The end of an attempt. */
  sealed interface Decision extends LegacyLinkCommand {
    Apply apply();

    default long position() {
      return 0;
    }
  }

  /** A step of an attempt of format 1, which precedes its execution. */
  sealed interface Step extends LegacyLinkCommand {
    long attemptId();
  }

  /** A decision that the restart of a link repeats. */
  sealed interface Replay extends LegacyLinkCommand {
    Decision decision();
  }

  record Bundle(BundleId id, byte[] content) {}

  @Tag(3)
  record Apply(long attemptId, Effects effects, @Nullable Bundle bundle) implements Decision {
    static Apply createAbort(long attemptId) {
      return new Apply(attemptId, Effects.NONE, null);
    }

    @Override
    public Apply apply() {
      return this;
    }
  }

  @Tag(0)
  record Propose(long attemptId, long rank, Footprint footprint, boolean canOverflow)
      implements Step {}

  @Tag(1)
  record Yield(long attemptId) implements Step {}

  @Tag(2)
  record Extend(long attemptId, long rank, Footprint footprint) implements Step {}

  @Tag(4)
  record Commit(Apply apply, long position) implements Decision {}

  @Tag(5)
  record Complete(Apply apply, long position, @Nullable LegacyResult result) implements Decision {}

  @Tag(20)
  record ReplayApply(Apply decision) implements Replay {}

  @Tag(21)
  record DropAttempts() implements LegacyLinkCommand {}

  @Tag(22)
  record ReplayCommit(Commit decision) implements Replay {}
}
