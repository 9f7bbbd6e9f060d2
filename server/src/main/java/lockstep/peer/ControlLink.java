package lockstep.peer;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayDeque;
import lockstep.peer.ControlMessage.Observation;
import lockstep.peer.ControlMessage.Pong;
import lockstep.time.Timeouts;
import lockstep.transport.Connection;
import lockstep.transport.EventLoop;
import lockstep.transport.MessageSender;
import lockstep.transport.Network;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** One outbound control connection, direct or through a relay. Runs on the control loop. */
final class ControlLink implements PeerConnection.Listener {
  /** The monitor of the peer. */
  interface Listener {
    void handlePong(ControlLink link, Pong pong);

    /** The link has closed, or has stopped answering. */
    void handleFailure(String reason);
  }

  /** Silence after which a connection is closed, rather than left to TCP's growing backoff. */
  private static final int MAX_SILENT_TICK_COUNT = 8 * Timeouts.CONTROL_TICKS_PER_FAILURE_TIMEOUT;

  private static final String SILENCE_REASON = "it does not answer";

  /** Null if the link is direct. */
  final @Nullable Peer relay;

  private final EventLoop loop;
  private final PeerDirectory directory;
  private final Peer peer;
  private final PeerEvents events;
  private final Listener listener;
  private final PeerConnection connection;
  private @Nullable MessageSender<ControlMessage> sender;

  /** When each unanswered ping was sent. */
  private final ArrayDeque<Long> pingTimesNanos = new ArrayDeque<>();

  /** The report that belongs to the next pong. */
  private ControlMessage.@Nullable TopicReport topicReport;

  private int silentTickCount;
  private boolean isAnswering;

  ControlLink(
      EventLoop loop,
      PeerDirectory directory,
      Peer peer,
      @Nullable Peer relay,
      PeerEvents events,
      Listener listener) {
    this.loop = loop;
    this.directory = directory;
    this.peer = peer;
    this.relay = relay;
    this.events = events;
    this.listener = listener;
    connection = new PeerConnection(directory, peer, relay, this);
  }

  /** Starts connecting, and returns this. */
  ControlLink open(Network network) {
    connection.open(network, loop, ControlMessage.LANE);
    return this;
  }

  boolean isAnswering() {
    return isAnswering;
  }

  boolean isClosed() {
    return connection.isClosed();
  }

  void handleTick() {
    silentTickCount++;
    if (silentTickCount > MAX_SILENT_TICK_COUNT
        || (relay != null && silentTickCount > 2 * Timeouts.CONTROL_TICKS_PER_FAILURE_TIMEOUT)) {
      handleClose(SILENCE_REASON);
    } else if (silentTickCount == Timeouts.CONTROL_TICKS_PER_FAILURE_TIMEOUT + 1) {
      isAnswering = false;
      listener.handleFailure(SILENCE_REASON);
    }
  }

  /** Sends {@code message}, or drops it if the connection is not ready. */
  void send(ControlMessage message) {
    if (sender != null) {
      sender.send(message);
    }
  }

  void sendPing() {
    if (sender != null) {
      pingTimesNanos.add(loop.nanoTime());
    }
    send(
        new ControlMessage.Ping(
            events.getSyncedPosition(),
            events.getProver().createClaim(peer.getNodeId()),
            directory.listLivePeerIds()));
  }

  /** Closes the link without reporting it. */
  void close() {
    connection.close();
    sender = null;
    isAnswering = false;
  }

  @Override
  public void handleReady(Connection ready) {
    sender = new MessageSender<>(loop, ready, ControlMessage.CODEC);
    if (relay == null) {

      peer.setIpAddress(ready.getPeerIpAddress());
    }
    sendPing();
    send(new ControlMessage.DescriptorChanged(directory.getDescriptor()));
    send(new ControlMessage.Routes(events.getRoutes()));
  }

  @Override
  public void handleFrame(WireReader frame) {
    while (frame.hasRemaining() && !isClosed()) {
      ControlMessage message = ControlMessage.CODEC.read(frame);
      if (message instanceof Pong pong) {
        handlePong(pong);
      } else if (message instanceof ControlMessage.TopicReport report) {
        topicReport = report;
      } else {
        events.handleMessage(peer.getNodeId(), message);
      }
    }
  }

  private void handlePong(Pong pong) {
    recordTopicReport();
    for (Observation observation : pong.observations()) {
      if (!events.checkObservation(peer.getNodeId(), observation)) {
        return;
      }
    }
    silentTickCount = 0;
    if (!events.getProver().handleStoredId(peer.getNodeId(), pong.callerHostId())) {
      // The peer is not alive for this node until it has replaced that id.
      sendPing();
      return;
    }
    isAnswering = true;
    listener.handlePong(this, pong);
  }

  private void recordTopicReport() {
    long nowNanos = loop.nanoTime();
    long pingNanos = requireNonNullElse(pingTimesNanos.poll(), nowNanos);
    peer.setTopicSample(
        topicReport == null
            ? null
            : new Peer.TopicSample(
                topicReport,
                new ClusterClock.Sample(
                    topicReport.wallMillis(),
                    // Both clocks round down.
                    1 + NANOSECONDS.toMillis(nowNanos - pingNanos),
                    loop.currentTimeMillis(),
                    nowNanos),
                pingNanos));
    topicReport = null;
  }

  @Override
  public void handleClose(String reason) {
    close();
    listener.handleFailure(reason);
  }
}
