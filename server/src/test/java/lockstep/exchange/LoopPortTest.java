package lockstep.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import lockstep.transport.EventLoop;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.junit.jupiter.api.Test;

/** A shard loop whose thread pauses after it has read the clock, while a message arrives. */
class LoopPortTest implements EventLoop, LoopPort.Receiver {
  private static final long ARRIVAL_NANOS = 1_000_000_000;

  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final List<Long> messageTimes = new ArrayList<>();
  private final LoopPort port = new Exchange(0, this, null, shard -> 0).addPort(this, this);
  private long realNanos;
  private long cachedNanos;

  @Test
  void timeOfAMessageDoesNotPrecedeItsArrival() {
    port.requestWakeUp();
    tasks.remove().run();
    assertThat(messageTimes).containsExactly(ARRIVAL_NANOS);
  }

  @Override
  public long readClock() {
    cachedNanos = realNanos;
    if (realNanos < ARRIVAL_NANOS) {
      realNanos = ARRIVAL_NANOS;
      WireWriter writer = new WireWriter();
      writer.finishBytes(Outbox.startEnvelope(writer, MessageKind.CLIENT_MESSAGE, 0));
      port.input.add(writer);
    }
    return cachedNanos;
  }

  @Override
  public void handleMessage(int sourceNodeId, MessageKind kind, int address, WireReader body) {
    messageTimes.add(cachedNanos);
  }

  @Override
  public void handleConnectionChange(int nodeId, boolean isConnected) {}

  @Override
  public boolean finishCycle() {
    return false;
  }

  @Override
  public long nanoTime() {
    return realNanos;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    tasks.add(task);
  }
}
