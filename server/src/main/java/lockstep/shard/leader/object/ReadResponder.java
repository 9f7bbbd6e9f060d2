package lockstep.shard.leader.object;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ScanCursor;
import lockstep.protocol.ScanPage;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.StoredObject;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.leader.ordering.GrantedKeys;
import lockstep.shard.leader.term.Term;
import lockstep.shard.leader.watch.WatchStreams;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.ordering.KeyScheduler;

/**
 * Answers reads and scans. A read waits while its key is granted to another shard, and while its
 * client has not read the earlier replies, because each reply holds a copy of the value. A reply
 * follows the client's watch events for earlier writes of its key.
 */
public final class ReadResponder {
  static final int MAX_WAITING_READS = 262_144;
  public static final int MAX_WAITING_READS_PER_CLIENT = 16_384;
  private static final int READ_OVERHEAD_BYTES = 192;
  private static final int MAX_SCAN_BYTES = 2 * (READ_OVERHEAD_BYTES + Limits.MAX_NAME_BYTES);

  private final Term term;
  private final ObjectTable objectTable;
  private final KeyScheduler scheduler;
  private final GrantedKeys grantedKeys;
  private final WatchStreams watches;
  private final Map<ClientEndpoint, ArrayDeque<ClientMessage.Query>> delayedReads =
      new LinkedHashMap<>();
  private final Map<ClientEndpoint, Integer> waitingCounts = new HashMap<>();
  private int waitingCount;

  public ReadResponder(
      Term term,
      ObjectTable objectTable,
      KeyScheduler scheduler,
      GrantedKeys grantedKeys,
      WatchStreams watches) {
    this.term = term;
    this.objectTable = objectTable;
    this.scheduler = scheduler;
    this.grantedKeys = grantedKeys;
    this.watches = watches;
  }

  public void handleRead(ClientEndpoint client, ClientMessage.Query read) {
    String refusal = term.findReceiptRefusal(read.receipt());
    if (refusal != null) {
      refuseRead(client, read, refusal);
      return;
    }
    ArrayDeque<ClientMessage.Query> queue =
        delayedReads.isEmpty() ? null : delayedReads.get(client);
    if (queue != null && resumeReads(client, queue)) {
      delayedReads.remove(client);
    }
    if (client.isCongested()) {
      delayRead(client, read);
    } else {
      startRead(client, read);
    }
  }

  public void handleTick() {
    delayedReads.entrySet().removeIf(entry -> resumeReads(entry.getKey(), entry.getValue()));
  }

  private void delayRead(ClientEndpoint client, ClientMessage.Query read) {
    if (tryStartWaiting(client, read, /* isKeyStuck= */ false)) {
      delayedReads.computeIfAbsent(client, unused -> new ArrayDeque<>()).add(read);
    }
  }

  /** Returns whether {@code queue} is empty afterwards. */
  private boolean resumeReads(ClientEndpoint client, ArrayDeque<ClientMessage.Query> queue) {
    while (!queue.isEmpty() && !(client.isOpen() && client.isCongested())) {
      ClientMessage.Query read = queue.remove();
      endWaiting(client, read);
      if (client.isOpen()) {
        startRead(client, read);
      }
    }
    return queue.isEmpty();
  }

  private void startRead(ClientEndpoint client, ClientMessage.Query read) {
    if (read.hasDeadline() && client.measureAgeMillis(read) > read.remainingMillis()) {
      return;
    }
    if (read instanceof ClientMessage.Scan scan) {
      startScan(client, scan);
    } else if (read instanceof ClientMessage.Read single) {
      if (grantedKeys.isGranted(single.name())) {
        awaitRelease(client, read, single.name(), () -> answerAfterEvents(client, single));
      } else {
        answerAfterEvents(client, single);
      }
    }
  }

  /** A granted name may be absent here, although the transaction that creates it has returned. */
  private void startScan(ClientEndpoint client, ClientMessage.Scan scan) {
    continueScan(client, scan, objectTable.findPageEnd(scan.cursor()), scheduler.getHoldCount());
  }

  /** Answers once none of the first {@code holdCount} grants has a name of the page. */
  private void continueScan(
      ClientEndpoint client, ClientMessage.Scan scan, ScanCursor end, long holdCount) {
    ObjectName heldName =
        scheduler.findNameHeldSince(
            holdCount,
            name ->
                name.hasPrefix(scan.prefix()) && ScanCursor.of(name).isInRange(scan.cursor(), end));
    if (heldName != null) {
      awaitRelease(client, scan, heldName, () -> continueScan(client, scan, end, holdCount));
      return;
    }
    ScanPage page = objectTable.readPage(scan, end);
    term.context.sendToClient(
        client,
        new ServerMessage.ScanReply(
            term.shard, scan.readId(), term.context.createReceipt(term.getStateIndex()), page));
  }

  /** Runs {@code nextStep} when the current grants of {@code name} have ended. */
  private void awaitRelease(
      ClientEndpoint client, ClientMessage.Query read, ObjectName name, Runnable nextStep) {
    if (read.failsFast() && grantedKeys.isStuck(name)) {
      failFast(client, read, grantedKeys.getHolderShard(name));
    } else if (tryStartWaiting(client, read, grantedKeys.isStuck(name))) {
      grantedKeys.addWaiter(
          name,
          () -> continueRead(client, read, nextStep),
          read.failsFast()
              ? shard -> {
                endWaiting(client, read);
                failFast(client, read, shard);
              }
              : null);
    }
  }

  private void failFast(ClientEndpoint client, ClientMessage.Query read, int unreachableShard) {
    term.context.sendToClient(
        client, new ServerMessage.ReadBlocked(term.shard, read.readId(), unreachableShard));
  }

  private void answerAfterEvents(ClientEndpoint client, ClientMessage.Read read) {
    if (!watches.hasQueuedEvents(client, read.name())) {
      answerRead(client, read);
    } else if (tryStartWaiting(client, read, /* isKeyStuck= */ false)) {
      watches.runAfterQueuedEvents(
          client, read.name(), () -> continueRead(client, read, () -> answerRead(client, read)));
    }
  }

  private void continueRead(ClientEndpoint client, ClientMessage.Query read, Runnable nextStep) {
    endWaiting(client, read);
    if (client.isCongested()) {
      delayRead(client, read);
    } else {
      nextStep.run();
    }
  }

  /** Reads of stuck keys wait for a whole outage, so they may use only half of each limit. */
  private boolean tryStartWaiting(
      ClientEndpoint client, ClientMessage.Query read, boolean isKeyStuck) {
    int divisor = isKeyStuck ? 2 : 1;
    int clientCount = waitingCounts.getOrDefault(client, 0);
    boolean isShardFull = waitingCount >= MAX_WAITING_READS / divisor;
    if (isShardFull
        || clientCount >= MAX_WAITING_READS_PER_CLIENT / divisor
        || term.memory.requests.isOverShare((long) divisor * clientCount * estimateBytes(read))) {
      String reason =
          (isShardFull ? waitingCount + " reads" : clientCount + " reads of this client")
              + " already wait on shard "
              + term.shard
              + "; `lockstep status` lists the keys that are stuck";
      refuseRead(client, read, reason);
      return false;
    }
    waitingCount++;
    term.memory.requests.addBytes(estimateBytes(read));
    waitingCounts.merge(client, 1, Integer::sum);
    return true;
  }

  private void refuseRead(ClientEndpoint client, ClientMessage.Query read, String reason) {
    term.context.sendToClient(
        client, new ServerMessage.ReadRefused(term.shard, read.readId(), reason));
  }

  private static int estimateBytes(ClientMessage.Query read) {
    return read instanceof ClientMessage.Read single
        ? READ_OVERHEAD_BYTES + single.name().getBytes().length
        : MAX_SCAN_BYTES;
  }

  private void endWaiting(ClientEndpoint client, ClientMessage.Query read) {
    term.memory.requests.addBytes(-estimateBytes(read));
    waitingCount--;
    waitingCounts.computeIfPresent(client, (unused, count) -> count == 1 ? null : count - 1);
  }

  private void answerRead(ClientEndpoint client, ClientMessage.Read read) {
    StoredObject object = objectTable.findObject(read.name());
    term.context.sendToClient(
        client,
        new ServerMessage.ReadReply(
            term.shard, read.readId(), term.context.createReceipt(term.getStateIndex()), object));
  }
}
