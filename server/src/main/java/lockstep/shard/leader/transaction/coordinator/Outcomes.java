package lockstep.shard.leader.transaction.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import lockstep.evaluation.Evaluation;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Limits;
import lockstep.protocol.Result;
import lockstep.protocol.StoredObject;
import lockstep.protocol.TimeToLive;
import lockstep.shard.leader.term.Failures;
import lockstep.shard.link.Effects;
import lockstep.shard.object.ObjectWrite;
import lockstep.shard.object.ValueDelta;
import lockstep.shard.state.Command;
import lockstep.shard.transaction.Outcome;
import org.jspecify.annotations.Nullable;

/** Turns what a call returned into the smallest form that followers can apply. */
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
      BundleId bundleId = findNewValidatorBundle(write, view);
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

  static Outcome createOutcome(Evaluation.Completed completed, TransactionView view) {
    List<ObjectWrite> writes = new ArrayList<>(completed.writes().size());
    byte[] result = completed.result();
    BundleId validatorBundle = null;
    for (int index = 0; index < completed.writes().size(); index++) {
      Evaluation.Write write = completed.writes().get(index);
      StoredObject object = write.object();
      StoredObject previous = view.getObject(write.name());
      TimeToLive ttl = write.ttl();
      if (ttl != null && isObjectUnchanged(write, previous)) {
        writes.add(new ObjectWrite.SetTtl(write.name(), ttl));
        continue;
      }
      ObjectWrite encoded = encodeWrite(write, write.isRecreated() ? null : previous);
      // Followers have no base for the patch of another shard's object.
      boolean isValueKnown = !(encoded instanceof ObjectWrite.Patch) || view.isLocal(write.name());
      if (write.isRecreated()) {
        // The deletion ends the object's watches.
        writes.add(new ObjectWrite.Delete(write.name()));
        writes.add(encoded);
      } else if (isValueKnown && object != null && Arrays.equals(result, object.value())) {
        result = null;
        writes.add(0, encoded);
      } else {
        writes.add(encoded);
      }
      if (ttl != null) {
        writes.add(new ObjectWrite.SetTtl(write.name(), ttl));
      }
      validatorBundle =
          validatorBundle != null ? validatorBundle : findNewValidatorBundle(write, view);
    }
    return new Outcome(
        new Effects(writes, findAcknowledgements(completed, view), findPuts(completed)),
        result,
        validatorBundle);
  }

  /** Returns the command for a transaction that ran without an attempt. */
  static Command createCommit(long sessionId, long sequence, Outcome outcome) {
    Effects effects = outcome.effects();
    if (outcome.result() == null
        && effects.writes().size() == 1
        && effects.writes().get(0) instanceof ObjectWrite.SetValue write
        && effects.acknowledgements().isEmpty()
        && effects.puts().isEmpty()) {
      return new Command.Swap(sessionId, sequence, write.name(), write.value());
    }
    return new Command.Commit(sessionId, sequence, outcome);
  }

  private static ObjectWrite encodeWrite(Evaluation.Write write, @Nullable StoredObject previous) {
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

  private static boolean isObjectUnchanged(
      Evaluation.Write write, @Nullable StoredObject previous) {
    StoredObject object = write.object();
    return !write.isValueChanged()
        && object != null
        && previous != null
        && haveEqualAttributes(previous, object);
  }

  private static boolean haveEqualAttributes(StoredObject first, StoredObject second) {
    return first.kind() == second.kind()
        && Arrays.equals(first.metadata(), second.metadata())
        && Objects.equals(first.findValidatorBundle(), second.findValidatorBundle())
        && Arrays.equals(findValidatorPayload(first), findValidatorPayload(second));
  }

  private static byte @Nullable [] findValidatorPayload(StoredObject object) {
    return object.validator() == null ? null : object.validator().payload();
  }

  /** Returns the bundle of the written validator, unless the object already refers to it. */
  private static @Nullable BundleId findNewValidatorBundle(
      Evaluation.Write write, TransactionView view) {
    BundleId id = write.object() == null ? null : write.object().findValidatorBundle();
    StoredObject previous = id == null ? null : view.getObject(write.name());
    return previous != null && Objects.equals(id, previous.findValidatorBundle()) ? null : id;
  }

  private static List<DeliveryId> findAcknowledgements(
      Evaluation.Completed completed, TransactionView view) {
    if (completed.acknowledgedDeliveries().isEmpty()) {
      return List.of();
    }
    List<DeliveryId> deliveries = new ArrayList<>(completed.acknowledgedDeliveries().size());
    for (int index : completed.acknowledgedDeliveries()) {
      if (view.isDeliveryRevoked(index)) {
        throw new IllegalStateException(
            "the evaluator acknowledged revoked delivery " + view.getDeliveries().get(index));
      }
      deliveries.add(view.getDeliveries().get(index));
    }
    return deliveries;
  }

  private static List<Effects.Put> findPuts(Evaluation.Completed completed) {
    if (completed.puts().isEmpty()) {
      return List.of();
    }
    List<Effects.Put> puts = new ArrayList<>(completed.puts().size());
    for (int index = 0; index < completed.puts().size(); index++) {
      Evaluation.Put put = completed.puts().get(index);
      puts.add(new Effects.Put(put.channel(), put.value()));
    }
    return puts;
  }
}
