package lockstep.client.core;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.transport.Address;
import lockstep.transport.EventLoop;
import lockstep.transport.Network;
import org.jspecify.annotations.Nullable;

/**
 * The bytes-level client: routing, sessions, resending, takers and watches.
 *
 * <p>All public methods are thread-safe and never block. Calls from one thread take effect in
 * order. Handlers and futures complete on the event loop, and must not block it.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class ClientCore {
  /** The timeout of an operation that may wait forever. */
  public static final long NO_TIMEOUT = Long.MAX_VALUE;

  /** Creates a client; {@code random} supplies session nonces, lanes and jitter. */
  public ClientCore(EventLoop loop, Network network, List<Address> seeds, RandomGenerator random) {}

  /**
   * Starts connecting. The future completes when a server has described the cluster, or fails with
   * a {@link java.net.ConnectException} that lists each server's error after {@code timeoutNanos}.
   * The client keeps trying until it is closed, and accepts operations at any time.
   */
  public CompletableFuture<Void> connect(long timeoutNanos) {
    throw new UnsupportedOperationException();
  }

  /**
   * Runs {@code operation} exactly once. Cancelling it acts as an early timeout.
   *
   * @param bundle the encoded bundle that the operation's call refers to, if any
   */
  public Cancellable submit(
      Operation operation, byte @Nullable [] bundle, long timeoutNanos, ResultHandler handler) {
    throw new UnsupportedOperationException();
  }

  /** Reads an atom or a ref, linearizably. */
  public void read(ObjectName name, long timeoutNanos, ReadHandler handler) {
    throw new UnsupportedOperationException();
  }

  /** Takes one value, waiting without a timeout. Takes on one channel are served in order. */
  public Cancellable take(ObjectName channel, TakeHandler handler) {
    throw new UnsupportedOperationException();
  }

  /** Takes one value if the channel has one. */
  public void poll(ObjectName channel, long timeoutNanos, TakeHandler handler) {
    throw new UnsupportedOperationException();
  }

  /** Watches an atom or a ref. The timeout applies until {@link WatchHandler#handleStart}. */
  public Cancellable watch(ObjectName name, long timeoutNanos, WatchHandler handler) {
    throw new UnsupportedOperationException();
  }

  /** Finishes submitted requests, ends all sessions and disconnects, within two seconds. */
  public CompletableFuture<Void> close() {
    throw new UnsupportedOperationException();
  }
}
