package lockstep.protocol;

import java.util.List;

/**
 * The seed of a call, and the clock samples of its runs in nanoseconds since the epoch. A further
 * run repeats them, on any shard and in any submission. See journal/repeatable-runs.md.
 */
public record RecordedValues(long highSeedBits, long lowSeedBits, List<Long> clockSamples) {
  private static final int HEAP_BYTES_PER_SAMPLE = 24;

  /**
   * Returns the values before the first run of request {@code sequence} of the session with {@code
   * nonce}. Every leader derives the same, and the sandbox hashes the seed before using it.
   */
  public static RecordedValues createInitial(ClientMessage.SessionNonce nonce, long sequence) {
    return new RecordedValues(nonce.high(), nonce.low() + sequence, List.of());
  }

  public int estimateHeapBytes() {
    return HEAP_BYTES_PER_SAMPLE * clockSamples.size();
  }
}
