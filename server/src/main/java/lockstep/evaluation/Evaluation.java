package lockstep.evaluation;

import java.util.List;
import lockstep.protocol.BundleId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.protocol.StoredObject;
import lockstep.protocol.TimeToLive;
import org.jspecify.annotations.Nullable;

/** How one run of a call ended. */
public sealed interface Evaluation {
  /**
   * The call returned and all validators passed.
   *
   * @param writes at most one per name. A validator in a write is either the object's previous one
   *     or uses the call's bundle.
   * @param acknowledgedDeliveries indexes into {@link TransactionInput#getDeliveries}
   * @param result the encoded return value; the same array as a written value if it is that value
   */
  record Completed(
      List<Write> writes, List<Integer> acknowledgedDeliveries, List<Put> puts, byte[] result)
      implements Evaluation {}

  /** The transaction ends with no effect. */
  record Failed(Result.Failed failure) implements Evaluation {}

  /**
   * The run used a key or a channel that the transaction does not hold. Besides that one, {@code
   * keys} may list others that the call is likely to use.
   */
  record NeedsKeys(List<ObjectName> keys, List<ObjectName> putChannels) implements Evaluation {}

  /** The run was stopped at {@link TransactionInput#getTimeoutMillis}, with no effect. */
  record Expired() implements Evaluation {}

  /** The bundle of the call or of a validator is not loaded. */
  record NeedsBundle(BundleId id) implements Evaluation {}

  /**
   * Sets the state of {@code name}, or deletes it if {@code object} is null.
   *
   * @param isValueChanged false if only the validator, the metadata or the TTL was set, which
   *     watches ignore
   * @param ttl replaces the TTL of {@code object}, unless it is null
   * @param isRecreated whether the run deleted the stored object before it created {@code object}
   */
  record Write(
      ObjectName name,
      @Nullable StoredObject object,
      boolean isValueChanged,
      @Nullable TimeToLive ttl,
      boolean isRecreated) {
    public Write(
        ObjectName name,
        @Nullable StoredObject object,
        boolean isValueChanged,
        @Nullable TimeToLive ttl) {
      this(name, object, isValueChanged, ttl, false);
    }

    public Write(ObjectName name, @Nullable StoredObject object, boolean isValueChanged) {
      this(name, object, isValueChanged, null);
    }

    public Write(ObjectName name, @Nullable StoredObject object) {
      this(name, object, true);
    }
  }

  /** Appends an encoded {@code value} to {@code channel}. */
  record Put(ObjectName channel, byte[] value) {}
}
