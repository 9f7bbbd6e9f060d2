package lockstep.shard.leader;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.StoredObject;
import lockstep.shard.ClientEndpoint;

/**
 * Answers reads. A read waits while its key is granted to another shard, and while its client has
 * not read the earlier replies, because each reply holds a copy of the value. A reply follows the
 * client's watch events for earlier writes of its key.
 */
public final class ReadResponder {
  static final int MAX_WAITING_READS = 262_144;
  public static final int MAX_WAITING_READS_PER_CLIENT = 16_384;
  private static final int READ_OVERHEAD_BYTES = 192;

  private final LeaderLog log;
  private final ReleaseWaiters releaseWaiters;
  private final WatchStreams watches;
  private final Map<ClientEndpoint, ArrayDeque<ClientMessage.Read>> delayedReads =
      new LinkedHashMap<>();
  private final Map<ClientEndpoint, Integer> waitingCounts = new HashMap<>();
  private int waitingCount;

  ReadResponder(LeaderLog log, ReleaseWaiters releaseWaiters, WatchStreams watches) {
    this.watches = watches;
    this.log = log;
    this.releaseWaiters = releaseWaiters;
  }

  void handleRead(ClientEndpoint client, ClientMessage.Read read) {
    String refusal = log.findStaleLogRefusal(read.highestIndex());
    if (refusal != null) {
      refuseRead(client, read, refusal);
      return;
    }
    ArrayDeque<ClientMessage.Read> queue = delayedReads.isEmpty() ? null : delayedReads.get(client);
    if (queue != null && resumeReads(client, queue)) {
      delayedReads.remove(client);
    }
    if (client.isCongested()) {
      delayRead(client, read);
    } else {
      startRead(client, read);
    }
  }

  void handleTick() {
    delayedReads.entrySet().removeIf(entry -> resumeReads(entry.getKey(), entry.getValue()));
  }

  private void delayRead(ClientEndpoint client, ClientMessage.Read read) {
    if (tryStartWaiting(client, read, /* isKeyStuck= */ false)) {
      delayedReads.computeIfAbsent(client, unused -> new ArrayDeque<>()).add(read);
    }
  }

  /** Returns whether {@code queue} is empty afterwards. */
  private boolean resumeReads(ClientEndpoint client, ArrayDeque<ClientMessage.Read> queue) {
    while (!queue.isEmpty() && !(client.isOpen() && client.isCongested())) {
      ClientMessage.Read read = queue.remove();
      endWaiting(client, read);
      if (client.isOpen()) {
        startRead(client, read);
      }
    }
    return queue.isEmpty();
  }

  private void startRead(ClientEndpoint client, ClientMessage.Read read) {
    if (read.hasDeadline() && client.measureAgeMillis(read) > read.remainingMillis()) {
      return;
    }
    if (!releaseWaiters.isGranted(read.name())) {
      answerAfterEvents(client, read);
    } else if (read.failsFast() && releaseWaiters.isStuck(read.name())) {
      failFast(client, read, releaseWaiters.getHolderShard(read.name()));
    } else if (tryStartWaiting(client, read, releaseWaiters.isStuck(read.name()))) {
      releaseWaiters.addWaiter(
          read.name(),
          () -> continueRead(client, read, this::answerAfterEvents),
          read.failsFast()
              ? shard -> {
                endWaiting(client, read);
                failFast(client, read, shard);
              }
              : null);
    }
  }

  private void failFast(ClientEndpoint client, ClientMessage.Read read, int unreachableShard) {
    log.context.sendToClient(
        client, new ServerMessage.ReadBlocked(log.state.shard, read.readId(), unreachableShard));
  }

  private void answerAfterEvents(ClientEndpoint client, ClientMessage.Read read) {
    if (!watches.hasQueuedEvents(client, read.name())) {
      answerRead(client, read);
    } else if (tryStartWaiting(client, read, /* isKeyStuck= */ false)) {
      watches.runAfterQueuedEvents(
          client, read.name(), () -> continueRead(client, read, this::answerRead));
    }
  }

  private void continueRead(
      ClientEndpoint client,
      ClientMessage.Read read,
      BiConsumer<ClientEndpoint, ClientMessage.Read> nextStep) {
    endWaiting(client, read);
    if (client.isCongested()) {
      delayRead(client, read);
    } else {
      nextStep.accept(client, read);
    }
  }

  /** Reads of stuck keys wait for a whole outage, so they may use only half of each limit. */
  private boolean tryStartWaiting(
      ClientEndpoint client, ClientMessage.Read read, boolean isKeyStuck) {
    int divisor = isKeyStuck ? 2 : 1;
    int clientCount = waitingCounts.getOrDefault(client, 0);
    boolean isShardFull = waitingCount >= MAX_WAITING_READS / divisor;
    if (isShardFull
        || clientCount >= MAX_WAITING_READS_PER_CLIENT / divisor
        || log.memory.requests.isOverShare((long) divisor * clientCount * estimateBytes(read))) {
      String reason =
          (isShardFull ? waitingCount + " reads" : clientCount + " reads of this client")
              + " already wait on shard "
              + log.state.shard
              + "; `lockstep status` lists the keys that are stuck";
      refuseRead(client, read, reason);
      return false;
    }
    waitingCount++;
    log.memory.requests.addBytes(estimateBytes(read));
    waitingCounts.merge(client, 1, Integer::sum);
    return true;
  }

  private void refuseRead(ClientEndpoint client, ClientMessage.Read read, String reason) {
    log.context.sendToClient(
        client, new ServerMessage.ReadRefused(log.state.shard, read.readId(), reason));
  }

  private static int estimateBytes(ClientMessage.Read read) {
    return READ_OVERHEAD_BYTES + read.name().getBytes().length;
  }

  private void endWaiting(ClientEndpoint client, ClientMessage.Read read) {
    log.memory.requests.addBytes(-estimateBytes(read));
    waitingCount--;
    waitingCounts.computeIfPresent(client, (unused, count) -> count == 1 ? null : count - 1);
  }

  private void answerRead(ClientEndpoint client, ClientMessage.Read read) {
    StoredObject object = log.state.objects.findObject(read.name());
    log.context.sendToClient(
        client,
        new ServerMessage.ReadReply(log.state.shard, read.readId(), log.getStateIndex(), object));
  }
}
