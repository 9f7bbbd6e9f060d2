package lockstep.peer;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.time.Duration;
import java.util.function.Consumer;
import lockstep.peer.PeerHello.Boot;
import lockstep.transport.Connection;
import lockstep.transport.EventLoop;
import lockstep.transport.MessageSender;
import lockstep.transport.Network;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one shard loop, which opens one to each live peer. Nodes with equally many
 * loops accept them on the loop that owns the same shards, so replication needs no thread hand-off.
 *
 * <p>Two such loops both send on the connection that the lower node id opened. TCP's
 * acknowledgements then travel with the messages, which halves the number of packets.
 */
public final class PeerLane<M> {
  private static final Codec<Boot> BOOT_CODEC = Codec.of(Boot.class);

  /** The frames per second, over all peers, that {@link #spaceFrames} aims for. */
  private static final long TARGET_FRAME_RATE = 1300;

  /** A commit takes two frames, whose spacing then adds at most half to its latency. */
  private static final int MIN_FRAMES_PER_COMMIT = 4;

  /** Below this, the pacing of the loop's polls already merges the frames. */
  private static final long MIN_FRAME_INTERVAL_NANOS = Duration.ofMillis(4).toNanos();

  /** The loop's side of the lane. */
  public interface Host<M> {
    /** Returns the codec for the messages that this node sends on one connection. */
    Codec<M> createCodec();

    /** Returns the handler of the frames that a peer sends on one connection. */
    Consumer<WireReader> createReceiver(Boot peerBoot);

    /** Reports a new connection in either direction; messages before it may have been lost. */
    void handleNodeConnected(int nodeId);
  }

  private record Accepted<M>(Connection connection, MessageSender<M> sender) {}

  private final EventLoop loop;
  private final Network network;
  private final int lane;
  private final PeerDirectory directory;
  private final Host<M> host;
  private final Int2ObjectMap<Outbound> outbounds = new Int2ObjectLinkedOpenHashMap<>();
  private final Int2ObjectMap<Accepted<M>> acceptedByNode = new Int2ObjectLinkedOpenHashMap<>();

  public PeerLane(
      EventLoop loop, Network network, int lane, PeerDirectory directory, Host<M> host) {
    this.loop = loop;
    this.network = network;
    this.lane = lane;
    this.directory = directory;
    this.host = host;
  }

  /** Sends {@code message}, or drops it if there is no connection to {@code nodeId}. */
  public void send(int nodeId, M message) {
    Accepted<M> accepted = acceptedByNode.get(nodeId);
    if (accepted != null) {
      accepted.sender().send(message);
      return;
    }
    Outbound outbound = outbounds.get(nodeId);
    if (outbound != null) {
      outbound.connection.send(message);
    }
  }

  /** Takes over a connection that a peer has opened, and returns the handler of its frames. */
  public Consumer<WireReader> addAccepted(Connection connection, Boot peerBoot) {
    int nodeId = peerBoot.nodeId();
    if (nodeId < directory.getOwnNodeId()) {
      byte[] ownBoot = BOOT_CODEC.encode(directory.createHello(nodeId).boot());
      connection.send(ownBoot, ownBoot.length);
      acceptedByNode.put(
          nodeId,
          new Accepted<>(connection, new MessageSender<>(loop, connection, host.createCodec())));
    }
    host.handleNodeConnected(nodeId);
    return host.createReceiver(peerBoot);
  }

  /** Reports that a connection of {@link #addAccepted} has closed. */
  public void removeAccepted(Connection connection) {
    acceptedByNode.values().removeIf(accepted -> accepted.connection().equals(connection));
  }

  /**
   * Sets the least time between two frames to a peer. Transactions send to every peer, so without
   * it a node's packet rate grows with the cluster. Only slow commits, which are a sign of a
   * congested network, enable it. journal/scaling.md has the measurements.
   */
  public void spaceFrames(long commitLatencyNanos) {
    long intervalNanos =
        Math.min(
            commitLatencyNanos / MIN_FRAMES_PER_COMMIT,
            outbounds.size() * 1_000_000_000L / TARGET_FRAME_RATE);
    long effectiveNanos = intervalNanos < MIN_FRAME_INTERVAL_NANOS ? 0 : intervalNanos;
    for (Outbound outbound : outbounds.values()) {
      outbound.connection.setMinFrameInterval(effectiveNanos);
    }
    for (Accepted<M> accepted : acceptedByNode.values()) {
      accepted.sender().setMinFrameInterval(effectiveNanos);
    }
  }

  /** Closes outdated connections and opens missing ones. */
  public void refreshConnections() {
    outbounds.values().removeIf(this::closeIfOutdated);
    for (Accepted<M> accepted : acceptedByNode.values()) {
      if (PeerConnection.isOverloaded(accepted.connection())) {
        accepted.connection().close();
      }
    }
    for (Peer peer : directory.getPeers()) {
      long epoch = peer.getConnectionEpoch();
      if (peer.isAlive() && !outbounds.containsKey(peer.getNodeId())) {
        Outbound outbound = new Outbound(peer, epoch);
        outbounds.put(peer.getNodeId(), outbound);
        outbound.connection.open(network, peer, lane);
      }
    }
  }

  private boolean closeIfOutdated(Outbound outbound) {
    if (outbound.epoch != outbound.peer.getConnectionEpoch()) {
      outbound.connection.close();
      Accepted<M> accepted = acceptedByNode.remove(outbound.peer.getNodeId());
      if (accepted != null) {
        accepted.connection().close();
      }
    }
    outbound.connection.closeIfOverloaded();
    return outbound.connection.isClosed();
  }

  private final class Outbound implements PeerConnection.Listener {
    final Peer peer;
    final long epoch;
    final PeerConnection<M> connection;
    private @Nullable Consumer<WireReader> receiver;

    Outbound(Peer peer, long epoch) {
      this.peer = peer;
      this.epoch = epoch;
      connection = new PeerConnection<>(loop, directory, peer, host.createCodec(), this);
    }

    @Override
    public void handleReady() {
      host.handleNodeConnected(peer.getNodeId());
    }

    @Override
    public void handleFrame(WireReader frame) {
      if (receiver == null) {
        receiver = host.createReceiver(BOOT_CODEC.read(frame));
      } else {
        receiver.accept(frame);
      }
    }
  }
}
