package lockstep.shard.channel;

import java.util.ArrayList;
import java.util.List;
import lockstep.protocol.Operation;
import org.jspecify.annotations.Nullable;

/**
 * The values that a session asks of a channel: for its takes, or for one {@linkplain
 * Operation.SetWindow window}. A delivery uses one unit, which a window regains when that ends.
 */
final class Demand {
  /** The demands of a channel that have a unit, in the order of their turns. */
  static final class Queue {
    private @Nullable Demand first;

    @Nullable Demand findFirst() {
      return first;
    }

    void moveFirstToLast() {
      first = first == null ? null : first.next;
    }

    List<Demand> copyDemands() {
      List<Demand> demands = new ArrayList<>();
      for (Demand demand = first; demand != null; ) {
        demands.add(demand);
        demand = demand.next.equals(first) ? null : demand.next;
      }
      return demands;
    }

    private void addLast(Demand demand) {
      if (first == null) {
        first = demand;
      }
      demand.next = first;
      demand.previous = first.previous;
      demand.previous.next = demand;
      first.previous = demand;
    }

    private void remove(Demand demand) {
      if (demand.equals(first)) {
        first = demand.next.equals(demand) ? null : demand.next;
      }
      demand.previous.next = demand.next;
      demand.next.previous = demand.previous;
      demand.next = demand;
      demand.previous = demand;
    }
  }

  final Subscription subscription;

  /** {@link Operation.SetWindow#NO_WINDOW} for the demand of takes. */
  final int windowId;

  private int count;
  private int windowSize;

  /** The deliveries of the window that have not ended. */
  private int heldCount;

  /** The neighbours in the circular list of the {@link Queue}. */
  private Demand next = this;

  private Demand previous = this;

  Demand(Subscription subscription, int windowId) {
    this.subscription = subscription;
    this.windowId = windowId;
  }

  boolean isWindow() {
    return windowId != Operation.SetWindow.NO_WINDOW;
  }

  int getCount() {
    return count;
  }

  int getWindowSize() {
    return windowSize;
  }

  /** Returns by how much {@link #getCount} would change with a window of {@code size}. */
  int computeGrowth(int size) {
    return Math.max(size - heldCount, 0) - count;
  }

  void addCount(int delta) {
    if (count == 0 && delta > 0) {
      subscription.channel.demandQueue.addLast(this);
    } else if (count > 0 && count + delta == 0) {
      subscription.channel.demandQueue.remove(this);
    }
    count += delta;
    subscription.countDemand(delta);
  }

  void setWindowSize(int size) {
    windowSize = size;
    if (size == 0 && heldCount == 0) {
      subscription.windows.remove(windowId);
    }
    int growth = computeGrowth(size);
    if (count == 0 && growth > 0) {
      // If the channel has ended, its next settlement tells this window.
      subscription.channel.wasDrained = false;
    }
    addCount(growth);
  }

  void addHeldCount(int delta) {
    heldCount += delta;
    setWindowSize(windowSize);
  }

  /** Uses one unit for a value. {@code held} is null for the copy of a promised value. */
  void useUnit(@Nullable HeldDelivery held) {
    if (!isWindow()) {
      addCount(-1);
    } else if (held == null) {
      setWindowSize(windowSize - 1);
    } else {
      held.windowId = windowId;
      addHeldCount(1);
    }
  }

  /** Restores a window whose deliveries and turn are restored separately. */
  void restoreWindow(int size, int deliveryCount) {
    windowSize = size;
    heldCount = deliveryCount;
  }

  int getHeldCount() {
    return heldCount;
  }
}
