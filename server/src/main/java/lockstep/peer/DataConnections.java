package lockstep.peer;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import lockstep.exchange.Exchange;
import lockstep.exchange.InboundSession;
import lockstep.memory.QueueLimits;
import lockstep.peer.PeerHello.Boot;
import lockstep.transport.Connection;
import lockstep.transport.EventLoop;
import lockstep.transport.Network;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection to each live peer, and to no other, for the {@link Exchange}. The node with
 * the lower id opens it. Both directions share it, so TCP's acknowledgements travel with the
 * messages. Runs on the network loop.
 */
public final class DataConnections {
  /** The lane of these connections, and of clients. */
  public static final int LANE = 1;

  private static final Codec<Boot> BOOT_CODEC = Codec.of(Boot.class);

  private final EventLoop loop;
  private final Network network;
  private final PeerDirectory directory;
  private final PeerPositions positions;
  private final Exchange exchange;
  private final long maxSilentProbeCount;
  private final Int2ObjectMap<DataConnection> connectionsByNode =
      new Int2ObjectLinkedOpenHashMap<>();
  private final Map<Peer, DataPath> pathsByPeer = new LinkedHashMap<>();

  public DataConnections(
      EventLoop loop,
      Network network,
      PeerDirectory directory,
      PeerPositions positions,
      Exchange exchange,
      long maxSilentProbeCount) {
    this.loop = loop;
    this.network = network;
    this.directory = directory;
    this.positions = positions;
    this.exchange = exchange;
    this.maxSilentProbeCount = maxSilentProbeCount;
  }

  /**
   * Takes over a connection that {@code peer} has opened, in place of any earlier one. It stays
   * unused while this node takes {@code peer} for down.
   */
  public InboundSession addAccepted(Connection connection, Peer peer, Boot peerBoot) {

    DataConnection accepted = new DataConnection(peer);
    accepted.handleReady(connection);
    accepted.peerBoot = peerBoot;
    accepted.tryStart();
    return accepted;
  }

  /** Closes outdated connections and opens missing ones. */
  public void refresh() {
    pathsByPeer.values().removeIf(DataPath::closeIfOutdated);
    List.copyOf(connectionsByNode.values()).forEach(DataConnection::refresh);
    for (Peer peer : directory.getPeers()) {
      if (peer.getNodeId() > directory.getOwnNodeId()
          && peer.isAlive()
          && !connectionsByNode.containsKey(peer.getNodeId())) {
        DataConnection opened = new DataConnection(peer);
        opened.path =
            pathsByPeer.computeIfAbsent(peer, key -> new DataPath(loop, network, directory, key));
        opened.relay = opened.path.getRelay();
        opened.outbound =
            new PeerConnection(directory, peer, opened.relay, opened).open(network, loop, LANE);
      }
    }
  }

  /** Called regularly. Closes the connections that carry nothing, which no ping would notice. */
  public void probe() {
    pathsByPeer.values().forEach(path -> path.handleProbe(maxSilentProbeCount));
    for (DataConnection open : List.copyOf(connectionsByNode.values())) {
      if (++open.silentProbeCount > maxSilentProbeCount) {
        open.handleClose();
      } else if (open.positionObserver != null && open.connection != null) {
        exchange.sendEmptyFrame(open.connection);
      }
    }
  }

  private final class DataConnection implements PeerConnection.Listener, InboundSession {
    final Peer peer;
    final long epoch;
    @Nullable PeerConnection outbound;
    @Nullable DataPath path;
    @Nullable Peer relay;
    @Nullable Connection connection;
    private @Nullable LongConsumer positionObserver;
    private @Nullable Boot peerBoot;
    private int silentProbeCount;
    private boolean isClosed;

    DataConnection(Peer peer) {
      this.peer = peer;
      epoch = peer.getConnectionEpoch();
      DataConnection previous = connectionsByNode.get(peer.getNodeId());
      if (previous != null) {
        previous.handleClose();
      }
      connectionsByNode.put(peer.getNodeId(), this);
    }

    void refresh() {
      if (!directory.isCurrent(peer, epoch)
          || (path != null && !Objects.equals(relay, path.getRelay()))
          || (connection != null
              && connection.getQueuedBytes() > QueueLimits.MAX_PEER_OUTPUT_BYTES)) {
        handleClose();
      } else if (positionObserver == null) {
        tryStart();
      }
    }

    void tryStart() {
      if (peerBoot == null
          || connection == null
          || !peer.isAlive()
          || peer.getIncarnation() != peerBoot.incarnation()) {
        return;
      }
      if (outbound == null) {
        byte[] ownBoot = BOOT_CODEC.encode(directory.createHello(peer.getNodeId()).boot());
        connection.send(ownBoot, ownBoot.length);
      }

      positionObserver = positions.createObserver(peerBoot);
      exchange.setConnection(peer.getNodeId(), connection);
    }

    @Override
    public void handleReady(Connection ready) {
      connection = ready;
    }

    @Override
    public void handleFrame(WireReader frame) {
      if (isClosed) {
        return;
      }
      recordInput();
      if (positionObserver != null) {
        exchange.handleFrame(peer.getNodeId(), frame, positionObserver);
        return;
      }
      peerBoot = BOOT_CODEC.read(frame);
      tryStart();
      if (positionObserver == null) {
        handleClose();
      }
    }

    @Override
    public void handlePartialFrame() {
      recordInput();
    }

    private void recordInput() {
      silentProbeCount = 0;
      if (path != null && positionObserver != null) {
        path.recordInput();
      }
    }

    @Override
    public void handleClose(String reason) {
      handleClose();
    }

    @Override
    public void handleClose() {
      if (!isClosed) {
        isClosed = true;
        connectionsByNode.remove(peer.getNodeId());
        exchange.setConnection(peer.getNodeId(), null);

        if (outbound != null) {
          outbound.close();
        } else if (connection != null) {
          connection.close();
        }
      }
    }
  }
}
