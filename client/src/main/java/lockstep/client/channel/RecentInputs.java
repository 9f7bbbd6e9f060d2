package lockstep.client.channel;

import clojure.lang.IPersistentSet;
import clojure.lang.Sequential;
import java.util.Arrays;
import java.util.Collection;

/**
 * Recognizes the inputs of a transducer in its latest outputs: those from the input that caused the
 * previous outputs on. It keeps identity hashes, so that it retains no input. Not thread-safe.
 */
final class RecentInputs {
  private static final int MAX_INPUT_COUNT = 16_384;

  private int[] hashes = new int[2];
  private int inputCount;
  private boolean didLastInputEmit;

  void addInput(Object input, boolean hasOutputs) {
    if (didLastInputEmit) {
      hashes[0] = hashes[inputCount - 1];
      inputCount = 1;
    }
    didLastInputEmit = hasOutputs;
    if (inputCount == MAX_INPUT_COUNT) {
      inputCount--;
    } else if (inputCount == hashes.length) {
      hashes = Arrays.copyOf(hashes, 2 * inputCount);
    }
    hashes[inputCount++] = System.identityHashCode(input);
  }

  boolean containsInput(Object value) {
    int valueHash = System.identityHashCode(value);
    return Arrays.stream(hashes, 0, inputCount).anyMatch(hash -> hash == valueHash);
  }

  /** Returns whether {@code output} is a Clojure sequence, vector or set of nothing but inputs. */
  boolean isPartition(Collection<?> output) {
    if (!(output instanceof Sequential || output instanceof IPersistentSet)) {
      return false;
    }
    int[] sortedHashes = Arrays.stream(hashes, 0, inputCount).sorted().toArray();
    int elementCount = 0;
    for (Object element : output) {
      // The count also bounds an infinite sequence.
      if (++elementCount > inputCount
          || Arrays.binarySearch(sortedHashes, System.identityHashCode(element)) < 0) {
        return false;
      }
    }
    return elementCount > 0;
  }
}
