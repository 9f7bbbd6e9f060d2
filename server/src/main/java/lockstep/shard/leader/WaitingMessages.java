package lockstep.shard.leader;

import java.util.ArrayDeque;
import java.util.List;
import lockstep.memory.MemoryAccount;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ClientMessage.ShardMessage;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import org.jspecify.annotations.Nullable;

/**
 * The requests and abandons of one session that wait for admission.
 *
 * <p>When the server has no memory for one, it and all later ones are dropped, and the client is
 * asked to send them again once the earlier ones have been admitted. Not reading the connection
 * instead would also hold back the releases that they wait for.
 */
final class WaitingMessages {
  /** Twice what a client may have in flight, because an abandon can follow each request. */
  private static final int MAX_MESSAGE_COUNT = 2 * Limits.MAX_UNRELEASED_REQUESTS;

  private static final long MAX_ENCODED_BYTES = 2L * Limits.MAX_UNANSWERED_REQUEST_BYTES;
  private static final int MESSAGE_OVERHEAD_BYTES = 256;
  private static final int NAME_OVERHEAD_BYTES = 96;

  private final MemoryAccount account;
  private final ArrayDeque<ShardMessage> messages = new ArrayDeque<>(0);
  private long encodedBytes;
  private long heapBytes;
  private boolean hasDropped;

  WaitingMessages(MemoryAccount account) {
    this.account = account;
  }

  boolean isEmpty() {
    return messages.isEmpty();
  }

  /** Returns whether a message was dropped since the last {@link #clear}. */
  boolean hasDropped() {
    return hasDropped;
  }

  /** Returns whether the client has sent more than the protocol allows. */
  boolean isOverLimit() {
    return messages.size() > MAX_MESSAGE_COUNT || encodedBytes > MAX_ENCODED_BYTES;
  }

  @Nullable ShardMessage peekFirst() {
    return messages.peekFirst();
  }

  void addOrDrop(ShardMessage message) {
    int bytes = estimateHeapBytes(message);
    hasDropped |=
        account.isOverShare(heapBytes)
            || (bytes >= MemoryAccount.GRANULE_BYTES && account.getPool().isExhausted());
    if (!hasDropped) {
      messages.addLast(message);
      countMessage(message, 1);
    }
  }

  void removeFirst() {
    countMessage(messages.removeFirst(), -1);
  }

  void clear() {
    messages.clear();
    account.addBytes(-heapBytes);
    heapBytes = 0;
    encodedBytes = 0;
    hasDropped = false;
  }

  private void countMessage(ShardMessage message, long sign) {
    long bytes = sign * estimateHeapBytes(message);
    heapBytes += bytes;
    account.addBytes(bytes);
    if (message instanceof ClientMessage.Request request) {
      encodedBytes += sign * OperationChecks.estimateBytes(request.operation());
    }
  }

  static int estimateHeapBytes(ShardMessage message) {
    if (!(message instanceof ClientMessage.Request request)) {
      return MESSAGE_OVERHEAD_BYTES;
    }
    int bytes = MESSAGE_OVERHEAD_BYTES + request.operation().getPayloadBytes();
    if (!(request.operation() instanceof Operation.Transact transact)) {
      return bytes + Limits.MAX_NAME_BYTES;
    }
    for (int index = 0; index < transact.keys().size(); index++) {
      ObjectName key = transact.keys().get(index);
      bytes += NAME_OVERHEAD_BYTES + key.getBytes().length;
    }
    for (int index = 0; index < transact.putChannels().size(); index++) {
      ObjectName channel = transact.putChannels().get(index);
      bytes += NAME_OVERHEAD_BYTES + channel.getBytes().length;
    }
    List<DeliveryId> deliveries = transact.listAllDeliveries();
    for (int index = 0; index < deliveries.size(); index++) {
      DeliveryId delivery = deliveries.get(index);
      bytes += NAME_OVERHEAD_BYTES + delivery.channel().getBytes().length;
    }
    return bytes;
  }
}
