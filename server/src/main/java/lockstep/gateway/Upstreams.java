package lockstep.gateway;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Arrays;
import java.util.List;
import lockstep.exchange.MessageKind;
import lockstep.exchange.Outbox;
import lockstep.memory.MemoryAccount;
import lockstep.wire.MalformedDataException;
import lockstep.wire.WireWriter;

/**
 * One client's traffic between its gateway and the leaders' nodes. Many clients share each
 * connection, so each is limited by credit in both directions: a loop returns the cost of the
 * messages that it has handled, and the gateway the bytes that the client's socket has accepted.
 */
final class Upstreams {
  /** Credit is returned at once from this amount, and otherwise by the next tick. */
  static final int CREDIT_BATCH_BYTES = 128 * 1024;

  private static final int PACKET_OVERHEAD_BYTES = 128;
  private static final int MAX_LOOP_COUNT = 1024;

  private static final class Upstream {
    long unhandledCost;

    /** By loop of the node: the bytes received and not yet credited, and one of its shards. */
    long[] receivedBytes = {};

    int[] shards = {};
  }

  private final long clientId;
  private final ClientEvent.Opened opening;
  private final Outbox outbox;
  private final MemoryAccount unhandled;
  private final Int2ObjectMap<Upstream> upstreamsByNode = new Int2ObjectLinkedOpenHashMap<>();
  private int lastNodeId;
  private long bytesSinceCredit;
  private boolean isCreditScheduled;

  Upstreams(ClientEvent.Opened opening, Outbox outbox, MemoryAccount unhandled) {
    clientId = opening.clientId();
    this.opening = opening;
    this.outbox = outbox;
    this.unhandled = unhandled;
  }

  /** Returns the memory of a packet that waits at its leader, which decodes it only in its turn. */
  static int computeCost(int packetBytes) {
    return PACKET_OVERHEAD_BYTES + packetBytes;
  }

  /** Returns whether the client's next message should wait. */
  boolean isBacklogged(long maxCost) {
    long cost = unhandled.getBytes();
    return cost > maxCost
        || unhandled.isFull()
        || (cost > 2 * CREDIT_BATCH_BYTES && outbox.isCongested(lastNodeId));
  }

  boolean includesNode(int nodeId) {
    return upstreamsByNode.containsKey(nodeId);
  }

  private Upstream getUpstream(int nodeId) {
    Upstream upstream = upstreamsByNode.get(nodeId);
    if (upstream == null) {
      upstream = new Upstream();
      upstreamsByNode.put(nodeId, upstream);
      sendEvent(outbox, nodeId, opening);
    }
    return upstream;
  }

  void forward(int nodeId, int shard, byte[] buffer, int offset, int length) {
    Upstream upstream = getUpstream(nodeId);
    lastNodeId = nodeId;
    int cost = computeCost(length);
    upstream.unhandledCost += cost;
    unhandled.addBytes(cost);
    WireWriter body = outbox.startMessage(nodeId, MessageKind.CLIENT_MESSAGE, shard);
    body.writeVarLong(clientId);
    body.writeRaw(buffer, offset, length);
    outbox.finishMessage();
  }

  /** Accounts for {@code byteCount} bytes from a loop, which has handled {@code handledCost}. */
  void countOutput(int nodeId, int loopIndex, int shard, long handledCost, int byteCount) {
    Upstream upstream = upstreamsByNode.get(nodeId);
    if (upstream == null || loopIndex < 0 || loopIndex >= MAX_LOOP_COUNT) {
      throw new MalformedDataException(
          "loop " + loopIndex + " of node " + nodeId + " does not serve client " + clientId);
    }
    upstream.unhandledCost -= handledCost;
    unhandled.addBytes(-handledCost);
    if (loopIndex >= upstream.shards.length) {
      upstream.shards = Arrays.copyOf(upstream.shards, loopIndex + 1);
      upstream.receivedBytes = Arrays.copyOf(upstream.receivedBytes, loopIndex + 1);
    }
    upstream.shards[loopIndex] = shard;
    upstream.receivedBytes[loopIndex] += byteCount;
    bytesSinceCredit += byteCount;
  }

  /** Returns true once per batch of credit; {@link #returnOutputCredit} must then follow. */
  boolean isOutputCreditDue() {
    boolean isDue = !isCreditScheduled && bytesSinceCredit >= CREDIT_BATCH_BYTES;
    isCreditScheduled |= isDue;
    return isDue;
  }

  /** Smaller amounts than a granule never limit a loop, and wait until they have grown. */
  void returnOutputCredit() {
    isCreditScheduled = false;
    if (bytesSinceCredit == 0) {
      return;
    }
    bytesSinceCredit = 0;
    for (Int2ObjectMap.Entry<Upstream> entry : upstreamsByNode.int2ObjectEntrySet()) {
      Upstream upstream = entry.getValue();
      for (int loopIndex = 0; loopIndex < upstream.shards.length; loopIndex++) {
        if (upstream.receivedBytes[loopIndex] >= MemoryAccount.GRANULE_BYTES) {
          WireWriter body =
              outbox.startMessage(
                  entry.getIntKey(), MessageKind.OUTPUT_CREDIT, upstream.shards[loopIndex]);
          body.writeVarLong(clientId);
          body.writeVarLong(upstream.receivedBytes[loopIndex]);
          outbox.finishMessage();
          upstream.receivedBytes[loopIndex] = 0;
        }
      }
    }
  }

  /** Forgets a node whose connection has ended; its loops forget the client too. */
  void removeNode(int nodeId) {
    Upstream upstream = upstreamsByNode.remove(nodeId);
    if (upstream != null) {
      unhandled.addBytes(-upstream.unhandledCost);
    }
  }

  /**
   * Lets the nodes that this client has not used count its disconnection too, since the number of
   * clients that disconnect together decides how long each has to reconnect.
   */
  void includeNodes(List<Integer> nodeIds) {
    if (!upstreamsByNode.isEmpty()) {
      nodeIds.forEach(this::getUpstream);
    }
  }

  void close() {
    upstreamsByNode
        .keySet()
        .forEach((int nodeId) -> sendEvent(outbox, nodeId, new ClientEvent.Closed(clientId)));
    upstreamsByNode.clear();
    unhandled.close();
  }

  static void sendEvent(Outbox outbox, int nodeId, ClientEvent event) {
    ClientEvent.CODEC.write(outbox.startMessage(nodeId, MessageKind.CLIENT_EVENT, 0), event);
    outbox.finishMessage();
  }
}
