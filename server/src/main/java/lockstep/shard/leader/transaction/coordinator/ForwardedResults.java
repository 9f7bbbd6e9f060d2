package lockstep.shard.leader.transaction.coordinator;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import lockstep.memory.MemoryAccount;

/**
 * Bounds the large results that a coordinator sends to an origin, which must retain them. An origin
 * binds a request only while it has room for results, and that holds for the next 8 MiB of them. An
 * attempt with a later result returns to its origin, whose own run can be refused.
 */
final class ForwardedResults {
  private static final long MAX_BYTES_SINCE_START = 8 << 20;

  private final Int2LongOpenHashMap sentBytesByOrigin = new Int2LongOpenHashMap();

  /** Returns the size of all large results for {@code origin} in this term. */
  long getSentBytes(int origin) {
    return sentBytesByOrigin.get(origin);
  }

  /**
   * Counts a result of {@code resultBytes} for {@code origin}, unless it must not be sent.
   *
   * @param precedingBytes the value of {@link #getSentBytes} when its attempt began
   */
  boolean tryAddResult(int origin, long precedingBytes, int resultBytes) {
    if (resultBytes < MemoryAccount.GRANULE_BYTES) {
      return true;
    } else if (getSentBytes(origin) - precedingBytes >= MAX_BYTES_SINCE_START) {
      return false;
    }
    sentBytesByOrigin.addTo(origin, resultBytes);
    return true;
  }
}
