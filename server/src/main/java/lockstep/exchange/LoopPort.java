package lockstep.exchange;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import lockstep.transport.EventLoop;
import lockstep.wire.MalformedDataException;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard loop's side of the {@link Exchange}. Confined to that loop, unless noted. */
public final class LoopPort {
  /** Time after which a loop with more input publishes the output that it has. */
  private static final long SLICE_NANOS = Duration.ofMillis(1).toNanos();

  /** The same in cycles that are not paced, where the next stage can start on it at once. */
  private static final long UNPACED_SLICE_NANOS = Duration.ofNanos(250_000).toNanos();

  private static final Logger LOGGER = LoggerFactory.getLogger(LoopPort.class);

  /** The shard loop. */
  public interface Receiver {
    /** Returns the time for the next message, or for the end of the cycle. */
    long readClock();

    void handleMessage(int sourceNodeId, MessageKind kind, int address, WireReader body);

    /** Reports that messages to and from {@code nodeId} may have been lost. */
    void handleConnectionChange(int nodeId, boolean isConnected);

    /** Produces the cycle's last messages, and returns whether the cycle has added to the WAL. */
    boolean finishCycle();
  }

  private final Exchange exchange;
  private final EventLoop loop;
  private final Receiver receiver;
  private final Outbox outbox = new Outbox(this::requestEndOfCycle);
  private final Runnable readTask = this::readInput;
  private final Runnable endCycleTask = this::endCycle;

  final Mailbox input = new Mailbox();

  /** Set from before {@link #readTask} is queued until it has found no more input. */
  private final AtomicBoolean isReading = new AtomicBoolean();

  /** Whether the loop should run in the next cycle even if it has no input. */
  private volatile boolean isWakeUpRequested;

  private volatile long commitLatencyNanos;

  /** The cycle that waits for this loop's output. Written before {@link #readTask} is queued. */
  private Exchange.@Nullable Barrier barrier;

  private Exchange.@Nullable Barrier reachedBarrier;
  private WireReader reader = new WireReader(new byte[0]);
  private int sourceNodeId;
  private boolean isEndOfCycleQueued;

  LoopPort(Exchange exchange, EventLoop loop, Receiver receiver, Outlet ownOutlet) {
    this.exchange = exchange;
    this.loop = loop;
    this.receiver = receiver;
    outbox.setOutlet(ownOutlet.nodeId, ownOutlet);
  }

  public Outbox getOutbox() {
    return outbox;
  }

  /** Reports the recent commit latency of the loop's leaders, for the {@link CyclePacer}. */
  public void setCommitLatencyNanos(long nanos) {
    commitLatencyNanos = nanos;
  }

  /** Thread-safe. */
  long getCommitLatencyNanos() {
    return commitLatencyNanos;
  }

  /** Calls {@link Receiver#finishCycle} once the loop has handled the input that is waiting. */
  public void requestEndOfCycle() {
    if (!isEndOfCycleQueued) {
      isEndOfCycleQueued = true;
      loop.executeAtEndOfCycle(endCycleTask);
    }
  }

  /** Makes the loop run a cycle: now, or with the next cycle of a paced exchange. Thread-safe. */
  public void requestWakeUp() {
    isWakeUpRequested = true;
    if (!exchange.isPaused()) {
      startReading(null);
    }
  }

  /** Returns whether messages wait to be handled. */
  public boolean hasInput() {
    return reader.hasRemaining() || input.getQueuedBytes() > 0;
  }

  /** Thread-safe. */
  boolean hasWork() {
    return isWakeUpRequested || input.getQueuedBytes() > 0;
  }

  /** Wakes the loop unless it is still reading; only then does {@code cycle} await it. */
  void startReading(Exchange.@Nullable Barrier cycle) {
    if (isReading.compareAndSet(false, true)) {
      barrier = cycle;
      if (cycle != null) {
        cycle.register();
      }
      loop.execute(readTask);
    }
  }

  private void readInput() {
    isWakeUpRequested = false;
    requestEndOfCycle();
    long startNanos = receiver.readClock();
    long sliceNanos = exchange.isPaused() ? SLICE_NANOS : UNPACED_SLICE_NANOS;
    while (reader.hasRemaining() || takeChunk()) {
      readEnvelope();
      if (receiver.readClock() - startNanos > sliceNanos) {
        loop.schedule(1, readTask);
        return;
      }
    }
    if (reachedBarrier != null) {
      reachedBarrier.arrive();
    }
    reachedBarrier = barrier;
    isReading.set(false);
    if (input.getQueuedBytes() > 0 || (isWakeUpRequested && !exchange.isPaused())) {
      startReading(null);
    }
  }

  private boolean takeChunk() {
    WireWriter chunk = input.poll();
    if (chunk != null) {
      reader = new WireReader(chunk.getBuffer(), 0, chunk.size());
      // The chunk may have arrived after the last reading, and a delay must not start before that.
      receiver.readClock();
    }
    return chunk != null;
  }

  private void readEnvelope() {
    MessageKind kind = MessageKind.decode(reader.readByte());
    int address = reader.readVarInt();
    WireReader body = reader.readSlice();
    if (kind == MessageKind.SOURCE) {
      sourceNodeId = address;
    } else if (kind == MessageKind.CONNECTION_CHANGE) {
      Outlet outlet = exchange.findOutlet(sourceNodeId, body.readVarLong());
      outbox.setOutlet(sourceNodeId, outlet);
      receiver.handleConnectionChange(sourceNodeId, outlet != null);
    } else {
      try {
        receiver.handleMessage(sourceNodeId, kind, address, body);
      } catch (MalformedDataException malformed) {
        LOGGER.warn("node {} sent a malformed {}: {}", sourceNodeId, kind, malformed.getMessage());
        outbox.closeOutlet(sourceNodeId);
      }
    }
  }

  private void endCycle() {
    receiver.readClock();
    boolean needsSync = receiver.finishCycle();
    isEndOfCycleQueued = false;
    exchange.handleOutput(outbox.publish(), needsSync);
    if (reachedBarrier != null) {
      reachedBarrier.arrive();
      reachedBarrier = null;
    }
  }
}
