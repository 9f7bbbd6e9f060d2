package lockstep.shard.ordering;

import lockstep.shard.collection.IdTable;
import org.jspecify.annotations.Nullable;

/** An attempt as a member of the queues of one shard. Its id is the attempt's. */
public abstract class Ticket extends IdTable.Entry {
  static final KeyQueue.Node[] NO_NODES = {};

  public final int coordinator;

  /** One per key, in the order of {@link KeyScheduler#getKey}. */
  KeyQueue.Node[] nodes = NO_NODES;

  /** Null unless this shard coordinates the attempt. */
  @Nullable Batch batch;

  long rank;
  boolean isQueued;
  boolean isHolding;
  boolean isBarrier;
  boolean isScheduled;

  /** The {@link KeyScheduler#getHoldCount} just after this ticket took its keys. */
  long holdNumber;

  protected Ticket(int coordinator, long attemptId) {
    super(coordinator, attemptId);
    this.coordinator = coordinator;
  }

  public final long getRank() {
    return rank;
  }

  public final boolean isQueued() {
    return isQueued;
  }

  /** Returns whether the keys are granted to the coordinator, which is another shard. */
  public final boolean isHolding() {
    return isHolding;
  }

  /** Returns whether key number {@code index} has another holder. */
  public final boolean isSharingKey(int index) {
    KeyQueue queue = nodes[index].queue;
    return queue != null && queue.hasSeveralHolders();
  }

  /** Returns the number of ranks that wait for key number {@code index} of this waiting ticket. */
  public final int countWaitingRanks(int index) {
    KeyQueue queue = nodes[index].queue;
    return queue == null ? 1 : queue.slotCount;
  }

  /** Loads the nodes into the CPU cache. The caller must store the result. */
  public final int prefetchNodes() {
    int sum = 0;
    for (KeyQueue.Node node : nodes) {
      sum += node.queue == null ? 0 : 1;
    }
    return sum;
  }

  /** Returns whether another shard coordinates the attempt. */
  protected abstract boolean isRemote();

  /** Called as a task of its own when a ticket that this one may have waited for has left. */
  protected abstract void advance();
}
