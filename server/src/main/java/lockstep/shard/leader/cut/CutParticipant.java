package lockstep.shard.leader.cut;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lockstep.memory.MemoryAccount;
import lockstep.protocol.Limits;
import lockstep.shard.CutMessage;
import lockstep.shard.LinkMessage;
import lockstep.shard.cut.CutCommand;
import lockstep.shard.cut.CutContent;
import lockstep.shard.cut.CutTable;
import lockstep.shard.leader.link.LinkTransport;
import lockstep.shard.leader.term.Term;
import lockstep.shard.link.Link;
import lockstep.shard.link.LinkPosition;
import lockstep.shard.link.LinkTable;
import lockstep.shard.move.AdoptedKeys;
import lockstep.shard.move.MovedKeys;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.state.Command;
import lockstep.time.TimerQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leader's part in cuts: it pauses, captures, and drops them at their time or memory limit. */
public final class CutParticipant implements CutTable.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(CutParticipant.class);

  private final Term term;
  private final CutTable cutTable;
  private final ObjectTable objectTable;
  private final LinkTable linkTable;
  private final MovedKeys movedKeys;
  private final AdoptedKeys adoptedKeys;
  private final LinkTransport transport;
  private final MemoryAccount memory;
  private final TimerQueue.Timer reservationTimer;

  /** By holder id. A new leader starts each TTL again; the client enforces the exact one. */
  private Map<Long, Long> deadlinesByHolder = new HashMap<>();

  private Consumer<CutMessage.Answer> localDriver = answer -> {};
  private CutMessage.@Nullable Paused pause;

  /** The memory of the cut that was last probed, until its capture. */
  private long reservedBytes;

  private long reservedCutId;
  private boolean hasWaitedAtLimit;

  public CutParticipant(
      Term term,
      CutTable cutTable,
      ObjectTable objectTable,
      LinkTable linkTable,
      MovedKeys movedKeys,
      AdoptedKeys adoptedKeys,
      LinkTransport transport) {
    this.term = term;
    this.cutTable = cutTable;
    this.objectTable = objectTable;
    this.linkTable = linkTable;
    this.movedKeys = movedKeys;
    this.adoptedKeys = adoptedKeys;
    this.transport = transport;
    memory = term.memory.cuts;
    reservationTimer = term.timers.createTimer(() -> setReservedBytes(0));
  }

  /** Sets the receiver of the answers, if this is the shard of the driver. */
  void setLocalDriver(Consumer<CutMessage.Answer> driver) {
    localDriver = driver;
  }

  void handleMessage(CutMessage message) {
    if (message instanceof CutMessage.Probe probe) {
      sendAnswer(reserveMemory(probe.cutId(), probe.principals()));
    } else if (message instanceof CutMessage.Pause request) {
      startPause(request);
    } else if (message instanceof CutMessage.Resume resume) {
      endPause(resume);
    } else if (message instanceof CutMessage.Drop drop) {
      handleDrop(drop.cutId());
    }
  }

  private void handleDrop(long cutId) {
    if (cutId == reservedCutId) {
      setReservedBytes(0);
    }
    if (!cutTable.hasCut(cutId)) {
      return;
    } else if (term.shard == CutDriver.SHARD) {
      dropOnAllShards(cutId);
    } else {
      dropLocally(cutId);
    }
  }

  private CutMessage.Answer reserveMemory(long cutId, List<String> principals) {
    if (!areLinksSettled()) {
      return new CutMessage.Refused(cutId, null);
    }
    setReservedBytes(0);
    long viewBytes = objectTable.estimateViewBytes();
    if (!evictCutsUntil(
        () -> cutTable.getCuts().size() < Limits.MAX_CUT_COUNT,
        () -> new CutUsage(cutTable.getCuts(), cut -> 1).findVictim(principals, 1),
        "another principal needs one of the " + Limits.MAX_CUT_COUNT + " instants")) {
      return new CutMessage.Refused(
          cutId, "snapshots of " + Limits.MAX_CUT_COUNT + " instants are open; close some");
    } else if (!evictCutsUntil(
        () -> viewBytes <= term.memory.getFreeCutBytes(),
        () -> measureMemoryUsage().findVictim(principals, viewBytes),
        "another principal needs its memory")) {
      return new CutMessage.Refused(
          cutId,
          "the leader of shard %d needs %d KiB more, but snapshots use %d of its %d KiB for them; close other snapshots, or enlarge the heap"
              .formatted(
                  term.shard,
                  viewBytes >> 10,
                  memory.getPool().getUsedBytes() >> 10,
                  computeLimitBytes() >> 10));
    }
    reservedCutId = cutId;
    setReservedBytes(viewBytes);
    reservationTimer.schedule(2 * term.timeouts.getFailureNanos());
    return new CutMessage.Ready(cutId);
  }

  /**
   * Returns false while a link restarts after a forced recovery or a restore, and speeds that up.
   * Its two ends may then disagree on its commands and on the owners of keys.
   */
  private boolean areLinksSettled() {
    List<Link> restartingLinks =
        linkTable.findUsedLinks().stream().filter(Link::isRestarting).toList();
    restartingLinks.forEach(link -> transport.activateLink(link.getShard()));
    return restartingLinks.isEmpty()
        && !movedKeys.isAwaitingAnyPool()
        && adoptedKeys.getKeys().stream().allMatch(adoptedKeys::isOwned);
  }

  /** Returns {@link CutMessage.Paused} with the present counts, or a refusal. */
  CutMessage.Answer describeOutboxes(long cutId) {
    if (!areLinksSettled()) {
      return new CutMessage.Refused(cutId, null);
    }
    List<LinkPosition> sentCounts =
        linkTable.findUsedLinks().stream()
            .filter(link -> link.getOutboxSize() > 0)
            .map(link -> new LinkPosition(link.getShard(), link.getSentCount()))
            .toList();
    return new CutMessage.Paused(cutId, term.takeAttemptId(), sentCounts);
  }

  private void startPause(CutMessage.Pause request) {
    CutMessage.Answer answer = describeOutboxes(request.cutId());
    if (answer instanceof CutMessage.Paused paused) {
      pause = paused;
      term.pauseInputs(paused.pauseId(), request.timeoutNanos());
    }
    sendAnswer(answer);
  }

  private void endPause(CutMessage.Resume resume) {
    if (pause == null || pause.pauseId() != resume.pauseId()) {
      return;
    }
    if (resume.capture() == null) {
      sendAnswer(new CutMessage.Refused(pause.cutId(), null));
    } else {
      captureCut(resume.capture());
    }
    pause = null;
    term.handleResume();
  }

  void captureCut(CutCommand.Capture capture) {
    reservedBytes = 0;
    // A failed cut may have started the TTL.
    capture.holders().forEach(holder -> deadlinesByHolder.remove(holder.id()));
    appendCommand(capture);
  }

  @Override
  public void onCutComplete(long cutId) {
    sendAnswer(new CutMessage.Captured(cutId));
  }

  private void sendAnswer(CutMessage.Answer answer) {
    if (term.shard == CutDriver.SHARD) {
      term.scheduleUrgently(() -> localDriver.accept(answer));
    } else if (answer instanceof CutMessage.Captured) {
      term.context.sendToShard(CutDriver.SHARD, new LinkMessage.Cut(answer));
    } else {
      term.context.sendToShardImmediately(CutDriver.SHARD, new LinkMessage.Cut(answer));
    }
  }

  void releaseHolder(long holderId) {
    if (cutTable.getCuts().stream().anyMatch(cut -> cut.hasHolder(holderId))) {
      appendCommand(new CutCommand.Release(holderId));
    }
  }

  void handleTick() {
    if (cutTable.getCuts().isEmpty()) {
      deadlinesByHolder.clear();
      return;
    }
    long nowNanos = term.context.nanoTime();
    Map<Long, Long> previousDeadlines = deadlinesByHolder;
    deadlinesByHolder = new HashMap<>();
    for (CutTable.Cut cut : List.copyOf(cutTable.getCuts())) {
      if (cutTable.findContent(cut.id()) == null) {
        dropOnAllShards(cut.id());
        continue;
      }
      for (CutCommand.Holder holder : cut.holders()) {
        long deadlineNanos =
            previousDeadlines.getOrDefault(
                holder.id(), nowNanos + TimeUnit.MILLISECONDS.toNanos(holder.ttlMillis()));
        deadlinesByHolder.put(holder.id(), deadlineNanos);
        if (nowNanos - deadlineNanos >= 0) {
          releaseHolder(holder.id());
        }
      }
    }
    setReservedBytes(reservedBytes);
    enforceMemoryLimit();
  }

  /**
   * Frees this shard's proportion of the excess of its server. Unless it holds most of the pool, it
   * first waits for one tick, in which the shard that does, or a drop in flight, may end the
   * excess.
   */
  private void enforceMemoryLimit() {
    long usedBytes = memory.getPool().getUsedBytes();
    long limitBytes = computeLimitBytes();
    if (usedBytes <= limitBytes) {
      hasWaitedAtLimit = false;
    } else if (!hasWaitedAtLimit && 2 * memory.getBytes() < usedBytes) {
      hasWaitedAtLimit = true;
    } else {
      double allowedBytes = (double) memory.getBytes() * limitBytes / usedBytes;
      evictCutsUntil(
          () -> memory.getBytes() <= allowedBytes,
          () -> measureMemoryUsage().findVictim(),
          "snapshots exceed their " + (limitBytes >> 10) + " KiB");
    }
  }

  private CutUsage measureMemoryUsage() {
    return new CutUsage(cutTable.getCuts(), this::estimateHeapBytes);
  }

  private long estimateHeapBytes(CutTable.Cut cut) {
    CutContent content = cutTable.findContent(cut.id());
    return content == null ? 0 : content.estimateHeapBytes();
  }

  /** Returns false if {@code victimFinder} returns null before {@code condition} holds. */
  private boolean evictCutsUntil(
      BooleanSupplier condition, Supplier<CutTable.@Nullable Cut> victimFinder, String reason) {
    while (!condition.getAsBoolean()) {
      CutTable.Cut victim = victimFinder.get();
      if (victim == null) {
        return false;
      }
      LOGGER.warn(
          "shard {}: dropping a snapshot that holds {} KiB, because {}",
          term.shard,
          estimateHeapBytes(victim) >> 10,
          reason);
      dropOnAllShards(victim.id());
    }
    return true;
  }

  /** The other parts of a cut are useless without this one, and would displace further cuts. */
  private void dropOnAllShards(long cutId) {
    dropLocally(cutId);
    LinkMessage message = new LinkMessage.Cut(new CutMessage.Drop(cutId));
    if (term.shard != CutDriver.SHARD) {
      term.context.sendToShard(CutDriver.SHARD, message);
      return;
    }
    for (int shard = 0; shard < term.shardMap.shardCount(); shard++) {
      if (shard != term.shard) {
        term.context.sendToShard(shard, message);
      }
    }
  }

  private void dropLocally(long cutId) {
    hasWaitedAtLimit = false;
    appendCommand(new CutCommand.Drop(cutId));
  }

  private long computeLimitBytes() {
    return memory.getPool().getUsedBytes() + term.memory.getFreeCutBytes();
  }

  private void appendCommand(CutCommand command) {
    term.appendCommand(new Command.ChangeCuts(command));
    setReservedBytes(reservedBytes);
  }

  /** Also measures the captured cuts again. */
  private void setReservedBytes(long bytes) {
    reservedBytes = bytes;
    memory.setBytes(reservedBytes + cutTable.estimateHeapBytes());
  }
}
