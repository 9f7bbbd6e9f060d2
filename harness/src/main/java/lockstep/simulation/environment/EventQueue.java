package lockstep.simulation.environment;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Actions in the order of their times, and of their addition for equal times. It is a binary heap
 * in parallel arrays, so a comparison needs no call and follows no reference.
 */
final class EventQueue {
  private static final int INITIAL_CAPACITY = 256;

  private long[] times = new long[INITIAL_CAPACITY];
  private long[] sequences = new long[INITIAL_CAPACITY];
  private @Nullable Runnable[] actions = new Runnable[INITIAL_CAPACITY];
  private int size;
  private long addedCount;

  long getAddedCount() {
    return addedCount;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** The queue must not be empty. */
  long getFirstTime() {
    return times[0];
  }

  void addAction(long time, Runnable action) {
    if (size == times.length) {
      times = Arrays.copyOf(times, 2 * size);
      sequences = Arrays.copyOf(sequences, 2 * size);
      actions = Arrays.copyOf(actions, 2 * size);
    }
    int index = size++;
    for (; index > 0 && time < times[(index - 1) / 2]; index = (index - 1) / 2) {
      copyEvent((index - 1) / 2, index);
    }
    times[index] = time;
    sequences[index] = addedCount++;
    actions[index] = action;
  }

  /** The queue must not be empty. */
  Runnable removeFirstAction() {
    Runnable first = Objects.requireNonNull(actions[0]);
    int lastIndex = --size;
    int index = 0;
    for (int child = 1; child < size; child = 2 * index + 1) {
      if (child + 1 < size && precedes(child + 1, child)) {
        child++;
      }
      if (precedes(lastIndex, child)) {
        break;
      }
      copyEvent(child, index);
      index = child;
    }
    copyEvent(lastIndex, index);
    actions[lastIndex] = null;
    return first;
  }

  private boolean precedes(int index, int otherIndex) {
    return times[index] < times[otherIndex]
        || (times[index] == times[otherIndex] && sequences[index] < sequences[otherIndex]);
  }

  private void copyEvent(int sourceIndex, int targetIndex) {
    times[targetIndex] = times[sourceIndex];
    sequences[targetIndex] = sequences[sourceIndex];
    actions[targetIndex] = actions[sourceIndex];
  }
}
