package lockstep.client.channel;

import java.util.Objects;
import lockstep.client.runtime.ClientRuntime;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.Envelope;
import lockstep.protocol.StoredFailure;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Why a consumer gave up on a value.
 *
 * @param channelName the channel that it was consuming
 * @param attemptCount the attempts that failed
 * @param error a copy of the last exception
 * @param key the ordering key that the value was put with, as in {@link PeekedValue#getKey}, or
 *     null
 */
public record DeliveryFailure(
    String channelName, int attemptCount, Throwable error, @Nullable Object key) {
  private static final int MAX_ERROR_BYTES = 32 << 10;
  private static final int MAX_SUMMARY_LENGTH = 1024;

  public DeliveryFailure(String channelName, int attemptCount, Throwable error) {
    this(channelName, attemptCount, error, null);
  }

  /**
   * Returns {@code failure} with the key of {@code delivered}, which may be a dead letter itself.
   */
  static byte[] addOrderingKey(byte[] failure, DeliveredValue delivered) {
    Envelope envelope = Envelope.parse(delivered.value());
    byte[] key = envelope.orderingKey();
    byte[] earlierFailure = envelope.failure();
    try {
      if (key == null && earlierFailure != null) {
        key = StoredFailure.decode(earlierFailure).orderingKey();
      }
      return key == null ? failure : StoredFailure.decode(failure).withOrderingKey(key).encode();
    } catch (MalformedDataException e) {
      return failure;
    }
  }

  /** Returns {@code failure} for the cluster of {@code target}, without the handles of another. */
  static byte[] convertFailure(byte[] failure, ClientRuntime source, ClientRuntime target) {
    DeliveryFailure decoded = decode(failure, source);
    byte[] converted = decoded.encode(target);
    try {
      var unused = target.encodeValue(decoded.key, () -> "the ordering key");
    } catch (RuntimeException e) {
      return converted;
    }
    return StoredFailure.decode(converted)
        .withOrderingKey(StoredFailure.decode(failure).orderingKey())
        .encode();
  }

  /** Returns the encoded failure that is stored with {@code delivered}, or null. */
  static byte @Nullable [] parseFailure(DeliveredValue delivered, RemoteChannel<?> channel) {
    byte[] stored = Envelope.parse(delivered.value()).failure();
    return stored == null ? null : addOrderingKey(expandFailure(stored, channel), delivered);
  }

  static DeliveryFailure decode(byte[] bytes, ClientRuntime runtime) {
    StoredFailure stored = StoredFailure.decode(bytes);
    Throwable error = (Throwable) Objects.requireNonNull(runtime.decodeValue(stored.error()));
    return new DeliveryFailure(
        stored.channelName(),
        stored.attemptCount(),
        error,
        stored.orderingKey().length == 0 ? null : runtime.decodeOrderingKey(stored.orderingKey()));
  }

  /**
   * Returns {@code bytes}, or a complete failure if the shard of {@code channel} abbreviated it.
   */
  private static byte[] expandFailure(byte[] bytes, RemoteChannel<?> channel) {
    try {
      StoredFailure stored = StoredFailure.decode(bytes);
      if (!stored.isAbbreviated()) {
        return bytes;
      }
      Throwable error =
          new LockstepException(
              ErrorType.LIMIT_EXCEEDED,
              "the last exception was not stored, because a server was short of heap or disk");
      error.setStackTrace(new StackTraceElement[0]);
      return new DeliveryFailure(channel.getName(), stored.attemptCount(), error)
          .encode(channel.channels.runtime);
    } catch (MalformedDataException e) {
      return bytes;
    }
  }

  /** Returns whether the failure in {@code bytes} happened on {@code channel}. */
  static boolean isFromChannel(byte[] bytes, RemoteChannel<?> channel) {
    try {
      return StoredFailure.decode(bytes).channelName().equals(channel.getName());
    } catch (MalformedDataException e) {
      return false;
    }
  }

  /** Omits the key. */
  byte[] encode(ClientRuntime runtime) {
    return new StoredFailure(channelName, attemptCount, encodeError(runtime)).encode();
  }

  /** Substitutes a summary for an exception that is too large, or whose data has no encoding. */
  private byte[] encodeError(ClientRuntime runtime) {
    String reason;
    try {
      byte[] encoded = runtime.encodeValue(error, () -> "the exception");
      if (encoded.length <= MAX_ERROR_BYTES) {
        return encoded;
      }
      reason = "exceeds " + MAX_ERROR_BYTES + " bytes";
    } catch (Throwable e) {
      reason = "has no encoding";
    }
    String text = error.getClass().getName() + ": " + error.getMessage();
    Throwable summary =
        new RuntimeException(
            text.substring(0, Math.min(text.length(), MAX_SUMMARY_LENGTH))
                + " (the original exception "
                + reason
                + ")");
    summary.setStackTrace(new StackTraceElement[0]);
    return runtime.encodeValue(summary, () -> "the exception");
  }
}
