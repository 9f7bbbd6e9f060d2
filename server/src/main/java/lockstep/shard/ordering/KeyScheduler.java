package lockstep.shard.ordering;

import java.util.function.Consumer;
import lockstep.protocol.DeliveryId;
import lockstep.shard.link.Footprint;
import java.util.HashMap;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import lockstep.protocol.ObjectName;
import java.util.function.Predicate;

/**
 * The queues of a leader. Tickets use a key in the order of their positions. Those with one position
 * go in any order, except that none overtakes a barrier with a lower attempt id. Every wait is
 * therefore for a lower pair of position and id, which excludes deadlock.
 *
 * <p>An attempt of this shard is queued on its keys of all shards, because it may share the grant of
 * a remote key with others. An attempt of another shard is queued on the keys of this shard.
 */
public final class KeyScheduler {
  /** Observes the queues. It is called within an update, so it must only schedule its work. */
  public interface Listener {
    /** A holder of {@code key} has left. */
    void onHoldEnded(Object key);

    /** {@link #getLowestPutPosition} of {@code channel} may have risen. */
    void onChannelAdvanced(ObjectName channel);
  }

  public final LastPositions lastPositions;
  private final Consumer<Runnable> executor;
  private final Predicate<ObjectName> isLocal;
  private final Listener listener;
  private final Map<Object, KeyQueue> queues = new HashMap<>();

  /** The tickets that may put on each channel. They never wait for each other. */
  private final Map<Object, KeyQueue> channelQueues = new HashMap<>();

  private long holdCount;

  /** {@code executor} runs a task after the present one. */
  public KeyScheduler(LastPositions lastPositions, Predicate<ObjectName> isLocal, Consumer<Runnable> executor, Listener listener) {
    this.lastPositions = lastPositions;
    this.isLocal = isLocal;
    this.executor = executor;
    this.listener = listener;
  }

  /** Gives {@code ticket} the keys of {@code footprint}, without queueing it. */
  public void attachTicket(Ticket ticket, Footprint footprint) {
    List<ObjectName> keys = footprint.keys();
    List<DeliveryId> deliveries = footprint.deliveries();
    List<ObjectName> channels = footprint.putChannels();
    ticket.keyNodes = new KeyQueue.Node[keys.size() + deliveries.size()];
    for (int index = 0; index < ticket.keyNodes.length; index++) {
      Object key = index < keys.size() ? keys.get(index) : deliveries.get(index - keys.size());
      ticket.keyNodes[index] = createNode(queues, key, ticket);
    }
    ticket.channelNodes = channels.isEmpty() ? Ticket.NO_NODES : new KeyQueue.Node[channels.size()];
    for (int index = 0; index < channels.size(); index++) {
      ticket.channelNodes[index] = createNode(channelQueues, channels.get(index), ticket);
    }
  }

  private static KeyQueue.Node createNode(Map<Object, KeyQueue> table, Object key, Ticket ticket) {
    KeyQueue queue = table.computeIfAbsent(key, KeyQueue::new);
    queue.nodeCount++;
    return new KeyQueue.Node(ticket, queue);
  }

  /** Dequeues {@code ticket}, and undoes {@link #attachTicket}. */
  public void detachTicket(Ticket ticket) {
    dequeueTicket(ticket);
    releaseNodes(queues, ticket.keyNodes);
    releaseNodes(channelQueues, ticket.channelNodes);
    ticket.keyNodes = Ticket.NO_NODES;
    ticket.channelNodes = Ticket.NO_NODES;
  }

  private static void releaseNodes(Map<Object, KeyQueue> table, KeyQueue.Node[] nodes) {
    for (KeyQueue.Node node : nodes) {
      if (--node.queue.nodeCount == 0) {
        table.remove(node.queue.key);
      }
    }
  }

  /**
   * Returns the lowest position at which the attached {@code ticket} follows every transaction that
   * has taken one of its keys or channels. It skips those that {@code knownPart} lists first.
   */
  public long findLowestPosition(Ticket ticket, Footprint knownPart) {
    long position = 0;
    for (int index = knownPart.keys().size(); index < ticket.keyNodes.length; index++) {
      KeyQueue queue = ticket.keyNodes[index].queue;
      if (queue.key instanceof ObjectName name) {
        position = Math.max(position, isLocal.test(name) ? lastPositions.getPosition(name) : queue.executedPosition);
      } else if (queue.holders.first != null) {
        position = Math.max(position, queue.holders.first.ticket.position + 1);
      }
    }
    for (int index = knownPart.putChannels().size(); index < ticket.channelNodes.length; index++) {
      ObjectName channel = (ObjectName) ticket.channelNodes[index].queue.key;
      position = Math.max(position, lastPositions.getPosition(channel));
    }
    return position;
  }

  /**
   * Returns the batch for the attached {@code ticket} of this shard: the last one on its keys if that
   * is open and not below {@code bound}, or else a new one, whose position {@code positionFactory}
   * computes from a lower bound.
   */
  public Batch joinBatch(Ticket ticket, long bound, LongUnaryOperator positionFactory) {
    Batch batch = null;
    for (KeyQueue.Node node : ticket.keyNodes) {
      Batch last = node.queue.lastBatch;
      if (last != null && (batch == null || last.position > batch.position)) {
        batch = last;
      }
    }
    if (batch == null || !batch.isOpen || batch.position < bound) {
      batch =
          new Batch(
              positionFactory.applyAsLong(batch == null ? bound : Math.max(bound, batch.position)));
    }
    for (KeyQueue.Node node : ticket.keyNodes) {
      node.queue.lastBatch = batch;
    }
    return batch;
  }

  /** Makes the attached {@code ticket} wait at {@code position}. */
  public void enqueueTicket(Ticket ticket, long position, boolean isBarrier) {
    dequeueTicket(ticket);
    ticket.position = position;
    ticket.isBarrier = isBarrier;
    ticket.isQueued = true;
    for (KeyQueue.Node node : ticket.keyNodes) {
      node.queue.addWaiter(node);
    }
    for (KeyQueue.Node node : ticket.channelNodes) {
      node.queue.addWaiter(node);
    }
  }

  /** Ends the wait or the hold of {@code ticket}, if any. */
  public void dequeueTicket(Ticket ticket) {
    if (!ticket.isQueued) {
      return;
    }
    for (KeyQueue.Node node : ticket.keyNodes) {
      KeyQueue queue = node.queue;
      if (ticket.isHolding) {
        queue.holders.removeNode(node);
        listener.onHoldEnded(queue.key);
      }
      if (ticket.isHolding ? queue.holders.first == null : queue.removeWaiter(node)) {
        scheduleQueue(queue);
      }
    }
    for (KeyQueue.Node node : ticket.channelNodes) {
      if (node.queue.removeWaiter(node)) {
        listener.onChannelAdvanced((ObjectName) node.queue.key);
      }
    }
    ticket.isQueued = false;
    ticket.isHolding = false;
  }

  /** Returns whether nothing precedes the waiting {@code ticket} on any of its keys. */
  public boolean isTurnOf(Ticket ticket) {
    for (KeyQueue.Node node : ticket.keyNodes) {
      if (!node.queue.isTurnOf(ticket)) {
        return false;
      }
    }
    return true;
  }

  /** Makes the waiting {@code ticket} a holder of its keys. */
  public void holdKeys(Ticket ticket) {
    for (KeyQueue.Node node : ticket.keyNodes) {
      KeyQueue queue = node.queue;
      if (queue.removeWaiter(node)) {
        scheduleQueue(queue);
      }
      queue.holders.insertAfter(queue.holders.last, node);
      if (queue.key instanceof ObjectName name) {
        lastPositions.recordPosition(name, ticket.position);
      }
    }
    ticket.isHolding = true;
    ticket.holdNumber = ++holdCount;
  }

  /** Records that {@code ticket}, an attempt of this shard, has executed. */
  public void recordExecution(Ticket ticket) {
    for (KeyQueue.Node node : ticket.keyNodes) {
      node.queue.executedPosition = ticket.position;
    }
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
    if (queue.firstSlot != null && !queue.isScheduled) {
      queue.isScheduled = true;
      executor.accept(
          () -> {
            queue.isScheduled = false;
            KeyQueue.Slot slot = queue.firstSlot;
            for (KeyQueue.Node node = slot == null ? null : slot.first;
                node != null;
                node = node.next) {
              scheduleTicket(node.ticket);
            }
          });
    }
  }

  /** Returns whether {@code ticket} may use {@code name}, on which it is not queued. */
  public boolean isAvailable(ObjectName name, Ticket ticket) {
    KeyQueue queue = findQueue(name);
    return lastPositions.getPosition(name) <= ticket.position
        && (queue == null || queue.isTurnOf(ticket));
  }

  /** Returns whether {@code key} has no holder and no barrier. */
  public boolean isFree(Object key) {
    KeyQueue queue = findQueue(key);
    return queue == null || (queue.holders.first == null && queue.barrierCount == 0);
  }

  /** Returns whether a ticket waits for one of {@code names} below {@code position}. */
  public boolean hasWaiterBelow(List<ObjectName> names, long position) {
    for (int index = 0; index < names.size(); index++) {
      if (getFirstPosition(findQueue(names.get(index))) < position) {
        return true;
      }
    }
    return false;
  }

  /** Returns the lowest position of a ticket that may put on {@code channel}, or the maximum. */
  public long getLowestPutPosition(ObjectName channel) {
    return getFirstPosition(channelQueues.get(channel));
  }

  private static long getFirstPosition(@Nullable KeyQueue queue) {
    return queue == null || queue.firstSlot == null ? Long.MAX_VALUE : queue.firstSlot.position;
  }

  /** Returns the oldest holder of an {@link ObjectName} or a {@link DeliveryId}, if any. */
  public @Nullable Ticket findHolder(Object key) {
    KeyQueue queue = findQueue(key);
    return queue == null || queue.holders.first == null ? null : queue.holders.first.ticket;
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

  private @Nullable KeyQueue findQueue(Object key) {
    return queues.isEmpty() ? null : queues.get(key);
  }
}
