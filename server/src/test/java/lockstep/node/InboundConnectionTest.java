package lockstep.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import lockstep.transport.Connection;
import lockstep.transport.EventLoop;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class InboundConnectionTest {
  private final ArrayDeque<Runnable> timers = new ArrayDeque<>();
  private long nowNanos;
  private boolean isClosed;

  private final EventLoop loop =
      new EventLoop() {
        @Override
        public long nanoTime() {
          return nowNanos;
        }

        @Override
        public void execute(Runnable task) {
          schedule(0, task);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
          timers.add(() -> nowNanos += delayNanos);
          timers.add(task);
        }
      };

  /** Only frames reach the node. */
  @SuppressWarnings("NullAway")
  private InboundConnection openConnection() {
    InboundConnection handler = new InboundConnection(null, 1, loop);
    handler.handleOpen(
        new Connection() {
          @Override
          public void send(byte[] frame, int length) {}

          @Override
          public long getQueuedBytes() {
            return 0;
          }

          @Override
          public void setReadingPaused(boolean isPaused) {}

          @Override
          public @Nullable String getPeerPrincipal() {
            return null;
          }

          @Override
          public void close() {
            isClosed = true;
          }
        });
    return handler;
  }

  /** Runs timers until there is none, and returns the time of the last. */
  private Duration runTimers() {
    while (!timers.isEmpty()) {
      timers.remove().run();
    }
    return Duration.ofNanos(nowNanos);
  }

  @Test
  void closesAConnectionWithoutAHandshake() {
    openConnection();
    assertThat(runTimers()).isEqualTo(Duration.ofSeconds(30));
    assertThat(isClosed).isTrue();
  }

  @Test
  void keepsAClosedConnectionForAtMostOneSecond() {
    openConnection().handleClose("closed by the peer");
    assertThat(runTimers()).isLessThanOrEqualTo(Duration.ofSeconds(1));
  }
}
