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
import lockstep.shard.leader.ordering.Barriers;
import lockstep.shard.leader.term.Term;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.state.Command;

/** Deletes the objects and channels whose TTL has ended on the shard's logged clock. */
public final class ExpiryTimer {
  /** Bounds the time for which a mass expiry keeps the loop. */
  private static final int MAX_DELETIONS_PER_INPUT = 128;

  private final Term term;
  private final ObjectTable objectTable;
  private final ChannelTable channelTable;
  private final Barriers barriers;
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
      Barriers barriers,
      DelayTimer delayTimer,
      ChannelChanges channelChanges) {
    this.term = term;
    this.objectTable = objectTable;
    this.channelTable = channelTable;
    this.barriers = barriers;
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
      queuedNames.add(name);
      barriers.runExclusively(name, () -> deleteIfExpired(name));
    }
    isContinuationScheduled = Math.max(channels.size(), objects.size()) == maxDeletionCount;
    if (isContinuationScheduled) {
      term.executeInput(this::deleteNextBatch);
    }
  }

  private List<ObjectName> findExpiredNames(ExpiryTable table, Predicate<ObjectName> filter) {
    return table.findExpiredNames(getClockMillis(), filter, maxDeletionCount);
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
    queuedNames.remove(name);
    if (objectTable.expiries.isExpired(name, getClockMillis())) {
      term.appendCommand(new Command.ExpireObject(name));
    }
  }

  private long getClockMillis() {
    return channelTable.delays.getClockMillis();
  }
}
