package lockstep.node;

import java.time.Duration;
import java.util.BitSet;
import java.util.function.Consumer;
import lockstep.cluster.Route;
import lockstep.protocol.ServerMessage;

/**
 * Decides what one loop pushes to all clients of its node. A push costs two packets per client, so
 * unrestricted pushes saturate the network of a large cluster. journal/scaling.md has the
 * measurements.
 */
final class ClientBroadcaster {
  /** Limits the pushes of busy keys to 1,000 frames per second. */
  private static final long HINT_INTERVAL_NANOS_PER_CLIENT = Duration.ofMillis(1).toNanos();

  private final int ownNodeId;
  private final Consumer<ServerMessage> sendToAll;

  /** The shards whose last pushed route names this node as the leader. */
  private final BitSet ledShards = new BitSet();

  private long lastHintNanos;
  private long hintIntervalNanos;

  ClientBroadcaster(int ownNodeId, Consumer<ServerMessage> sendToAll) {
    this.ownNodeId = ownNodeId;
    this.sendToAll = sendToAll;
  }

  /**
   * Pushes {@code route} if this node leads the shard or has just stopped. Clients stay connected
   * to every replica of the shards that they use, so they hear each new leader.
   */
  void pushRoute(Route route) {
    boolean isLeader = route.isLedBy(ownNodeId);
    if (isLeader || ledShards.get(route.shard())) {
      ledShards.set(route.shard(), isLeader);
      sendToAll.accept(new ServerMessage.RouteChanged(route.toShardRoute()));
    }
  }

  /**
   * Pushes {@code hint}, or drops it if the last one was too recent; replies carry the same loads.
   * Hints with equal {@code nowNanos} share their frames.
   */
  void pushBusyKeys(ServerMessage.BusyKeys hint, int clientCount, long nowNanos) {
    long elapsedNanos = nowNanos - lastHintNanos;
    if (hintIntervalNanos == 0 || elapsedNanos == 0 || elapsedNanos >= hintIntervalNanos) {
      lastHintNanos = nowNanos;
      hintIntervalNanos = clientCount * HINT_INTERVAL_NANOS_PER_CLIENT;
      sendToAll.accept(hint);
    }
  }
}
