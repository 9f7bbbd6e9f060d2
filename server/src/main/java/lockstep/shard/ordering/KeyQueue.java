package lockstep.shard.ordering;

import lockstep.shard.transaction.AttemptIds;
import lockstep.protocol.DeliveryId;
import org.jspecify.annotations.Nullable;
import static java.util.Objects.requireNonNull;

/** The tickets that hold one key, and those that wait for it in the order of their positions. */
final class KeyQueue {
  /** The place of a ticket in one {@link NodeList}. */
  static final class Node {
    final Ticket ticket;
    final KeyQueue queue;

    /** Null unless the ticket waits. */
    @Nullable Slot slot;

    @Nullable Node previous;
    @Nullable Node next;

    Node(Ticket ticket, KeyQueue queue) {
      this.ticket = ticket;
      this.queue = queue;
    }
  }

  /** The waiters with one position, and so with one coordinator, ordered by attempt id. */
  static final class Slot extends NodeList {
    final long position;
    int barrierCount;
    @Nullable Slot previousSlot;
    @Nullable Slot nextSlot;

    Slot(long position) {
      this.position = position;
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

  /** An {@link ObjectName} or a {@link DeliveryId}. */
  final Object key;

  /** In the order of their grants. All belong to one term of one coordinator. */
  final NodeList holders = new NodeList();

  @Nullable Slot firstSlot;
  private @Nullable Slot lastSlot;
  int slotCount;
  int barrierCount;

  /** The nodes of this queue, including those that neither wait nor hold. */
  int nodeCount;

  /** The batch of the last attempt of this shard that used the key. */
  @Nullable Batch lastBatch;

  /** The position of the last attempt of this shard that executed while the queue existed. */
  long executedPosition;

  boolean isScheduled;

  KeyQueue(Object key) {
    this.key = key;
  }

  @SuppressWarnings("ReferenceEquality")
  boolean hasSeveralHolders() {
    return holders.first != holders.last;
  }

  void addWaiter(Node node) {
    Ticket ticket = node.ticket;
    Slot slot = getSlot(ticket.position);
    Node previous = slot.last;
    while (previous != null && previous.ticket.getId() > ticket.getId()) {
      previous = previous.previous;
    }
    slot.insertAfter(previous, node);
    node.slot = slot;
    if (ticket.isBarrier) {
      slot.barrierCount++;
      barrierCount++;
    }
  }

  private Slot getSlot(long position) {
    Slot previous = lastSlot;
    while (previous != null && previous.position > position) {
      previous = previous.previousSlot;
    }
    if (previous != null && previous.position == position) {
      return previous;
    }
    Slot slot = new Slot(position);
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
      slot.barrierCount--;
      barrierCount--;
    }
    if (slot.first == null) {
      linkSlots(slot.previousSlot, slot.nextSlot);
      slotCount--;
    }
    return isFirstSlot && (slot.first == null || node.ticket.isBarrier || isExclusive());
  }

  /** A coordinator does not track its acknowledgements of a delivery, so it cannot share one. */
  boolean isExclusive() {
    return key instanceof DeliveryId;
  }

  /** Returns whether no holder and no waiter precedes {@code ticket}, waiting or not. */
  boolean isTurnOf(Ticket ticket) {
    if (holders.first != null) {
      Ticket holder = holders.first.ticket;
      if (isExclusive()
          || holder.coordinator != ticket.coordinator
          || !AttemptIds.haveSameTerm(holder.getId(), ticket.getId())) {
        return false;
      }
    }
    if (firstSlot == null || firstSlot.position != ticket.position) {
      return firstSlot == null || firstSlot.position > ticket.position;
    } else if (firstSlot.barrierCount == 0 && !isExclusive()) {
      return true;
    }
    for (Node node = firstSlot.first;
        node != null && node.ticket.getId() < ticket.getId();
        node = node.next) {
      if (node.ticket.isBarrier || isExclusive()) {
        return false;
      }
    }
    return true;
  }
}
