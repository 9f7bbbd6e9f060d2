package lockstep.peer;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import lockstep.peer.ControlMessage.Progress;
import lockstep.raft.RaftTimeouts;
import lockstep.transport.Connection;
import lockstep.transport.ConnectionHandler;
import lockstep.transport.EventLoop;
import lockstep.transport.Network;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * Sends this node's {@link Progress} to the {@link Witness} of every peer, on a connection that
 * carries nothing back. When a process ends, TCP resets a socket that has unread data, and may drop
 * what it has not delivered. This socket has none, so it delivers every report and then closes in
 * order, however late. It never uses a relay, whose end would look the same. Runs on the network
 * loop, so that a report precedes the messages that depend on it.
 */
public final class ProgressReporter {
  private final EventLoop loop;
  private final Network network;
  private final PeerDirectory directory;
  private final Witness witness;
  private final RaftTimeouts timeouts;
  private final LongSupplier syncedPosition;
  private final Map<Peer, Stream> streams = new LinkedHashMap<>();

  private Progress progress = new Progress(0, false);
  private volatile boolean hasReportedVerification;

  public ProgressReporter(
      EventLoop loop,
      Network network,
      PeerDirectory directory,
      Witness witness,
      RaftTimeouts timeouts,
      LongSupplier syncedPosition) {
    this.loop = loop;
    this.network = network;
    this.directory = directory;
    this.witness = witness;
    this.timeouts = timeouts;
    this.syncedPosition = syncedPosition;
  }

  /** Returns whether the reachable peers can vouch for this boot. Thread-safe. */
  public boolean hasReportedVerification() {
    return hasReportedVerification;
  }

  /** Hands a new synced position to the sockets. Must precede every message that depends on it. */
  public void reportPosition() {
    report(progress.isVerified());
  }

  public void handleTick(boolean isVerified) {
    streams.values().removeIf(Stream::closeIfRemoved);
    directory.getPeers().forEach(peer -> streams.computeIfAbsent(peer, Stream::new).handleTick());
    report(isVerified);
    if (progress.isVerified() && streams.values().stream().noneMatch(Stream::isOpening)) {
      hasReportedVerification = true;
    }
  }

  private void report(boolean isVerified) {
    long position = syncedPosition.getAsLong();
    if (position != progress.syncedPosition() || isVerified != progress.isVerified()) {
      progress = new Progress(position, isVerified);
      byte[] frame = ControlMessage.CODEC.encode(progress);
      streams.values().forEach(stream -> stream.send(frame));
    }
  }

  private final class Stream implements PeerConnection.Listener {
    private final Peer peer;

    private @Nullable PeerConnection connection;
    private @Nullable Connection sender;
    private long lastContactNanos;

    /** When the peer's host accepted the connection; null before that, and after the handshake. */
    private @Nullable Long establishedNanos;

    Stream(Peer peer) {
      this.peer = peer;
    }

    boolean isOpening() {
      return sender == null && peer.isAliveDirectly();
    }

    boolean closeIfRemoved() {
      boolean isRemoved = directory.findPeer(peer.getNodeId()) != peer;
      if (isRemoved) {
        close();
      }
      return isRemoved;
    }

    void handleTick() {
      if (sender != null && peer.isAliveDirectly()) {
        lastContactNanos = loop.nanoTime();
      } else if (loop.nanoTime() - lastContactNanos > timeouts.getStartDelayNanos() / 2) {
        // The witness must probe the port of a silent peer more than once per start delay.
        reportUnansweredHandshake();
        close();
      }
      if (connection == null) {
        lastContactNanos = loop.nanoTime();
        connection =
            new PeerConnection(directory, peer, /* relay= */ null, this)
                .open(network, loop, ControlMessage.LANE);
      }
    }

    void send(byte[] frame) {
      if (sender == null) {
        return;
      }
      sender.send(frame, frame.length);
      sender.flush();
      if (sender.getQueuedBytes() > 0) {
        // An exit would drop this frame, and still close the connection in order.
        sender.abort();
        sender = null;
      }
    }

    private void close() {
      send(ControlMessage.CODEC.encode(new ControlMessage.ReportsEnded()));
      if (connection != null) {
        connection.close();
      }
      connection = null;
      sender = null;
    }

    /** A host that accepts a connection, which no process then answers, runs one that hangs. */
    private void reportUnansweredHandshake() {
      if (establishedNanos != null && !peer.isBehindProxy()) {
        witness.observeUnservedPort(peer.getNodeId(), establishedNanos);
      }
      establishedNanos = null;
    }

    @Override
    public void handleEstablished() {
      establishedNanos = witness.readClock();
      lastContactNanos = loop.nanoTime();
    }

    @Override
    public void handleReady(Connection ready) {
      establishedNanos = null;
      sender = ready;
      send(ControlMessage.CODEC.encode(progress));
    }

    @Override
    public void handleFrame(WireReader frame) {}

    @Override
    public void handleClose(String reason) {
      boolean isUnanswered = establishedNanos != null;
      reportUnansweredHandshake();
      if (reason.startsWith(ConnectionHandler.REFUSED)) {
        witness.observeAbsence(peer.getNodeId());
      } else if (isUnanswered) {
        witness.observeUnservedPort(peer.getNodeId(), witness.readClock());
      }
      connection = null;
      sender = null;
    }
  }
}
