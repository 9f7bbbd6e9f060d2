package lockstep.shard.leader.object;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import lockstep.protocol.ObjectName;
import lockstep.shard.ShardOptions;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.expiry.ExpiryTable;
import lockstep.shard.leader.channel.ChannelChanges;
import lockstep.shard.leader.channel.DelayTimer;
import lockstep.shard.leader.term.Term;
import lockstep.shard.link.Footprint;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.ordering.KeyScheduler;
import lockstep.shard.ordering.RankClock;
import lockstep.shard.ordering.Ticket;
import lockstep.shard.state.Command;

/** Deletes the objects and channels whose TTL has ended on the shard's logged clock. */
public final class ExpiryTimer {
  /** Bounds the time for which a mass expiry keeps the loop. */
  private static final int MAX_DELETIONS_PER_INPUT = 128;

  /**
   * The deletion of an object that transactions hold or wait for. It queues like a transaction on
   * that key, so one that has read the object still finds it, and a busy key cannot postpone the
   * deletion forever.
   */
  private final class QueuedDeletion extends Ticket {
    private final ObjectName name;

    QueuedDeletion(ObjectName name) {
      super(term.shard, term.takeAttemptId());
      this.name = name;
    }

    @Override
    protected boolean isRemote() {
      return false;
    }

    @Override
    protected void advance() {
      if (isQueued() && scheduler.requestRun(this)) {
        deleteIfExpired(name);
        scheduler.detachTicket(this);
        queuedNames.remove(name);
      }
    }
  }

  private final Term term;
  private final ObjectTable objectTable;
  private final ChannelTable channelTable;
  private final RankClock clock;
  private final KeyScheduler scheduler;
  private final DelayTimer delayTimer;
  private final ChannelChanges channelChanges;
  private final Set<ObjectName> deferredChannels = new HashSet<>();
  private final int maxDeletionCount;
  private final Set<ObjectName> queuedNames = new HashSet<>();
  private boolean isContinuationScheduled;

  public ExpiryTimer(
      Term term,
      ObjectTable objectTable,
      ChannelTable channelTable,
      ShardOptions options,
      RankClock clock,
      KeyScheduler scheduler,
      DelayTimer delayTimer,
      ChannelChanges channelChanges) {
    this.term = term;
    this.objectTable = objectTable;
    this.channelTable = channelTable;
    this.clock = clock;
    this.scheduler = scheduler;
    this.delayTimer = delayTimer;
    this.channelChanges = channelChanges;
    maxDeletionCount = Math.min(options.maxBatchSize(), MAX_DELETIONS_PER_INPUT);
  }

  public void handleTick() {
    if (objectTable.expiries.isEmpty() && channelTable.expiries.isEmpty()) {
      return;
    }
    long dueMillis =
        Math.min(
            objectTable.expiries.findNextDueMillis(getClockMillis()),
            channelTable.expiries.findNextDueMillis(getClockMillis()));
    if (dueMillis < Long.MAX_VALUE) {
      delayTimer.keepClockRunning(dueMillis);
    }
    if (!isContinuationScheduled) {
      deleteNextBatch();
    }
  }

  private void deleteNextBatch() {
    List<ObjectName> channels =
        findExpiredNames(channelTable.expiries, name -> !deferredChannels.contains(name));
    channels.forEach(this::deleteChannelIfExpired);
    List<ObjectName> objects =
        findExpiredNames(objectTable.expiries, name -> !queuedNames.contains(name));
    for (ObjectName name : objects) {
      if (scheduler.isAvailable(name, null)) {
        deleteIfExpired(name);
      } else {
        queueDeletion(name);
      }
    }
    isContinuationScheduled = Math.max(channels.size(), objects.size()) == maxDeletionCount;
    if (isContinuationScheduled) {
      term.executeInput(this::deleteNextBatch);
    }
  }

  private List<ObjectName> findExpiredNames(ExpiryTable table, Predicate<ObjectName> filter) {
    return table.findExpiredNames(getClockMillis(), filter, maxDeletionCount);
  }

  private void queueDeletion(ObjectName name) {
    QueuedDeletion deletion = new QueuedDeletion(name);
    queuedNames.add(name);
    scheduler.attachTicket(deletion, new Footprint(List.of(name), List.of(), List.of()));
    long rank = clock.createRank(scheduler.findLowestRank(deletion), 0, term.context.nanoTime());
    scheduler.enqueueTicket(deletion, rank, /* isBarrier= */ true);
    scheduler.scheduleTicket(deletion);
  }

  private void deleteChannelIfExpired(ObjectName name) {
    deferredChannels.remove(name);
    if (!channelTable.expiries.isExpired(name, getClockMillis())) {
      return;
    } else if (channelChanges.deferDeletion(name, () -> deleteChannelIfExpired(name))) {
      deferredChannels.add(name);
    } else {
      term.appendCommand(new Command.ExpireChannel(name));
    }
  }

  private void deleteIfExpired(ObjectName name) {
    if (objectTable.expiries.isExpired(name, getClockMillis())) {
      term.appendCommand(new Command.ExpireObject(name));
    }
  }

  private long getClockMillis() {
    return channelTable.delays.getClockMillis();
  }
}
