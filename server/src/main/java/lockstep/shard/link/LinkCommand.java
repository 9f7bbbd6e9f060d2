package lockstep.shard.link;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import lockstep.protocol.BundleId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.RecordedValues;
import lockstep.protocol.Result;
import lockstep.protocol.TimeToLive;
import lockstep.shard.object.ObjectWrite;
import lockstep.wire.Codec;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/**
 * A step of a transaction or a move, which its receiver applies exactly once and in the order sent.
 */
public sealed interface LinkCommand {
  Codec<LinkCommand> CODEC = Codec.of(LinkCommand.class);

  /** Returns the coordinator's id for the attempt, which it never reuses. */
  long attemptId();

  /**
   * Returns this command if it is a {@link Decision}. Before JDK 23, tests of one class against two
   * interfaces are slow, and contend between threads (JDK-8180450).
   */
  default @Nullable Decision asDecision() {
    return null;
  }

  /** The end of an attempt. */
  sealed interface Decision extends LinkCommand {
    @Override
    default Decision asDecision() {
      return this;
    }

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
  record Apply(long attemptId, Effects effects, @Nullable Bundle bundle) implements Decision {
    public static Apply createAbort(long attemptId) {
      return new Apply(attemptId, Effects.NONE, null);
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

  /** Aborts a forwarded call, and gives its origin the {@code values} that its runs recorded. */
  @Tag(6)
  record AbortAfterRun(Apply apply, RecordedValues values) implements Decision {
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

  /** A command between the home of a key and its pool. */
  sealed interface Move extends LinkCommand {
    @Override
    default long attemptId() {
      return 0;
    }
  }

  /** What a home sends. */
  sealed interface ToPool extends Move {}

  /** What a pool sends. */
  sealed interface ToHome extends Move {}

  /**
   * A change of the home's copy of {@link #key}. A restarted link repeats it, so it names its move,
   * and a home ignores one that it has applied.
   */
  sealed interface Update extends ToHome {
    ObjectName key();

    long moveId();
  }

  /**
   * Makes the pool the owner of {@code key}.
   *
   * @param position above that of every transaction that has used the key
   */
  @Tag(160)
  record Adopt(ObjectName key, long moveId, long position, KeyImage image, boolean isWatched)
      implements ToPool {}

  /** Ends the move that {@link Adopt} began. {@code ttl} starts on arrival. */
  @Tag(161)
  record Return(ObjectName key, long moveId, long position, KeyImage image, TimeToLive ttl)
      implements Update {}

  /** Asks for a {@link Copy} after the present grants, and starts or stops {@link Mirror}s. */
  @Tag(162)
  record Refresh(ObjectName key, long nonce, boolean isWatched) implements ToPool {}

  /** Brings the home's copy to {@code version}. {@code image} is null if it lacks no write. */
  @Tag(163)
  record Copy(
      ObjectName key,
      long moveId,
      long version,
      long nonce,
      @Nullable KeyImage image,
      TimeToLive ttl)
      implements Update {}

  /** A write of a watched key. It turns the previous version of the copy into {@code version}. */
  @Tag(164)
  record Mirror(long moveId, long version, ObjectWrite write, @Nullable Bundle bundle)
      implements Update {
    @Override
    public ObjectName key() {
      return write.name();
    }
  }

  /** The receiver's keys that the pool had when the link restarted, and has suspended. */
  @Tag(165)
  record ReportKeys(List<Adoption> adoptions) implements ToHome {}

  /** A key that a pool got from {@link Adopt}, and the last version that it has sent. */
  record Adoption(ObjectName key, long moveId, long version) {}

  /** Answers {@link ReportKeys}. The pool drops the other keys of that home. */
  @Tag(166)
  record ConfirmKeys(List<Confirmation> confirmations) implements ToPool {
    public Set<ObjectName> collectKeys() {
      return confirmations.stream().map(Confirmation::key).collect(Collectors.toSet());
    }
  }

  /** A key that a pool keeps. {@code needsCopy} is true if the home lacks the reported version. */
  record Confirmation(ObjectName key, boolean isWatched, boolean needsCopy) {}

  /** An encoded bundle with its id. */
  record Bundle(BundleId id, byte[] content) {}
}
