package lockstep.client.channel;

import java.util.Objects;
import lockstep.client.runtime.ClientRuntime;
import lockstep.wire.Codec;
import lockstep.wire.MalformedDataException;

/**
 * Why a consumer gave up on a value.
 *
 * @param channelName the channel that it was consuming
 * @param attemptCount the deliveries that failed
 * @param error a copy of the last exception
 */
public record DeliveryFailure(String channelName, int attemptCount, Throwable error) {
  private static final int MAX_ERROR_BYTES = 32 << 10;
  private static final int MAX_SUMMARY_LENGTH = 1024;
  private static final Codec<Image> CODEC = Codec.of(Image.class);

  @SuppressWarnings("ArrayRecordComponent")
  private record Image(String channelName, int attemptCount, byte[] error) {}

  static DeliveryFailure decode(byte[] bytes, ClientRuntime runtime) {
    Image image = CODEC.decode(bytes);
    Throwable error = (Throwable) Objects.requireNonNull(runtime.decodeValue(image.error));
    return new DeliveryFailure(image.channelName, image.attemptCount, error);
  }

  /** Returns whether the failure in {@code bytes} happened on {@code channel}. */
  static boolean isFromChannel(byte[] bytes, RemoteChannel<?> channel) {
    try {
      return CODEC.decode(bytes).channelName.equals(channel.getName().toString());
    } catch (MalformedDataException e) {
      return false;
    }
  }

  byte[] encode(ClientRuntime runtime) {
    return CODEC.encode(new Image(channelName, attemptCount, encodeError(runtime)));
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
