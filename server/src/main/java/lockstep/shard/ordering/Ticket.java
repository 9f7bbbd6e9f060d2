package lockstep.shard.ordering;

import lockstep.shard.collection.IdTable;

/** An attempt as a member of the queues of one shard. Its id is the attempt's. */
public abstract class Ticket extends IdTable.Entry {
  static final KeyQueue.Node[] NO_NODES = {};

  public final int coordinator;

  /** One per key and delivery, in the order of the footprint. */
  KeyQueue.Node[] keyNodes = NO_NODES;

  KeyQueue.Node[] channelNodes = NO_NODES;
  long position;
  boolean isQueued;
  boolean isHolding;
  boolean isBarrier;
  boolean isScheduled;

  /** The {@link KeyScheduler#getHoldCount} just after this ticket took its keys. */
  long holdNumber;

  protected Ticket(int coordinator, long attemptId) {
    super(attemptId);
    this.coordinator = coordinator;
  }

  public final long getPosition() {
    return position;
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
    return keyNodes[index].queue.hasSeveralHolders();
  }

  /** Returns the number of positions that wait for key number {@code index}. */
  public final int countWaitingPositions(int index) {
    return keyNodes[index].queue.slotCount;
  }

  /** Called as a task of its own when a ticket that this one may have waited for has left. */
  protected abstract void advance();
}
