package lockstep.shard.leader.object;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.protocol.ScanCursor;
import lockstep.protocol.ScanPage;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.StoredObject;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.cut.CutContent;
import lockstep.shard.cut.CutTable;
import lockstep.shard.leader.cut.CutDriver;
import lockstep.shard.leader.move.CopyRefresher;
import lockstep.shard.leader.ordering.GrantedKeys;
import lockstep.shard.leader.term.Term;
import lockstep.shard.leader.watch.WatchStreams;
import lockstep.shard.move.AdoptedKeys;
import lockstep.shard.move.MovedKeys;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.ordering.KeyScheduler;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads and scans. A read waits while its key is granted to another shard, for a refresh if
 * it has moved, and while its client has not read the earlier replies, because each reply holds a
 * copy of the value. A reply follows the client's watch events for earlier writes of its key.
 */
public final class ReadResponder {
  static final int MAX_WAITING_READS = 262_144;
  public static final int MAX_WAITING_READS_PER_CLIENT = 16_384;
  private static final int READ_OVERHEAD_BYTES = 192;
  private static final int MAX_SCAN_BYTES = 2 * (READ_OVERHEAD_BYTES + Limits.MAX_NAME_BYTES);

  /** Every key of a suspended home is away, so a scan can wait for any of them. */
  private static final ObjectName ANY_KEY = ObjectName.of("any");

  private final Term term;
  private final ObjectTable objectTable;
  private final MovedKeys movedKeys;
  private final AdoptedKeys adoptedKeys;
  private final CutTable cutTable;
  private final CutDriver cuts;
  private final CopyRefresher refresher;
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
      MovedKeys movedKeys,
      AdoptedKeys adoptedKeys,
      CutTable cutTable,
      CutDriver cuts,
      CopyRefresher refresher,
      KeyScheduler scheduler,
      GrantedKeys grantedKeys,
      WatchStreams watches) {
    this.term = term;
    this.objectTable = objectTable;
    this.movedKeys = movedKeys;
    this.adoptedKeys = adoptedKeys;
    this.cutTable = cutTable;
    this.cuts = cuts;
    this.refresher = refresher;
    this.scheduler = scheduler;
    this.grantedKeys = grantedKeys;
    this.watches = watches;
  }

  public void handleRead(ClientEndpoint client, ClientMessage.Query read) {
    String refusal = term.findReceiptRefusal(read.receipt());
    if (refusal != null) {
      refuseRead(client, read, refusal);
      return;
    } else if (term.access.mustAwaitPolicy(client.getPrincipal())) {
      delayRead(client, read);
      return;
    } else if (tryDeny(client, read)) {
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
    boolean mustAwaitPolicy = term.access.mustAwaitPolicy(client.getPrincipal());
    while (!queue.isEmpty() && !(client.isOpen() && (mustAwaitPolicy || client.isCongested()))) {
      ClientMessage.Query read = queue.remove();
      endWaiting(client, read);
      if (client.isOpen() && !tryDeny(client, read)) {
        startRead(client, read);
      }
    }
    return queue.isEmpty();
  }

  private void startRead(ClientEndpoint client, ClientMessage.Query read) {
    if (read.hasDeadline() && client.measureAgeMillis(read) > read.remainingMillis()) {
      return;
    }
    if (read.cutId() != ClientMessage.Query.NO_CUT) {
      answerFromCut(client, read);
    } else if (read instanceof ClientMessage.OpenSnapshot open) {
      cuts.openSnapshot(client, open);
    } else if (read instanceof ClientMessage.CloseSnapshot close) {
      cuts.closeSnapshot(client, close);
    } else if (read instanceof ClientMessage.Scan scan) {
      startScan(client, scan);
    } else if (read instanceof ClientMessage.Read single) {
      if (refresher.isAway(single.name())) {
        term.sendPoolHint(client, single.name());
        long number = refresher.getNextRefreshNumber();
        awaitRefresh(client, read, single.name(), number, () -> answerAfterGrants(client, single));
      } else {
        answerAfterGrants(client, single);
      }
    }
  }

  /** A cut never changes, so its reads wait for no key. */
  private void answerFromCut(ClientEndpoint client, ClientMessage.Query read) {
    CutContent content = cutTable.findContent(read.cutId());
    if (content == null || !content.isComplete()) {
      term.context.sendToClient(client, new ServerMessage.SnapshotLost(term.shard, read.readId()));
    } else if (read instanceof ClientMessage.Scan scan) {
      sendPage(client, scan, content.objects.readPage(scan));
    } else if (read instanceof ClientMessage.Read single) {
      int pool = content.findPool(single.name());
      if (pool == MovedKeys.NOT_MOVED) {
        sendObject(client, single, content.objects.findObject(single.name()));
      } else {
        term.context.sendToClient(
            client, new ServerMessage.SnapshotKeyMoved(term.shard, read.readId(), pool));
      }
    }
  }

  /** If the key moves while the read waits, its copy is from after the read's arrival. */
  private void answerAfterGrants(ClientEndpoint client, ClientMessage.Read read) {
    if (grantedKeys.isGranted(read.name())) {
      awaitRelease(client, read, read.name(), () -> answerAfterEvents(client, read));
    } else {
      answerAfterEvents(client, read);
    }
  }

  /** A granted name may be absent here, although the transaction that creates it has returned. */
  private void startScan(ClientEndpoint client, ClientMessage.Scan scan) {
    long refreshNumber = refresher.getNextRefreshNumber();
    if (movedKeys.isSuspended()) {
      awaitRefresh(client, scan, ANY_KEY, refreshNumber, () -> startScan(client, scan));
    } else {
      ScanCursor end = objectTable.findPageEnd(scan.cursor());
      continueScan(client, scan, end, scheduler.getHoldCount(), refreshNumber);
    }
  }

  /**
   * Answers once none of the first {@code holdCount} grants has a name of the page, and each of its
   * moved names has had refresh {@code refreshNumber}. A home lists its names, so a pool omits
   * them.
   */
  private void continueScan(
      ClientEndpoint client,
      ClientMessage.Scan scan,
      ScanCursor end,
      long holdCount,
      long refreshNumber) {
    Predicate<ObjectName> isInPage =
        name ->
            name.hasPrefix(scan.prefix())
                && ScanCursor.of(name).isInRange(scan.cursor(), end)
                && term.isLocal(name);
    Runnable nextStep = () -> continueScan(client, scan, end, holdCount, refreshNumber);
    List<ObjectName> staleNames =
        movedKeys.getKeys().stream()
            .filter(name -> isInPage.test(name) && refresher.isStale(name, refreshNumber))
            .toList();
    if (!staleNames.isEmpty()) {
      staleNames.forEach(name -> refresher.requestRefresh(name, refreshNumber));
      // The other refreshes have usually been answered when the last one is.
      awaitRefresh(client, scan, staleNames.get(staleNames.size() - 1), refreshNumber, nextStep);
      return;
    }
    ObjectName heldName = scheduler.findNameHeldSince(holdCount, isInPage);
    if (heldName != null) {
      awaitRelease(client, scan, heldName, nextStep);
      return;
    }
    sendPage(client, scan, objectTable.readPage(scan, end, adoptedKeys.getKeys()));
  }

  private void sendPage(ClientEndpoint client, ClientMessage.Scan scan, ScanPage page) {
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
          name, () -> continueRead(client, read, nextStep), createStuckHandler(client, read));
    }
  }

  /** Runs {@code nextStep} when {@code name} has had refresh {@code number}, or has returned. */
  private void awaitRefresh(
      ClientEndpoint client,
      ClientMessage.Query read,
      ObjectName name,
      long number,
      Runnable nextStep) {
    int unreachableShard = refresher.findUnreachableShard(name);
    boolean isStuck = unreachableShard != CopyRefresher.NO_SHARD;
    if (read.failsFast() && isStuck) {
      failFast(client, read, unreachableShard);
    } else if (tryStartWaiting(client, read, isStuck)) {
      refresher.addWaiter(
          name,
          number,
          /* isWatch= */ false,
          () -> continueRead(client, read, nextStep),
          createStuckHandler(client, read));
    }
  }

  private @Nullable IntConsumer createStuckHandler(
      ClientEndpoint client, ClientMessage.Query read) {
    return read.failsFast()
        ? shard -> {
          endWaiting(client, read);
          failFast(client, read, shard);
        }
        : null;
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
    } else if (!tryDeny(client, read)) {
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

  /** Checks the permission of {@code read}, at its arrival and after each wait. */
  private boolean tryDeny(ClientEndpoint client, ClientMessage.Query read) {
    Result.Failed denial = term.access.findDenial(client.getPrincipal(), read);
    if (denial != null) {
      term.context.sendToClient(
          client, new ServerMessage.ReadDenied(term.shard, read.readId(), denial));
    }
    return denial != null;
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
    if (!term.isLocal(read.name()) && !term.ownsKey(read.name())) {
      term.context.sendToClientImmediately(
          client, new ServerMessage.ReadMoved(term.shard, read.readId()));
      return;
    }
    sendObject(client, read, objectTable.findObject(read.name()));
  }

  private void sendObject(
      ClientEndpoint client, ClientMessage.Read read, @Nullable StoredObject object) {
    term.context.sendToClient(
        client,
        new ServerMessage.ReadReply(
            term.shard, read.readId(), term.context.createReceipt(term.getStateIndex()), object));
  }
}
