package lockstep.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class MessageSenderTest {
  record Message(long number) {}

  private record Timer(long dueNanos, Runnable task) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));
  private final List<Long> frameNanos = new ArrayList<>();
  private long nowNanos;

  @Test
  void keepsTheIntervalAfterAnEarlyFlush() {
    MessageSender<Message> sender =
        new MessageSender<>(new ManualLoop(), new RecordingConnection(), Codec.of(Message.class));
    sender.setMinFrameInterval(20);
    for (; nowNanos < 100; nowNanos++) {
      sender.send(new Message(nowNanos));
      if (nowNanos == 30) {
        sender.flush();
      }
      while (!timers.isEmpty() && timers.element().dueNanos() <= nowNanos) {
        timers.remove().task().run();
      }
    }
    assertThat(frameNanos).containsExactly(0L, 20L, 30L, 40L, 60L, 80L);
  }

  private final class ManualLoop implements EventLoop {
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
      timers.add(new Timer(nowNanos + delayNanos, task));
    }
  }

  private final class RecordingConnection implements Connection {
    @Override
    public void send(byte[] frame, int length) {
      frameNanos.add(nowNanos);
    }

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
    public void close() {}
  }
}
