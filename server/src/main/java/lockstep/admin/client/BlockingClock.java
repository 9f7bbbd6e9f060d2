package lockstep.admin.client;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The time and the waits of an administrative command. The simulator has a virtual one. */
public interface BlockingClock {
  BlockingClock SYSTEM =
      new BlockingClock() {
        @Override
        public long nanoTime() {
          return System.nanoTime();
        }

        @Override
        public Instant getInstant() {
          return Instant.now();
        }

        @Override
        public <T> CompletableFuture<T> setTimeout(CompletableFuture<T> future, Duration timeout) {
          return future.orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
        }

        @Override
        public <T> T awaitResult(CompletableFuture<T> future)
            throws ExecutionException, InterruptedIOException {
          try {
            return future.get();
          } catch (InterruptedException interrupted) {
            throw restoreInterrupt();
          }
        }

        @Override
        public void sleep(Duration duration) throws InterruptedIOException {
          try {
            TimeUnit.NANOSECONDS.sleep(duration.toNanos());
          } catch (InterruptedException interrupted) {
            throw restoreInterrupt();
          }
        }

        private InterruptedIOException restoreInterrupt() {
          Thread.currentThread().interrupt();
          return new InterruptedIOException("interrupted while waiting for a server");
        }
      };

  long nanoTime();

  Instant getInstant();

  /** Returns {@code future}, which fails with a {@link TimeoutException} after {@code timeout}. */
  <T> CompletableFuture<T> setTimeout(CompletableFuture<T> future, Duration timeout);

  <T> T awaitResult(CompletableFuture<T> future) throws ExecutionException, InterruptedIOException;

  void sleep(Duration duration) throws InterruptedIOException;
}
