package lockstep.shard.ordering;

import java.util.List;
import lockstep.protocol.ObjectName;

/**
 * An upper bound on the position of the last transaction on each name. Names share the slots of a
 * fixed array, so a collision can cost a second proposal, but never the order.
 */
public final class LastPositions {
  private static final int CLUSTER_SLOT_COUNT = 1 << 20;
  private static final int MIN_SLOT_COUNT = 1 << 12;
  private static final int MAX_SLOT_COUNT = 1 << 16;

  private final int slotCount;
  private final long floor;

  /** Empty until the first transaction. */
  private long[] positions = new long[0];

  /** {@code floor} covers the transactions of earlier terms. */
  public LastPositions(int shardCount, long floor) {
    slotCount =
        Math.max(
            MIN_SLOT_COUNT,
            Math.min(MAX_SLOT_COUNT, Integer.highestOneBit(CLUSTER_SLOT_COUNT / shardCount)));
    this.floor = floor;
  }

  public long getPosition(ObjectName name) {
    return positions.length == 0 ? floor : Math.max(floor, positions[getSlot(name)]);
  }

  /** Returns the highest of {@code bound} and the positions of {@code names}. */
  public long findHighestPosition(List<ObjectName> names, long bound) {
    long position = bound;
    for (int index = 0; index < names.size(); index++) {
      position = Math.max(position, getPosition(names.get(index)));
    }
    return position;
  }

  public void recordPosition(ObjectName name, long position) {
    if (positions.length == 0) {
      positions = new long[slotCount];
    }
    int slot = getSlot(name);
    positions[slot] = Math.max(positions[slot], position);
  }

  private int getSlot(ObjectName name) {
    return name.hashCode() & (slotCount - 1);
  }
}
