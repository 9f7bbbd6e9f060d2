package lockstep.shard.leader.session;

import java.util.ArrayDeque;
import lockstep.memory.MemoryAccount;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ClientMessage.ShardMessage;
import lockstep.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * The requests and abandons of one session that wait for admission.
 *
 * <p>When the server has no memory for one, it and all later ones are dropped, and the client is
 * asked to send them again once the earlier ones have been admitted. Not reading the connection
 * instead would also hold back the releases that they wait for.
 */
public final class WaitingMessages {
  /** Twice what a client may have in flight, because an abandon can follow each request. */
  private static final int MAX_MESSAGE_COUNT = 2 * Limits.MAX_UNRELEASED_REQUESTS;

  private static final long MAX_ENCODED_BYTES = 2L * Limits.MAX_UNANSWERED_REQUEST_BYTES;

  private final MemoryAccount account;
  private final ArrayDeque<ShardMessage> messages = new ArrayDeque<>(0);
  private long encodedBytes;
  private long heapBytes;
  private boolean hasDropped;

  WaitingMessages(MemoryAccount account) {
    this.account = account;
  }

  public boolean isEmpty() {
    return messages.isEmpty();
  }

  /** Returns whether a message was dropped since the last {@link #clear}. */
  public boolean hasDropped() {
    return hasDropped;
  }

  /** Returns whether the client has sent more than the protocol allows. */
  public boolean isOverLimit() {
    return messages.size() > MAX_MESSAGE_COUNT || encodedBytes > MAX_ENCODED_BYTES;
  }

  public @Nullable ShardMessage peekFirst() {
    return messages.peekFirst();
  }

  public void addOrDrop(ShardMessage message) {
    int bytes = RequestSizes.estimateHeapBytes(message);
    hasDropped |=
        account.isOverShare(heapBytes)
            || (bytes >= MemoryAccount.GRANULE_BYTES && account.getPool().isExhausted());
    if (!hasDropped) {
      messages.addLast(message);
      countMessage(message, 1);
    }
  }

  public void removeFirst() {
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
    long bytes = sign * RequestSizes.estimateHeapBytes(message);
    heapBytes += bytes;
    account.addBytes(bytes);
    if (message instanceof ClientMessage.Request request) {
      encodedBytes += sign * RequestSizes.estimateBytes(request.operation());
    }
  }
}
