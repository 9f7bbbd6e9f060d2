package lockstep.evaluation;

import java.util.List;
import java.util.UUID;
import lockstep.protocol.CallSeeds;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.RecordedValues;
import lockstep.protocol.StoredObject;
import org.jspecify.annotations.Nullable;

/** The state that one run of a call may read. */
public interface TransactionInput {
  /**
   * Returns whether the run may use the atom or ref {@code name}: the transaction holds it, or it
   * is on the coordinator's shard and free. Otherwise the run ends in {@link Evaluation.NeedsKeys}.
   */
  boolean isAvailable(ObjectName name);

  /** Returns an instance of {@code name} whose hashes may be known already, or {@code name}. */
  default ObjectName internName(ObjectName name) {
    return name;
  }

  /** Returns the state of an available key, or null if no such object exists. */
  @Nullable StoredObject getObject(ObjectName name);

  /** Returns {@link lockstep.protocol.Operation.Transact#listAllDeliveries}. */
  List<DeliveryId> getDeliveries();

  /** Returns whether delivery {@code index} was acknowledged or given to another taker. */
  boolean isDeliveryRevoked(int index);

  PutAccess getPutAccess(ObjectName channel);

  /** Returns the real time after which the run may end in {@link Evaluation.Expired}. */
  default long getTimeoutMillis() {
    return Long.MAX_VALUE;
  }

  /** Returns the seed of the call, and the clock samples of its earlier runs. */
  default RecordedValues getRecordedValues() {
    UUID seed = CallSeeds.createSeed();
    return new RecordedValues(
        seed.getMostSignificantBits(), seed.getLeastSignificantBits(), List.of());
  }

  /** Receives the next result of {@link #getRecordedValues}, after a run that has called that. */
  default void setRecordedValues(RecordedValues values) {}

  /** Returns the name in the caller's certificate, or "" without TLS. */
  default String getPrincipal() {
    return "";
  }

  /** Returns null if no name is protected. The other methods make their own checks. */
  default @Nullable AccessCheck getAccessCheck() {
    return null;
  }

  /** Whether a run may put on a channel. */
  enum PutAccess {
    OPEN,
    CLOSED,
    NOT_FOUND,

    /** The transaction has no reservation, so the run ends in {@link Evaluation.NeedsKeys}. */
    NOT_RESERVED,

    /** The channel is full, so the run commits only if it acknowledges a value of that channel. */
    OPEN_FOR_REQUEUE,

    /** The channel has no buffer, so a put fails. */
    UNBUFFERED;

    public boolean isOpen() {
      return this == OPEN || this == OPEN_FOR_REQUEUE;
    }
  }
}
