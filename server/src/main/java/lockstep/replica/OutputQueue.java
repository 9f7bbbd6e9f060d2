package lockstep.replica;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import lockstep.metrics.LatencyHistogram;

/** Holds a leader's outputs, in order, until the state that they describe is known to be real. */
final class OutputQueue<T> {
  /** Guards the next {@code outputCount} outputs. */
  private record Barrier(long index, long readRound, int outputCount, long bytes, long sealNanos) {}

  private final ArrayDeque<T> outputs = new ArrayDeque<>();
  private final ArrayDeque<Barrier> barriers = new ArrayDeque<>();
  private final LongSupplier clock;
  private final LatencyHistogram latencies;
  private int unsealedCount;
  private long unsealedBytes;
  private long heldBytes;

  /** {@code latencies} gets the time from each {@link #seal} to its release. */
  OutputQueue(LongSupplier clock, LatencyHistogram latencies) {
    this.clock = clock;
    this.latencies = latencies;
  }

  /** Passes the held outputs to {@code sink} without releasing them, when the term ends. */
  void forEachHeld(Consumer<T> sink) {
    outputs.forEach(sink);
  }

  void add(T output, long bytes) {
    outputs.add(output);
    unsealedCount++;
    unsealedBytes += bytes;
    heldBytes += bytes;
  }

  boolean hasUnsealedOutputs() {
    return unsealedCount > 0;
  }

  /** Returns the size of the held outputs and of the uncommitted entries that they wait for. */
  long getHeldBytes() {
    return heldBytes;
  }

  /** Makes the outputs since the last call wait for {@code index} and {@code readRound}. */
  void seal(long index, long readRound, long entryBytes) {
    barriers.add(
        new Barrier(
            index, readRound, unsealedCount, unsealedBytes + entryBytes, clock.getAsLong()));
    heldBytes += entryBytes;
    unsealedCount = 0;
    unsealedBytes = 0;
  }

  void release(long commitIndex, long confirmedReadRound, Consumer<T> sink) {
    Barrier barrier;
    while ((barrier = barriers.peek()) != null
        && barrier.index() <= commitIndex
        && barrier.readRound() <= confirmedReadRound) {
      barriers.remove();
      latencies.record(clock.getAsLong() - barrier.sealNanos());
      heldBytes -= barrier.bytes();
      for (int count = 0; count < barrier.outputCount(); count++) {
        sink.accept(outputs.remove());
      }
    }
  }
}
