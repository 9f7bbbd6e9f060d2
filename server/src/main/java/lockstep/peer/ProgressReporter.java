package lockstep.peer;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import lockstep.peer.ControlMessage.Progress;
import lockstep.raft.RaftTimeouts;
import lockstep.transport.Connection;
import lockstep.transport.ConnectionHandler;
import lockstep.transport.EventLoop;
import lockstep.transport.MessageSender;
import lockstep.transport.Network;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * Sends this node's {@link Progress} to the {@link Witness} of every peer, on a connection that
 * carries nothing back. When a process ends, TCP resets a socket that has unread data, and may drop
 * what it has not delivered. This socket has none, so it delivers every report and then closes in
 * order, however late. It never uses a relay, whose end would look the same. Runs on the control
 * loop.
 */
public final class ProgressReporter {
  private final EventLoop loop;
  private final Network network;
  private final PeerDirectory directory;
  private final Witness witness;
  private final RaftTimeouts timeouts;
  private final Supplier<Progress> progressSource;
  private final Map<Peer, Stream> streams = new LinkedHashMap<>();

  private @Nullable Progress progressAtLastTick;
  private volatile boolean isIdle;
  private volatile boolean hasReportedVerification;

  public ProgressReporter(
      EventLoop loop,
      Network network,
      PeerDirectory directory,
      Witness witness,
      RaftTimeouts timeouts,
      Supplier<Progress> progressSource) {
    this.loop = loop;
    this.network = network;
    this.directory = directory;
    this.witness = witness;
    this.timeouts = timeouts;
    this.progressSource = progressSource;
  }

  /** Returns whether the reachable peers can vouch for this boot. Thread-safe. */
  public boolean hasReportedVerification() {
    return hasReportedVerification;
  }

  /** Reports the first sync after an idle period without waiting for a tick. Thread-safe. */
  public void handleSynced() {
    if (isIdle) {
      isIdle = false;
      loop.execute(() -> sendToAll(progressSource.get()));
    }
  }

  public void handleTick() {
    streams.values().removeIf(Stream::closeIfRemoved);
    directory.getPeers().forEach(peer -> streams.computeIfAbsent(peer, Stream::new).handleTick());
    Progress progress = progressSource.get();
    sendToAll(progress);
    isIdle = progress.equals(progressAtLastTick);
    progressAtLastTick = progress;
    if (progress.isVerified() && streams.values().stream().noneMatch(Stream::isOpening)) {
      hasReportedVerification = true;
    }
  }

  private void sendToAll(Progress progress) {
    streams.values().forEach(stream -> stream.send(progress));
  }

  private final class Stream implements PeerConnection.Listener {
    private final Peer peer;

    private @Nullable PeerConnection connection;
    private @Nullable MessageSender<ControlMessage> sender;
    private @Nullable Progress lastSent;
    private long lastContactNanos;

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

    /** Closes long before the socket's buffer is full, which would drop the last messages. */
    void handleTick() {
      if (sender != null && peer.isAliveDirectly()) {
        lastContactNanos = loop.nanoTime();
      } else if (loop.nanoTime() - lastContactNanos > timeouts.getElectionNanos()) {
        close();
      }
      if (connection == null) {
        lastContactNanos = loop.nanoTime();
        connection =
            new PeerConnection(directory, peer, /* relay= */ null, this)
                .open(network, loop, ControlMessage.LANE);
      }
    }

    void send(Progress progress) {
      if (sender != null && !progress.equals(lastSent)) {
        lastSent = progress;
        sender.send(progress);
      }
    }

    private void close() {
      if (sender != null) {
        sender.send(new ControlMessage.ReportsEnded());
        sender.flush();
      }
      if (connection != null) {
        connection.close();
      }
      handleClose("closed locally");
    }

    @Override
    public void handleReady(Connection ready) {
      sender = new MessageSender<>(loop, ready, ControlMessage.CODEC);
      send(progressSource.get());
    }

    @Override
    public void handleFrame(WireReader frame) {}

    @Override
    public void handleClose(String reason) {
      connection = null;
      sender = null;
      lastSent = null;
      if (reason.startsWith(ConnectionHandler.REFUSED)) {
        witness.observeAbsence(peer.getNodeId());
      }
    }
  }
}
