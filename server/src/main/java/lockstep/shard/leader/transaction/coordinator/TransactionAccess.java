package lockstep.shard.leader.transaction.coordinator;

import static lockstep.shard.access.Permission.MANAGE;
import static lockstep.shard.access.Permission.PUT;
import static lockstep.shard.access.Permission.READ;
import static lockstep.shard.access.Permission.WRITE;

import java.util.Arrays;
import java.util.List;
import lockstep.evaluation.AccessCheck;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.TransactionInput;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.protocol.StoredObject;
import lockstep.shard.access.Permission;
import lockstep.shard.leader.access.AccessGuard;
import org.jspecify.annotations.Nullable;

/**
 * Checks the names that one run uses, on a shard that has protected names. The first denial is the
 * outcome of the run, whatever the call catches. After a miss the run only guesses, so a name that
 * is refused then is no denial: the next run decides.
 */
final class TransactionAccess implements AccessCheck {
  /** Any of these reveals whether an object exists. */
  static final int OBJECT_MASK = READ.mask | WRITE.mask | MANAGE.mask;

  private final AccessGuard guard;
  private final String principal;
  private Result.@Nullable Failed denial;
  private boolean isSpeculative;

  /** The permissions that the caller has on every name that the run has resolved. */
  private int commonMask = Permission.ALL;

  /** The channel of the first miss, if it was one. */
  private @Nullable ObjectName missedChannel;

  TransactionAccess(AccessGuard guard, String principal) {
    this.guard = guard;
    this.principal = principal;
  }

  /** Notes that the run lacks {@code channel} or, if that is null, a key or a delivery. */
  void recordMiss(@Nullable ObjectName channel) {
    missedChannel = isSpeculative ? missedChannel : channel;
    isSpeculative = true;
  }

  /** Returns whether the caller has a permission of {@code mask} on {@code name}. */
  boolean checkName(ObjectName name, int mask) {
    int grantedMask = guard.findMask(principal, name);
    commonMask &= grantedMask;
    if ((grantedMask & mask) != 0) {
      return true;
    } else if (canDeny()) {
      denial = guard.findDenial(principal, name, mask);
    }
    return false;
  }

  @Override
  public boolean checkRead(ObjectName name) {
    return (commonMask & READ.mask) != 0 || checkName(name, READ.mask);
  }

  @Override
  public boolean checkForeignUse(String author, ObjectName name, boolean isChange) {
    if (!isChange && guard.isPermitted(author, name, READ.mask)) {
      return true;
    } else if (canDeny()) {
      denial =
          guard.createDenial(
              principal,
              name,
              "ran %s, which may not %s \"%s\""
                  .formatted(
                      author.isEmpty() ? "a stored comparator" : "a validator of client " + author,
                      isChange ? "change" : "read",
                      AccessGuard.formatName(name)));
    }
    return false;
  }

  private boolean canDeny() {
    return denial == null && !isSpeculative;
  }

  /** Returns what stands of {@code evaluation}. {@code input} is that of the run. */
  Evaluation checkOutcome(Evaluation evaluation, TransactionInput input) {
    if (evaluation instanceof Evaluation.Completed completed
        && (commonMask & OBJECT_MASK) != OBJECT_MASK) {
      for (int index = 0; index < completed.writes().size() && denial == null; index++) {
        Evaluation.Write write = completed.writes().get(index);
        denial = findWriteDenial(write, input.getObject(write.name()));
      }
    }
    if (denial != null) {
      return new Evaluation.Failed(denial);
    } else if (!(evaluation instanceof Evaluation.NeedsKeys needs)) {
      return evaluation;
    } else {
      // Acquiring a refused guess would not make it available, so the call would run forever.
      List<ObjectName> channels = removeRefused(needs.putChannels(), PUT.mask);
      return new Evaluation.NeedsKeys(
          removeRefused(needs.keys(), OBJECT_MASK),
          channels.isEmpty() && missedChannel != null ? List.of(missedChannel) : channels);
    }
  }

  private List<ObjectName> removeRefused(List<ObjectName> names, int mask) {
    return names.stream().filter(name -> guard.isPermitted(principal, name, mask)).toList();
  }

  private Result.@Nullable Failed findWriteDenial(
      Evaluation.Write write, @Nullable StoredObject previous) {
    StoredObject object = write.object();
    boolean needsManage =
        object == null
            || write.isRecreated()
            || write.ttl() != null
            || !object.hasSameValidator(previous);
    boolean needsWrite =
        object != null
            && (write.isValueChanged()
                || previous == null
                || !Arrays.equals(previous.metadata(), object.metadata()));
    Result.Failed first =
        needsManage && !needsWrite
            ? null
            : guard.findDenial(
                principal, write.name(), needsWrite ? WRITE.mask : WRITE.mask | MANAGE.mask);
    return first == null && needsManage
        ? guard.findDenial(principal, write.name(), MANAGE.mask)
        : first;
  }
}
