package lockstep.replica.leader;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;

/**
 * The inputs that wait while a leader is blocked. Those that free resources go first, because the
 * others can use up a resource before their queue is empty. Each of those replaces its waiting
 * predecessor, so there is at most one tick, and one acknowledgement per shard.
 */
final class WaitingInputs {
  private static final int TICK_KEY = -1;
  private static final int RESUME_KEY = -2;

  private record Input(Runnable task, long arrivalNanos) {}

  /** By the source shard of an acknowledgement, or by one of the keys above. */
  private final Int2ObjectLinkedOpenHashMap<Runnable> priorityInputs =
      new Int2ObjectLinkedOpenHashMap<>();

  private final ArrayDeque<Input> ordinaryInputs = new ArrayDeque<>();

  boolean isEmpty() {
    return ordinaryInputs.isEmpty() && priorityInputs.isEmpty();
  }

  void addInput(Runnable task, long nowNanos) {
    ordinaryInputs.add(new Input(task, nowNanos));
  }

  void addTick(Runnable task) {
    priorityInputs.put(TICK_KEY, task);
  }

  /** {@code task} must cover the earlier acknowledgements of {@code sourceShard}. */
  void addAcknowledgement(int sourceShard, Runnable task) {
    priorityInputs.put(sourceShard, task);
  }

  /** Adds the end of a cut's pause, which precedes all other inputs. */
  void addResume(Runnable task) {
    priorityInputs.putAndMoveToFirst(RESUME_KEY, task);
  }

  Runnable removeFirst() {
    return priorityInputs.isEmpty() ? ordinaryInputs.remove().task() : priorityInputs.removeFirst();
  }

  /** Returns how long the oldest ordinary input has waited, or 0 if there is none. */
  long measureWaitNanos(long nowNanos) {
    return ordinaryInputs.isEmpty() ? 0 : nowNanos - ordinaryInputs.getFirst().arrivalNanos();
  }
}
