package lockstep.shard.leader.transaction.coordinator;

import java.util.Arrays;
import lockstep.evaluation.Evaluation;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Limits;
import lockstep.protocol.Result;
import lockstep.protocol.StoredObject;
import lockstep.shard.leader.term.Failures;
import lockstep.shard.object.ObjectWrite;
import lockstep.shard.object.ValueDelta;
import org.jspecify.annotations.Nullable;

/** Checks what a call returned, and finds the smallest form of each write. */
final class Outcomes {
  private Outcomes() {}

  /** Returns why {@code completed} cannot commit, or null if it can. */
  static Result.@Nullable Failed findViolation(
      Evaluation.Completed completed, Call call, TransactionView view) {
    long totalBytes = 0;
    int largestBytes = 0;
    for (int index = 0; index < completed.writes().size(); index++) {
      Evaluation.Write write = completed.writes().get(index);
      StoredObject object = write.object();
      if (object == null) {
        continue;
      }
      totalBytes += object.countBytes();
      largestBytes = Math.max(largestBytes, object.value().length);
      BundleId bundleId = findNewValidatorBundle(object, view.getObject(write.name()));
      if (bundleId != null && !bundleId.equals(call.bundleId())) {
        return new Result.Failed(
            FailureKind.FUNCTION_REJECTED,
            "the validator for "
                + write.name()
                + " comes from another call; pass the function itself");
      }
    }
    for (int index = 0; index < completed.puts().size(); index++) {
      Evaluation.Put put = completed.puts().get(index);
      totalBytes += put.value().length;
      largestBytes = Math.max(largestBytes, put.value().length);
    }
    if (largestBytes > Limits.MAX_VALUE_BYTES) {
      return Failures.createLimitFailure("a value", largestBytes, "bytes", Limits.MAX_VALUE_BYTES);
    } else if (completed.result().length > Limits.MAX_RESULT_BYTES) {
      return Failures.createLimitFailure(
          "the result", completed.result().length, "bytes", Limits.MAX_RESULT_BYTES);
    } else if (totalBytes > Limits.MAX_TRANSACTION_BYTES) {
      return Failures.createLimitFailure(
          "the transaction", totalBytes, "bytes of writes", Limits.MAX_TRANSACTION_BYTES);
    } else if (completed.writes().size() > Limits.MAX_TRANSACTION_KEYS) {
      return Failures.createLimitFailure(
          "the transaction", completed.writes().size(), "keys", Limits.MAX_TRANSACTION_KEYS);
    } else if (completed.puts().size() > Limits.MAX_TRANSACTION_PUTS) {
      return Failures.createLimitFailure(
          "the transaction", completed.puts().size(), "puts", Limits.MAX_TRANSACTION_PUTS);
    }
    return null;
  }

  static ObjectWrite encodeWrite(Evaluation.Write write, @Nullable StoredObject previous) {
    StoredObject object = write.object();
    if (object == null) {
      return new ObjectWrite.Delete(write.name());
    }
    if (!write.isValueChanged() || previous == null || !haveEqualAttributes(previous, object)) {
      return new ObjectWrite.Replace(write.name(), object, write.isValueChanged());
    }
    ValueDelta delta = ValueDelta.compute(previous.value(), object.value());
    return delta == null
        ? new ObjectWrite.SetValue(write.name(), object.value())
        : new ObjectWrite.Patch(write.name(), delta);
  }

  static boolean isObjectUnchanged(Evaluation.Write write, @Nullable StoredObject previous) {
    StoredObject object = write.object();
    return !write.isValueChanged()
        && object != null
        && previous != null
        && haveEqualAttributes(previous, object);
  }

  private static boolean haveEqualAttributes(StoredObject first, StoredObject second) {
    return first.kind() == second.kind()
        && Arrays.equals(first.metadata(), second.metadata())
        && first.hasSameValidator(second);
  }

  /** Returns the bundle of the validator of {@code object}, unless {@code previous} has it too. */
  static @Nullable BundleId findNewValidatorBundle(
      @Nullable StoredObject object, @Nullable StoredObject previous) {
    BundleId id = object == null ? null : object.findValidatorBundle();
    return id == null || (previous != null && id.equals(previous.findValidatorBundle()))
        ? null
        : id;
  }
}
