package lockstep.client.channel;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import lockstep.client.core.ClientCore;
import lockstep.client.core.ResultHandler;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import org.jspecify.annotations.Nullable;

/**
 * Bounds how long an {@code alts!} waits for a shard's first answer. core.async does not tell a
 * port whether {@code :default} or {@code :priority} is present, so every clause waits for it. Once
 * a probe has timed out, clauses on that channel stop waiting until the shard answers again.
 */
final class ShardProbes {
  /** Longer than a failover, so that a failover does not make a channel look empty. */
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  static final long ACTIVITY_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final ClientCore core;
  private final Set<ObjectName> unresponsiveChannels = ConcurrentHashMap.newKeySet();

  ShardProbes(ClientCore core) {
    this.core = core;
  }

  boolean isUnresponsive(ObjectName channel) {
    return unresponsiveChannels.contains(channel);
  }

  void markUnresponsive(ObjectName channel) {
    if (unresponsiveChannels.add(channel)) {
      // No reservation has sequence number 0, so this only waits for the shard.
      core.submit(
          new Operation.CancelReservation(channel, 0),
          null,
          ClientCore.NO_TIMEOUT,
          ResultHandler.onCompletion(() -> unresponsiveChannels.remove(channel)));
    }
  }

  /** Returns the value of {@code future}, or null once {@code handler} is inactive. */
  static <T> @Nullable T awaitWhileActive(CompletableFuture<T> future, PortHandler handler) {
    while (handler.isActive()) {
      T value = await(future, ACTIVITY_CHECK_INTERVAL_NANOS);
      if (value != null) {
        return value;
      }
    }
    return null;
  }

  /** Returns the value of {@code future}, or null after the timeout. An interrupt stays set. */
  static <T> @Nullable T await(CompletableFuture<T> future, long timeoutNanos) {
    boolean wasInterrupted = Thread.interrupted();
    try {
      return future.get(timeoutNanos, TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      return null;
    } catch (InterruptedException e) {
      wasInterrupted = true;
      return null;
    } catch (ExecutionException e) {
      throw new IllegalStateException("an outcome is never exceptional", e);
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Commits {@code handler} and returns its callback, or returns null if another clause won. */
  static @Nullable PortCallback commitIfActive(PortHandler handler) {
    Lock lock = handler.getLock();
    lock.lock();
    try {
      return handler.isActive() ? handler.commit() : null;
    } finally {
      lock.unlock();
    }
  }
}
