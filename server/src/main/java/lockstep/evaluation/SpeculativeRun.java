package lockstep.evaluation;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import lockstep.protocol.Call;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import org.jspecify.annotations.Nullable;

/**
 * A run of a call on another thread, ahead of its turn, on copies of its predicted objects. It
 * records what it reads. Its outcome counts only if the real input gives the same answers, so it
 * equals that of a serial run.
 */
public final class SpeculativeRun implements TransactionInput {
  private static final int SPIN_COUNT = 1024;
  private static final long PARK_NANOS = 50_000;

  private final Call call;
  private final List<ObjectName> keys;
  private final @Nullable StoredObject[] objects;
  private final List<DeliveryId> deliveries;
  private final AtomicBoolean isClaimed = new AtomicBoolean();

  /** The indexes into {@link #keys} that the run has read, in order. */
  private final int[] readIndexes;

  private int readCount;
  private long readMask;
  private long deliveryMask;
  private boolean hasMissed;
  private volatile @Nullable Evaluation evaluation;

  /** {@code keys} and {@code deliveries} have at most 64 elements each. */
  public SpeculativeRun(
      Call call,
      List<ObjectName> keys,
      @Nullable StoredObject[] objects,
      List<DeliveryId> deliveries) {
    this.call = call;
    this.keys = keys;
    this.objects = objects;
    this.deliveries = deliveries;
    readIndexes = new int[keys.size()];
  }

  /** Evaluates the call, unless its turn has come. */
  public void runIfUnclaimed(Evaluator evaluator) {
    if (isClaimed.compareAndSet(false, true)) {
      evaluation = evaluator.evaluate(call, this);
    }
  }

  /** Prevents the run if it has not started. */
  public void cancel() {
    isClaimed.set(true);
  }

  /** Returns the outcome for {@code input}, or null if the caller must evaluate the call itself. */
  public @Nullable Evaluation takeOutcome(TransactionInput input) {
    if (isClaimed.compareAndSet(false, true)) {
      return null;
    }
    Evaluation outcome;
    for (int spinCount = 0; (outcome = evaluation) == null; spinCount++) {
      if (spinCount < SPIN_COUNT) {
        Thread.onSpinWait();
      } else {
        LockSupport.parkNanos(PARK_NANOS);
      }
    }
    return outcome instanceof Evaluation.Completed && !hasMissed && hasSameReads(input)
        ? outcome
        : null;
  }

  private boolean hasSameReads(TransactionInput input) {
    for (int index = 0; index < readCount; index++) {
      ObjectName name = keys.get(readIndexes[index]);
      if (!input.isAvailable(name)
          || !areEqual(objects[readIndexes[index]], input.getObject(name))) {
        return false;
      }
    }
    for (int index = 0; index < deliveries.size(); index++) {
      if ((deliveryMask & (1L << index)) != 0 && input.isDeliveryRevoked(index)) {
        return false;
      }
    }
    return true;
  }

  private static boolean areEqual(@Nullable StoredObject first, @Nullable StoredObject second) {
    if (first == null || second == null) {
      return first == null && second == null;
    }
    return first.kind() == second.kind()
        && Arrays.equals(first.value(), second.value())
        && Arrays.equals(first.metadata(), second.metadata())
        && (first.validator() == null || second.validator() == null
            ? first.validator() == null && second.validator() == null
            : Arrays.equals(first.validator().payload(), second.validator().payload())
                && Objects.equals(
                    first.findValidatorBundle(), second.findValidatorBundle()));
  }

  /** Returns the index of {@code name} in {@link #keys}, or -1. */
  private int recordRead(ObjectName name) {
    int index = keys.indexOf(name);
    if (index < 0) {
      hasMissed = true;
    } else if ((readMask & (1L << index)) == 0) {
      readMask |= 1L << index;
      readIndexes[readCount++] = index;
    }
    return index;
  }

  @Override
  public boolean isAvailable(ObjectName name) {
    return recordRead(name) >= 0;
  }

  @Override
  public @Nullable StoredObject getObject(ObjectName name) {
    return objects[recordRead(name)];
  }

  @Override
  public List<DeliveryId> getDeliveries() {
    return deliveries;
  }

  @Override
  public boolean isDeliveryRevoked(int index) {
    deliveryMask |= 1L << index;
    return false;
  }

  @Override
  public PutAccess getPutAccess(ObjectName channel) {
    hasMissed = true;
    return PutAccess.NOT_RESERVED;
  }
}
