package lockstep.shard.ordering;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import lockstep.invariant.Invariants;
import lockstep.protocol.ObjectName;
import lockstep.shard.collection.EntryTable;
import lockstep.shard.link.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * The queues of a leader. Another shard's attempt holds its keys for a round trip, so it takes them
 * in the order of the ranks. An attempt of this shard holds nothing, so it runs as soon as its keys
 * have no holder and no earlier barrier. Every wait is for a lower pair of rank and attempt id,
 * which excludes deadlock.
 *
 * <p>An attempt of this shard is also queued on its remote keys, for their batches and barriers. A
 * key gets a queue only when a second transaction needs it.
 */
public final class KeyScheduler {
  /** Observes the ends of grants. It must only schedule its work. */
  public interface Listener {
    /** A holder of {@code key} has left. */
    void onHoldEnded(Object key);
  }

  private final Consumer<Runnable> executor;
  private final EntryTable<KeyEntry> entries = new EntryTable<>();
  private Listener listener = key -> {};
  private long holdCount;

  /** {@code executor} runs a task after the present one. */
  public KeyScheduler(Consumer<Runnable> executor) {
    this.executor = executor;
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  /** Replaces the keys of {@code ticket} with those of {@code footprint}, without queueing it. */
  public void attachTicket(Ticket ticket, Footprint footprint) {
    dequeueTicket(ticket);
    KeyQueue.Node[] nodes = new KeyQueue.Node[footprint.countNames()];
    for (int index = 0; index < nodes.length; index++) {
      nodes[index] = new KeyQueue.Node(ticket, getKey(footprint, index));
      KeyEntry present = entries.addIfAbsent(nodes[index]);
      if (present != null) {
        getQueue(present).attachNode(nodes[index]);
      }
    }
    removeNodes(ticket);
    ticket.nodes = nodes;
  }

  /** Returns the queue of the key of {@code entry}, which replaces {@code entry} if it is new. */
  private KeyQueue getQueue(KeyEntry entry) {
    if (entry instanceof KeyQueue queue) {
      return queue;
    }
    KeyQueue queue = new KeyQueue((KeyQueue.Node) entry);
    entries.removeEntry(entry);
    entries.addIfAbsent(queue);
    return queue;
  }

  /** Returns key {@code index} of the objects, channels and deliveries of {@code footprint}. */
  public static Object getKey(Footprint footprint, int index) {
    int channelIndex = index - footprint.keys().size();
    int deliveryIndex = channelIndex - footprint.putChannels().size();
    if (channelIndex < 0) {
      return footprint.keys().get(index);
    }
    return deliveryIndex < 0
        ? new PutKey(footprint.putChannels().get(channelIndex))
        : footprint.deliveries().get(deliveryIndex);
  }

  /**
   * Ends the wait or the hold of {@code ticket}, closes its batch, and undoes {@link
   * #attachTicket}.
   */
  public void detachTicket(Ticket ticket) {
    dequeueTicket(ticket);
    removeNodes(ticket);
    if (ticket.batch != null) {
      ticket.batch.isOpen = false;
    }
  }

  private void removeNodes(Ticket ticket) {
    for (KeyQueue.Node node : ticket.nodes) {
      KeyQueue queue = node.queue;
      if (queue == null) {
        entries.removeEntry(node);
      } else if (--queue.nodeCount == 0) {
        Invariants.check(
            queue.isUnused(),
            "attempt %d of shard %d was the last of a queue that still has tickets",
            ticket.getId(),
            ticket.coordinator);
        entries.removeEntry(queue);
      }
    }
    ticket.nodes = Ticket.NO_NODES;
  }

  /**
   * Returns the lowest rank at which the attached {@code ticket} follows all whom it must wait for.
   */
  public long findLowestRank(Ticket ticket) {
    long rank = 0;
    for (KeyQueue.Node node : ticket.nodes) {
      if (node.queue != null && node.queue.isHeldAgainst(ticket)) {
        rank = Math.max(rank, node.queue.highestHolderRank + 1);
      }
    }
    return rank;
  }

  /**
   * Adds the attached {@code ticket} of this shard to a batch, and returns its rank. It is the last
   * one on its keys if that is open and not below {@code bound}, or else a later one, whose rank
   * {@code rankFactory} computes from a lower bound.
   */
  public long joinBatch(Ticket ticket, long bound, LongUnaryOperator rankFactory) {
    Batch batch = null;
    for (KeyQueue.Node node : ticket.nodes) {
      Batch last = node.queue == null ? ticket.batch : node.queue.lastBatch;
      if (last != null && (batch == null || last.rank > batch.rank)) {
        batch = last;
      }
    }
    if (batch == null || !batch.isOpen || batch.rank < bound) {
      batch =
          new Batch(rankFactory.applyAsLong(batch == null ? bound : Math.max(bound, batch.rank)));
    }
    for (KeyQueue.Node node : ticket.nodes) {
      if (node.queue != null) {
        node.queue.lastBatch = batch;
      }
    }
    ticket.batch = batch;
    return batch.rank;
  }

  /** Makes the attached {@code ticket} wait at {@code rank}. Nothing overtakes a barrier. */
  public void enqueueTicket(Ticket ticket, long rank, boolean isBarrier) {
    dequeueTicket(ticket);
    ticket.rank = rank;
    ticket.isBarrier = isBarrier;
    ticket.isQueued = true;
    for (KeyQueue.Node node : ticket.nodes) {
      if (node.queue == null) {
        continue;
      }
      // Every wait is for a lower rank, which excludes deadlock.
      Invariants.check(
          rank > node.queue.highestHolderRank || !node.queue.isHeldAgainst(ticket),
          "rank %d would wait for a holder of rank %d",
          rank,
          node.queue.highestHolderRank);
      node.queue.addWaiter(node);
    }
  }

  private void dequeueTicket(Ticket ticket) {
    if (!ticket.isQueued) {
      return;
    }
    boolean wasHolding = ticket.isHolding;
    ticket.isQueued = false;
    ticket.isHolding = false;
    for (KeyQueue.Node node : ticket.nodes) {
      KeyQueue queue = node.queue;
      if (queue != null && (wasHolding ? queue.removeHolder(node) : queue.removeWaiter(node))) {
        scheduleQueue(queue);
      }
      if (wasHolding) {
        listener.onHoldEnded(node.key);
      }
    }
  }

  /** Returns whether the waiting {@code ticket} of another shard is next on all its keys. */
  public boolean canHold(Ticket ticket) {
    for (KeyQueue.Node node : ticket.nodes) {
      if (node.queue != null && !node.queue.canHold(ticket)) {
        return false;
      }
    }
    return true;
  }

  /** Makes the waiting {@code ticket} a holder of its keys. */
  public void holdKeys(Ticket ticket) {
    for (KeyQueue.Node node : ticket.nodes) {
      KeyQueue queue = node.queue;
      if (queue == null) {
        continue;
      }
      Invariants.check(
          !queue.isHeldAgainst(ticket),
          "attempt %d of shard %d is granted a key that it cannot share with its holders",
          ticket.getId(),
          ticket.coordinator);
      if (queue.removeWaiter(node)) {
        scheduleQueue(queue);
      }
      queue.addHolder(node);
    }
    ticket.isHolding = true;
    ticket.holdNumber = ++holdCount;
  }

  /** Makes {@code ticket} a holder of {@code footprint}, which an earlier term granted to it. */
  public void adoptHolder(Ticket ticket, Footprint footprint, long rank) {
    attachTicket(ticket, footprint);
    ticket.rank = rank;
    ticket.isQueued = true;
    ticket.isHolding = true;
    ticket.holdNumber = ++holdCount;
    for (KeyQueue.Node node : ticket.nodes) {
      if (node.queue != null) {
        node.queue.addHolder(node);
      }
    }
  }

  /**
   * Returns whether the waiting {@code ticket} of this shard may run. If not, it is advanced when
   * the obstacle has left.
   */
  public boolean requestRun(Ticket ticket) {
    for (KeyQueue.Node node : ticket.nodes) {
      if (node.queue != null && !node.queue.canRun(ticket)) {
        node.queue.addReadyTicket(ticket);
        return false;
      }
    }
    return true;
  }

  /** Calls {@link Ticket#advance} in a later task. */
  public void scheduleTicket(Ticket ticket) {
    if (!ticket.isScheduled) {
      ticket.isScheduled = true;
      executor.accept(
          () -> {
            ticket.isScheduled = false;
            ticket.advance();
          });
    }
  }

  private void scheduleQueue(KeyQueue queue) {
    if ((queue.firstSlot != null || queue.countReadyTickets() > 0) && !queue.isScheduled) {
      queue.isScheduled = true;
      executor.accept(() -> advanceQueue(queue));
    }
  }

  /**
   * The attempts of this shard that were ready when the key became free go first, because they
   * delay nobody. Only those up to the first barrier are advanced, and its end advances the next.
   */
  private void advanceQueue(KeyQueue queue) {
    queue.isScheduled = false;
    int precedingCount =
        queue.precedingCount > 0 ? queue.precedingCount : queue.countReadyTickets();
    int advancedCount = 0;
    for (Ticket ticket; (ticket = queue.pollReadyTicket()) != null; advancedCount++) {
      scheduleTicket(ticket);
    }
    queue.precedingCount = advancedCount == 0 ? 0 : Math.max(0, precedingCount - advancedCount);
    if (queue.precedingCount > 0) {
      scheduleQueue(queue);
      return;
    }
    KeyQueue.Slot slot = queue.firstSlot;
    for (KeyQueue.Node node = slot == null ? null : slot.first;
        node != null && node.ticket.isRemote();
        node = node.next) {
      scheduleTicket(node.ticket);
    }
  }

  /**
   * Returns whether {@code ticket} of this shard may use {@code key} now. Null stands for a new
   * transaction, which follows every barrier.
   */
  public boolean isAvailable(Object key, @Nullable Ticket ticket) {
    KeyEntry entry = entries.findEntry(key);
    if (entry == null || (entry instanceof KeyQueue.Node node && node.ticket.equals(ticket))) {
      return true;
    }
    KeyQueue queue = getQueue(entry);
    return ticket == null
        ? queue.holders.first == null && !queue.hasBarriers()
        : queue.canRun(ticket);
  }

  /** Returns the oldest holder of {@code key}, a result of {@link #getKey}, if any. */
  public @Nullable Ticket findHolder(Object key) {
    KeyEntry entry = entries.findEntry(key);
    return entry == null ? null : entry.findHolder();
  }

  /**
   * Returns a name that satisfies {@code filter} and {@link #isHeldSince}, or null. It is the one
   * that was granted last, so the others are usually free when it is.
   */
  public @Nullable ObjectName findNameHeldSince(long count, Predicate<ObjectName> filter) {
    return entries.copyEntries().stream()
        .map(entry -> entry.key)
        .filter(
            key -> key instanceof ObjectName name && filter.test(name) && isHeldSince(key, count))
        .map(ObjectName.class::cast)
        .max(Comparator.comparingLong(name -> requireNonNull(findHolder(name)).holdNumber))
        .orElse(null);
  }

  /** Returns how many tickets have taken their keys, for {@link #isHeldSince}. */
  public long getHoldCount() {
    return holdCount;
  }

  /** Returns whether one of the first {@code count} holders of this shard still has {@code key}. */
  public boolean isHeldSince(Object key, long count) {
    Ticket holder = findHolder(key);
    return holder != null && holder.holdNumber <= count;
  }
}
