package lockstep.shard.object;

import java.util.ArrayList;
import java.util.List;

/**
 * Tracks which records of a {@link RecordTable} its open views share. The table copies such a
 * record at its first write, and overwrites the copy in place.
 */
final class RecordSharing {
  /** What one view keeps in memory. */
  static final class Usage {
    private static final int ARRAY_HEADER_BYTES = 16;

    private final int generation;
    long retainedBytes;

    private Usage(int generation) {
      this.generation = generation;
    }

    void addRecord(byte[] record) {
      retainedBytes += ARRAY_HEADER_BYTES + record.length;
    }
  }

  /** Of the open views, oldest first. */
  private final List<Usage> usages = new ArrayList<>();

  /** By slot: the number of views that were opened before its record was stored. */
  private int[] generations;

  private int generation;

  RecordSharing(int capacity) {
    generations = new int[capacity];
  }

  Usage addView() {
    Usage usage = new Usage(++generation);
    usages.add(usage);
    return usage;
  }

  /** Returns whether any view remains. */
  boolean removeView(Usage usage) {
    usages.remove(usage);
    return !usages.isEmpty();
  }

  boolean isShared(int slot) {
    return generations[slot] < usages.get(usages.size() - 1).generation;
  }

  /** Charges {@code record}, which leaves {@code slot}, to each view that has it. */
  void detachRecord(int slot, byte[] record) {
    for (int index = usages.size() - 1;
        index >= 0 && generations[slot] < usages.get(index).generation;
        index--) {
      usages.get(index).addRecord(record);
    }
    markUnshared(slot);
  }

  void markUnshared(int slot) {
    generations[slot] = generation;
  }

  void moveSlot(int source, int target) {
    generations[target] = generations[source];
  }

  /** Follows a resize to {@code capacity}. {@code newSlots} has -1 for each empty old slot. */
  void moveSlots(int[] newSlots, int capacity) {
    int[] oldGenerations = generations;
    generations = new int[capacity];
    for (int slot = 0; slot < newSlots.length; slot++) {
      if (newSlots[slot] >= 0) {
        generations[newSlots[slot]] = oldGenerations[slot];
      }
    }
  }
}
