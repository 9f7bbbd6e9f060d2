package lockstep.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import lockstep.storage.WriteAheadLog;
import lockstep.transport.Connection;
import lockstep.transport.EventLoop;
import lockstep.wire.MalformedDataException;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Moves envelopes between the node's connections, its gateway and its shard loops, in cycles. After
 * the network loop has read every socket, it hands each loop its input, requests one sync, and
 * sends one frame per peer and per client, with whatever the loops have published since the last
 * cycle.
 *
 * <p>A frame between nodes is a sequence of envelopes, and then the sender's synced WAL position as
 * 8 bytes. Runs on the network loop, unless noted.
 */
public final class Exchange {
  /** The gateway. */
  public interface Listener {
    void handleMessage(int sourceNodeId, MessageKind kind, int address, WireReader body);

    /** Reports that messages to and from {@code nodeId} may have been lost. */
    void handleConnectionChange(int nodeId, boolean isConnected);

    /** Sends the frames for clients. */
    void flushClients();
  }

  private final EventLoop loop;
  private final WriteAheadLog wal;

  private final InputSplitter splitter;
  private final Outlet ownOutlet;
  private final Map<Integer, Outlet> outletsByNode = new ConcurrentHashMap<>();
  private final List<Outlet> peerOutlets = new ArrayList<>();
  private final Outbox outbox = new Outbox(this::requestCycle);
  private final Runnable cycleTask = this::runCycle;
  private final Runnable outputTask = this::collectOutput;
  private final AtomicBoolean isOutputTaskQueued = new AtomicBoolean();
  private @Nullable Listener listener;

  private volatile boolean needsSync;
  private boolean isCycleRequested;
  private boolean isFlushDue;
  private long lastOutletId;

  /** {@code getLoopIndex} maps a shard to its loop, or throws {@link MalformedDataException}. */
  public Exchange(int ownNodeId, EventLoop loop, WriteAheadLog wal, IntUnaryOperator getLoopIndex) {

    this.loop = loop;
    this.wal = wal;

    splitter = new InputSplitter(getLoopIndex);
    ownOutlet = new Outlet(++lastOutletId, ownNodeId, null);
    outbox.setOutlet(ownNodeId, ownOutlet);
  }

  /** Adds the next shard loop. Called before the first cycle, like {@link #setListener}. */
  public LoopPort addPort(EventLoop shardLoop, LoopPort.Receiver receiver) {
    LoopPort port = new LoopPort(this, shardLoop, receiver, ownOutlet);
    splitter.addPort(port);
    return port;
  }

  public void setListener(Listener gateway) {
    listener = gateway;
  }

  /** Returns the outbox of the network loop. */
  public Outbox getOutbox() {
    return outbox;
  }

  /** Replaces the connection to {@code nodeId}, and closes the previous one. */
  public void setConnection(int nodeId, @Nullable Connection connection) {
    Outlet outlet = connection == null ? null : new Outlet(++lastOutletId, nodeId, connection);
    Outlet previous = outletsByNode.remove(nodeId);
    if (previous != null) {
      previous.close();
      peerOutlets.remove(previous);
      announceOutlet(nodeId, null);
    }
    if (outlet != null) {
      outletsByNode.put(nodeId, outlet);
      peerOutlets.add(outlet);
      announceOutlet(nodeId, outlet);
    }
  }

  private void announceOutlet(int nodeId, @Nullable Outlet outlet) {
    outbox.setOutlet(nodeId, outlet);
    splitter.addConnectionChange(nodeId, outlet == null ? 0 : outlet.id);
    getListener().handleConnectionChange(nodeId, outlet != null);
    requestCycle();
  }

  /**
   * Handles a frame from the current connection to {@code nodeId}. {@code positionObserver} gets
   * the peer's synced position before any message that depends on it is handled.
   */
  public void handleFrame(int nodeId, WireReader frame, LongConsumer positionObserver) {
    int length = frame.getRemainingBytes() - Long.BYTES;
    WireReader envelopes = new WireReader(frame.getBuffer(), frame.skip(length), length);
    positionObserver.accept(frame.readFixedLong());
    if (length > 0 && outletsByNode.containsKey(nodeId)) {
      splitter.splitEnvelopes(nodeId, envelopes, getListener());
      requestCycle();
    }
  }

  /** Sends a frame without envelopes, which shows the peer that {@code connection} works. */
  public void sendEmptyFrame(Connection connection) {
    sendFrame(connection, new WireWriter(Long.BYTES));
  }

  /** Makes sure that {@link Listener#flushClients} is called. */
  public void requestFlush() {
    if (!isFlushDue) {
      requestCycle();
    }
  }

  /** Runs a cycle once the network loop has handled the frames that are waiting. */
  private void requestCycle() {
    if (!isCycleRequested) {
      isCycleRequested = true;
      loop.executeAtEndOfCycle(cycleTask);
    }
  }

  /** Returns the outlet of {@code nodeId}, or null unless it has {@code outletId}. Thread-safe. */
  @Nullable Outlet findOutlet(int nodeId, long outletId) {
    Outlet outlet = outletsByNode.get(nodeId);
    return outlet != null && outlet.id == outletId ? outlet : null;
  }

  /** Reports the end of a shard loop's cycle. Thread-safe. */
  void handleOutput(boolean hasMessages, boolean hasRecords) {
    if (hasRecords) {
      needsSync = true;
    }
    if ((hasMessages || hasRecords) && isOutputTaskQueued.compareAndSet(false, true)) {
      loop.execute(outputTask);
    }
  }

  /** Reports a sync of the WAL. Thread-safe. */
  public void handleSynced() {
    for (Outlet outlet : outletsByNode.values()) {
      if (!outlet.heldEnvelopes.isEmpty()) {
        handleOutput(/* hasMessages= */ true, /* hasRecords= */ false);
        return;
      }
    }
  }

  private void collectOutput() {
    isOutputTaskQueued.set(false);
    requestCycle();
  }

  private void runCycle() {
    isCycleRequested = false;
    isFlushDue = true;
    if (needsSync) {
      needsSync = false;
      wal.requestSync();
    }
    outbox.publish();
    for (WireWriter chunk; (chunk = ownOutlet.mailbox.poll()) != null; ) {
      WireReader envelopes = new WireReader(chunk.getBuffer(), 0, chunk.size());
      splitter.splitEnvelopes(ownOutlet.nodeId, envelopes, getListener());
    }
    // The system calls come last, so that they can overlap the loops' work.
    splitter.startLoops();
    for (int index = 0; index < peerOutlets.size(); index++) {
      Outlet outlet = peerOutlets.get(index);
      outlet.heldEnvelopes.release(wal.getSyncedPosition(), outlet.mailbox);
      for (WireWriter chunk; (chunk = outlet.mailbox.poll()) != null; ) {
        sendFrame(Objects.requireNonNull(outlet.connection), chunk);
      }
    }
    getListener().flushClients();
    isFlushDue = false;
  }

  private void sendFrame(Connection connection, WireWriter envelopes) {

    envelopes.writeFixedLong(wal.getSyncedPosition());
    connection.send(envelopes.getBuffer(), envelopes.size());
  }

  private Listener getListener() {
    return Objects.requireNonNull(listener);
  }
}
