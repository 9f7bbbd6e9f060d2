package lockstep.exchange;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import lockstep.transport.EventLoop;
import lockstep.wire.MalformedDataException;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard loop's side of the {@link Exchange}. Confined to that loop, unless noted. */
public final class LoopPort {
  /** Time after which a loop with more input publishes the output that it has. */
  private static final long SLICE_NANOS = Duration.ofNanos(500_000).toNanos();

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

  /** Whether {@link #readTask} is queued and has not started. */
  private final AtomicBoolean isReadQueued = new AtomicBoolean();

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

  /** Calls {@link Receiver#finishCycle} once the loop has handled the input that is waiting. */
  public void requestEndOfCycle() {
    if (!isEndOfCycleQueued) {
      isEndOfCycleQueued = true;
      loop.executeAtEndOfCycle(endCycleTask);
    }
  }

  /** Makes the loop read its input and finish a cycle. Thread-safe. */
  public void requestWakeUp() {
    if (isReadQueued.compareAndSet(false, true)) {
      loop.execute(readTask);
    }
  }

  /** Returns whether messages wait to be handled. */
  public boolean hasInput() {
    return reader.hasRemaining() || input.getQueuedBytes() > 0;
  }

  private void readInput() {
    isReadQueued.set(false);
    requestEndOfCycle();
    long startNanos = receiver.readClock();
    while (reader.hasRemaining() || takeChunk()) {
      readEnvelope();
      if (receiver.readClock() - startNanos > SLICE_NANOS) {
        if (isReadQueued.compareAndSet(false, true)) {
          loop.schedule(1, readTask);
        }
        return;
      }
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
  }
}
