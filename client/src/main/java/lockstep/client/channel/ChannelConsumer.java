package lockstep.client.channel;

import java.io.Closeable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@link RemoteChannel#consume}. It ends when it is closed, when its client is
 * closed, or when the channel is closed and drained. Thread-safe.
 */
public interface ChannelConsumer extends Closeable {
  /** Starts the consumers of one client. */
  interface Factory {
    <T> ChannelConsumer startConsumer(
        DeliverySource<T> source, DeliveryHandler<T> handler, ConsumerOptions options);
  }

  /** Returns a future that completes when the consumer has ended. */
  CompletableFuture<@Nullable Void> getCompletion();

  /** Stops taking, and gives back the values that no handler is running on. Does not wait. */
  void stop();

  /**
   * Stops taking, and waits until the running handlers have ended and the shard has settled their
   * values, but for at most the client's timeout: a handler or a listener may itself be waiting for
   * the caller. Handlers that still run then continue, the error listener gets a {@link
   * java.util.concurrent.TimeoutException}, and {@link #getCompletion} tells their end. A handler
   * or a listener that calls this does not wait.
   */
  @Override
  void close();
}
