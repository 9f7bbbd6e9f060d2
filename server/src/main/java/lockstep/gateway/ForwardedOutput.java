package lockstep.gateway;

import java.util.ArrayDeque;
import lockstep.exchange.MessageKind;
import lockstep.memory.MemoryAccount;
import lockstep.memory.MemoryBudget;
import lockstep.memory.QueueLimits;
import lockstep.protocol.ServerMessage;
import lockstep.wire.SpanBuffer;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * What one loop has yet to send to one client. Large messages are encoded only as fast as the
 * client reads; until then they share their values with the shard's state. Confined to that loop.
 */
final class ForwardedOutput {
  /** Unread bytes above which messages wait unencoded, and reads and watch events wait. */
  private static final long CONGESTED_BYTES = 8L << 20;

  private static final int MESSAGE_OVERHEAD_BYTES = 64;
  private static final byte[] NO_BYTES = {};

  private static final String UNREAD_REASON = "it does not read its replies";

  /** One {@code message} or, if that is null, {@code encodedMessages}. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Output(int shard, @Nullable ServerMessage message, byte[] encodedMessages) {
    int countValueBytes() {
      return message == null ? encodedMessages.length : message.countValueBytes();
    }

    long countBytes() {
      return (long) MESSAGE_OVERHEAD_BYTES + countValueBytes();
    }
  }

  private final ForwardedClients.Host loop;
  private final int gatewayNodeId;
  private final long clientId;
  private final int overloadBytes;
  private final ArrayDeque<Output> backlog = new ArrayDeque<>(0);

  /** The messages that wait for a commit or in the backlog. */
  private final MemoryAccount waiting;

  /** The bytes that were sent to the gateway and that the client's socket has not accepted. */
  private final MemoryAccount unread;

  /** The cost of the handled messages that the gateway has not been told of, and their shard. */
  private long handledCost;

  private int handledShard;
  private long lastProgressNanos;
  private boolean isRetryScheduled;
  private boolean isDisconnectRequested;

  ForwardedOutput(ForwardedClients.Host loop, int gatewayNodeId, long clientId) {
    this.loop = loop;
    this.gatewayNodeId = gatewayNodeId;
    this.clientId = clientId;
    overloadBytes = loop.getMemory().getQueueLimits().clientOverloadBytes();
    waiting = loop.getMemory().openAccount(MemoryBudget.Use.OUTPUTS);
    unread = loop.getMemory().openAccount(MemoryBudget.Use.SOCKET_BUFFERS);
    lastProgressNanos = loop.nanoTime();
  }

  boolean isCongested() {
    return unread.getBytes() + waiting.getBytes() > CONGESTED_BYTES
        || unread.isFull()
        || waiting.isFull()
        || waiting.getPool().isExhausted();
  }

  boolean isOverloaded() {
    return waiting.getBytes() > overloadBytes
        || (waiting.isFull() && waiting.getPool().isExhausted());
  }

  void addWaitingBytes(long bytes) {
    waiting.addBytes(bytes);
  }

  /** The credit travels with the next message, unless it is large or a tick comes first. */
  void addHandledCost(int shard, int cost) {
    handledShard = shard;
    handledCost += cost;
    if (handledCost >= Upstreams.CREDIT_BATCH_BYTES) {
      copyEncoded(shard, NO_BYTES);
    }
  }

  void addCredit(long bytes) {
    unread.addBytes(-bytes);
    lastProgressNanos = loop.nanoTime();
    sendBacklog();
  }

  void send(int shard, ServerMessage message) {
    if (backlog.isEmpty() && canEncode(message.countValueBytes())) {
      encode(shard, message);
    } else {
      addToBacklog(new Output(shard, message, NO_BYTES));
    }
  }

  void sendEncoded(int shard, SpanBuffer buffer, int firstSpan, int length) {
    if (backlog.isEmpty() && canEncode(length)) {
      buffer.copyChain(firstSpan, startEnvelope(shard));
      finishEnvelope(length);
    } else {
      WireWriter copy = new WireWriter(length);
      buffer.copyChain(firstSpan, copy);
      addToBacklog(new Output(shard, null, copy.toByteArray()));
    }
  }

  private void addToBacklog(Output output) {
    if (backlog.isEmpty()) {
      scheduleRetry();
    }
    backlog.add(output);
    waiting.addBytes(output.countBytes());
    if (waiting.getBytes() > QueueLimits.MAX_CLIENT_OUTPUT_BYTES) {
      requestDisconnect(UNREAD_REASON);
    }
  }

  void handleTick() {
    if (handledCost > 0) {
      copyEncoded(handledShard, NO_BYTES);
    }
    if (unread.getBytes() < MemoryAccount.GRANULE_BYTES) {
      lastProgressNanos = loop.nanoTime();
    } else if (loop.nanoTime() - lastProgressNanos
        > Math.min(StallTimeout.getNanos(unread), StallTimeout.getNanos(waiting))) {
      requestDisconnect(UNREAD_REASON);
    }
  }

  /** The messages that wait for a commit stay counted until their leader drops them. */
  void close() {
    backlog.forEach(output -> waiting.addBytes(-output.countBytes()));
    backlog.clear();
    unread.close();
  }

  /** Nothing reports that a pool or the connection to the gateway has room again. */
  private void scheduleRetry() {
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      loop.schedule(ClientConnection.RETRY_DELAY_NANOS, this::retryBacklog);
    }
  }

  private void retryBacklog() {
    isRetryScheduled = false;
    sendBacklog();
    if (!backlog.isEmpty()) {
      scheduleRetry();
    }
  }

  private void sendBacklog() {
    while (!backlog.isEmpty() && canEncode(backlog.element().countValueBytes())) {
      Output output = backlog.remove();
      waiting.addBytes(-output.countBytes());
      if (output.message() == null) {
        copyEncoded(output.shard(), output.encodedMessages());
      } else {
        encode(output.shard(), output.message());
      }
    }
  }

  /** Large values leave room for replication on the connection to the gateway. */
  private boolean canEncode(int valueBytes) {
    long unreadBytes = unread.getBytes();
    return unreadBytes <= CONGESTED_BYTES
        && unread.canAdd(valueBytes)
        && (unreadBytes + valueBytes < 2 * Upstreams.CREDIT_BATCH_BYTES
            || !loop.getOutbox().isCongested(gatewayNodeId));
  }

  private void encode(int shard, ServerMessage message) {
    WireWriter body = startEnvelope(shard);
    int startOffset = body.size();
    ClientFrames.CODEC.write(body, message);
    finishEnvelope(body.size() - startOffset);
  }

  private void copyEncoded(int shard, byte[] messages) {
    startEnvelope(shard).writeRaw(messages, 0, messages.length);
    finishEnvelope(messages.length);
  }

  private WireWriter startEnvelope(int shard) {
    WireWriter body =
        loop.getOutbox().startMessage(gatewayNodeId, MessageKind.SERVER_MESSAGE, shard);
    body.writeVarLong(clientId);
    body.writeVarInt(loop.getIndex());
    body.writeVarLong(handledCost);
    handledCost = 0;
    return body;
  }

  private void finishEnvelope(int messageBytes) {
    unread.addBytes(messageBytes);
    loop.getOutbox().finishMessage();
  }

  void requestDisconnect(String reason) {
    if (!isDisconnectRequested) {
      isDisconnectRequested = true;
      WireWriter body = loop.getOutbox().startMessage(gatewayNodeId, MessageKind.DISCONNECT, 0);
      body.writeVarLong(clientId);
      body.writeString(reason);
      loop.getOutbox().finishMessage();
    }
  }
}
