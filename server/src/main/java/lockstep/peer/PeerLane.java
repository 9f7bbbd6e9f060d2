package lockstep.peer;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import lockstep.transport.EventLoop;
import lockstep.transport.Network;
import lockstep.wire.Codec;

/**
 * The outbound connections of one shard loop, one per live peer. Nodes with equally many loops
 * accept them on the loop that owns the same shards, so replication needs no thread hand-off.
 */
public final class PeerLane<M> {
  private record Outbound<M>(Peer peer, long epoch, PeerConnection<M> connection) {}

  private final EventLoop loop;
  private final Network network;
  private final int lane;
  private final PeerDirectory directory;
  private final Supplier<Codec<M>> codecFactory;
  private final IntConsumer onConnected;
  private final Int2ObjectMap<Outbound<M>> outbounds = new Int2ObjectLinkedOpenHashMap<>();

  public PeerLane(
      EventLoop loop,
      Network network,
      int lane,
      PeerDirectory directory,
      Supplier<Codec<M>> codecFactory,
      IntConsumer onConnected) {
    this.loop = loop;
    this.network = network;
    this.lane = lane;
    this.directory = directory;
    this.codecFactory = codecFactory;
    this.onConnected = onConnected;
  }

  /** Sends {@code message}, or drops it if there is no connection to {@code nodeId}. */
  public void send(int nodeId, M message) {
    Outbound<M> outbound = outbounds.get(nodeId);
    if (outbound != null) {
      outbound.connection().send(message);
    }
  }

  /** Closes outdated connections and opens missing ones. */
  public void refreshConnections() {
    outbounds.values().removeIf(this::closeIfOutdated);
    for (Peer peer : directory.getPeers()) {
      int nodeId = peer.getNodeId();
      long epoch = peer.getConnectionEpoch();
      if (peer.isAlive() && !outbounds.containsKey(nodeId)) {
        PeerConnection<M> connection =
            new PeerConnection<>(
                loop, directory, peer, codecFactory.get(), () -> onConnected.accept(nodeId));
        outbounds.put(nodeId, new Outbound<>(peer, epoch, connection.open(network, peer, lane)));
      }
    }
  }

  private boolean closeIfOutdated(Outbound<M> outbound) {
    if (outbound.epoch() != outbound.peer().getConnectionEpoch()) {
      outbound.connection().close();
    }
    outbound.connection().closeIfOverloaded();
    return outbound.connection().isClosed();
  }
}
