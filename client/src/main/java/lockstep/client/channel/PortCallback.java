package lockstep.client.channel;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Receives the outcome of a put or a take that waited. Exactly one method is called, once. */
public interface PortCallback {
  /** {@code result} is null for a take, or false for a put, only if the channel is closed. */
  void handleResult(@Nullable Object result);

  void handleError(Throwable error);

  /** Passes what {@code outcome} returns or throws to {@code callback}. */
  static void deliver(PortCallback callback, Supplier<? extends @Nullable Object> outcome) {
    Object result;
    try {
      result = outcome.get();
    } catch (Throwable e) {
      callback.handleError(e);
      return;
    }
    callback.handleResult(result);
  }
}
