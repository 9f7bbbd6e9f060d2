package lockstep.shard.ordering;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.TreeSet;
import lockstep.protocol.DeliveryId;
import lockstep.shard.transaction.AttemptIds;
import org.jspecify.annotations.Nullable;

/** The tickets that hold one key, and those that wait for it in the order of their ranks. */
final class KeyQueue extends KeyEntry {
  private static final Comparator<Ticket> TICKET_ORDER =
      Comparator.comparingLong(Ticket::getRank).thenComparingLong(Ticket::getId);

  /** A ticket of this shard, with the rank at which it has found the key taken. */
  private record ReadyTicket(Ticket ticket, long rank) implements Comparable<ReadyTicket> {
    @Override
    public int compareTo(ReadyTicket other) {
      return rank != other.rank
          ? Long.compare(rank, other.rank)
          : Long.compare(ticket.getId(), other.ticket.getId());
    }
  }

  /** One key of a ticket. */
  static final class Node extends KeyEntry {
    final Ticket ticket;

    /** Null while no other transaction has needed the key, which then delays nobody. */
    @Nullable KeyQueue queue;

    /** Null unless the ticket waits. */
    @Nullable Slot slot;

    @Nullable Node previous;
    @Nullable Node next;

    Node(Ticket ticket, Object key) {
      super(key);
      this.ticket = ticket;
    }

    @Override
    @Nullable Ticket findHolder() {
      return ticket.isHolding ? ticket : null;
    }
  }

  /** The waiters with one rank, and so with one coordinator, ordered by attempt id. */
  static final class Slot extends NodeList {
    final long rank;
    @Nullable Slot previousSlot;
    @Nullable Slot nextSlot;

    Slot(long rank) {
      this.rank = rank;
    }
  }

  static class NodeList {
    @Nullable Node first;
    @Nullable Node last;

    void insertAfter(@Nullable Node previous, Node node) {
      node.previous = previous;
      node.next = previous == null ? first : previous.next;
      if (previous == null) {
        first = node;
      } else {
        previous.next = node;
      }
      if (node.next == null) {
        last = node;
      } else {
        node.next.previous = node;
      }
    }

    void removeNode(Node node) {
      if (node.previous == null) {
        first = node.next;
      } else {
        node.previous.next = node.next;
      }
      if (node.next == null) {
        last = node.previous;
      } else {
        node.next.previous = node.previous;
      }
      // A promoted node would otherwise keep its successors alive until an old collection.
      node.previous = null;
      node.next = null;
    }
  }

  /** In the order of their grants. All belong to one term of one coordinator. */
  final NodeList holders = new NodeList();

  @Nullable Slot firstSlot;
  private @Nullable Slot lastSlot;
  int slotCount;

  /** The waiters that nothing may overtake, or null if there has been none. */
  private @Nullable TreeSet<Ticket> barriers;

  /** The nodes of this queue, including those that neither wait nor hold. */
  int nodeCount;

  /** The batch of the last attempt of this shard that used the key. */
  @Nullable Batch lastBatch;

  /** The highest rank of a holder since the key was last free. */
  long highestHolderRank;

  /** The tickets of this shard that need only their keys, and have found this one taken. */
  private @Nullable PriorityQueue<ReadyTicket> readyTickets;

  /** How many more ready tickets go ahead of the attempts of other shards. */
  int precedingCount;

  boolean isScheduled;

  /** Creates the queue of a key that only the ticket of {@code node} has used. */
  KeyQueue(Node node) {
    super(node.key);
    attachNode(node);
    lastBatch = node.ticket.batch;
    if (node.ticket.isHolding) {
      addHolder(node);
    } else if (node.ticket.isQueued) {
      addWaiter(node);
    }
  }

  void attachNode(Node node) {
    node.queue = this;
    nodeCount++;
  }

  @Override
  @Nullable Ticket findHolder() {
    return holders.first == null ? null : holders.first.ticket;
  }

  @SuppressWarnings("ReferenceEquality")
  boolean hasSeveralHolders() {
    return holders.first != holders.last;
  }

  boolean isUnused() {
    return holders.first == null && firstSlot == null && !hasBarriers();
  }

  void addHolder(Node node) {
    highestHolderRank = Math.max(holders.first == null ? 0 : highestHolderRank, node.ticket.rank);
    holders.insertAfter(holders.last, node);
  }

  /** Removes the holder {@code node}, and returns whether it was the last. */
  boolean removeHolder(Node node) {
    holders.removeNode(node);
    return holders.first == null;
  }

  void addReadyTicket(Ticket ticket) {
    readyTickets = readyTickets == null ? new PriorityQueue<>() : readyTickets;
    readyTickets.add(new ReadyTicket(ticket, ticket.rank));
  }

  int countReadyTickets() {
    return readyTickets == null ? 0 : readyTickets.size();
  }

  /** Removes and returns a ready ticket for which this key is no longer an obstacle, if any. */
  @Nullable Ticket pollReadyTicket() {
    ReadyTicket first = readyTickets == null ? null : readyTickets.peek();
    return first == null
            || holders.first != null
            || hasBarrierBefore(first.rank, first.ticket.getId())
        ? null
        : requireNonNull(readyTickets).remove().ticket;
  }

  void addWaiter(Node node) {
    Ticket ticket = node.ticket;
    Slot slot = getSlot(ticket.rank);
    Node previous = slot.last;
    while (previous != null && previous.ticket.getId() > ticket.getId()) {
      previous = previous.previous;
    }
    slot.insertAfter(previous, node);
    node.slot = slot;
    if (ticket.isBarrier) {
      barriers = barriers == null ? new TreeSet<>(TICKET_ORDER) : barriers;
      barriers.add(ticket);
    }
  }

  private Slot getSlot(long rank) {
    Slot previous = lastSlot;
    while (previous != null && previous.rank > rank) {
      previous = previous.previousSlot;
    }
    if (previous != null && previous.rank == rank) {
      return previous;
    }
    Slot slot = new Slot(rank);
    linkSlots(slot, previous == null ? firstSlot : previous.nextSlot);
    linkSlots(previous, slot);
    slotCount++;
    return slot;
  }

  private void linkSlots(@Nullable Slot previous, @Nullable Slot next) {
    if (previous == null) {
      firstSlot = next;
    } else {
      previous.nextSlot = next;
    }
    if (next == null) {
      lastSlot = previous;
    } else {
      next.previousSlot = previous;
    }
  }

  /** Removes {@code node} from its slot, and returns whether it may have blocked another waiter. */
  boolean removeWaiter(Node node) {
    Slot slot = requireNonNull(node.slot);
    boolean isFirstSlot = slot.previousSlot == null;
    slot.removeNode(node);
    node.slot = null;
    if (node.ticket.isBarrier) {
      requireNonNull(barriers).remove(node.ticket);
    }
    if (slot.first == null) {
      linkSlots(slot.previousSlot, slot.nextSlot);
      slotCount--;
    }
    return node.ticket.isBarrier || (isFirstSlot && (slot.first == null || isExclusive()));
  }

  /** A coordinator does not track its acknowledgements of a delivery, so it cannot share one. */
  boolean isExclusive() {
    return key instanceof DeliveryId;
  }

  /** Returns whether the key has holders with which {@code ticket} cannot share it. */
  boolean isHeldAgainst(Ticket ticket) {
    Ticket holder = findHolder();
    return holder != null
        && (isExclusive()
            || holder.coordinator != ticket.coordinator
            || !AttemptIds.haveSameTerm(holder.getId(), ticket.getId()));
  }

  /** Returns whether the waiting {@code ticket} of another shard is next. */
  boolean canHold(Ticket ticket) {
    Slot slot = requireNonNull(firstSlot);
    if (slot.rank != ticket.rank || isHeldAgainst(ticket)) {
      return false;
    }
    return isExclusive()
        ? requireNonNull(slot.first).ticket.equals(ticket)
        : !hasBarrierBefore(ticket.rank, ticket.getId());
  }

  /** Returns whether {@code ticket} of this shard, waiting here or not, may use the key. */
  boolean canRun(Ticket ticket) {
    return holders.first == null && !hasBarrierBefore(ticket.rank, ticket.getId());
  }

  boolean hasBarriers() {
    return barriers != null && !barriers.isEmpty();
  }

  private boolean hasBarrierBefore(long rank, long attemptId) {
    Ticket first = hasBarriers() ? requireNonNull(barriers).first() : null;
    return first != null
        && (first.rank < rank || (first.rank == rank && first.getId() < attemptId));
  }
}
