package lockstep.shard.session;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.LongConsumer;
import lockstep.protocol.ClientMessage.SequenceRange;
import lockstep.protocol.ClientMessage.SessionNonce;
import lockstep.protocol.Result;
import lockstep.shard.collection.SequenceMap;
import org.jspecify.annotations.Nullable;

/** The deduplication state of one client on one shard. */
public final class Session {
  private static final int RESULT_OVERHEAD_BYTES = 16;

  private final long id;
  private final SessionNonce nonce;
  private final LongConsumer onRetainedBytesChanged;
  final SequenceMap<Result> results = new SequenceMap<>();
  final Long2ObjectOpenHashMap<PendingRequest> pendingRequests = new Long2ObjectOpenHashMap<>(0);
  long nextSequence = 1;
  long releasedBelow = 1;
  private long silenceMillis;
  private long retainedBytes;
  private long parkedBytes;
  private int parkedCount;
  private int deferredCount;

  Session(long id, SessionNonce nonce, LongConsumer onRetainedBytesChanged) {
    this.onRetainedBytesChanged = onRetainedBytesChanged;
    this.id = id;
    this.nonce = nonce;
  }

  public long getId() {
    return id;
  }

  public SessionNonce getNonce() {
    return nonce;
  }

  public long getNextSequence() {
    return nextSequence;
  }

  public long getReleasedBelow() {
    return releasedBelow;
  }

  /** Returns the time without activity that the leaders have logged since the last activity. */
  public long getSilenceMillis() {
    return silenceMillis;
  }

  public void setSilenceMillis(long millis) {
    silenceMillis = millis;
  }

  public @Nullable Result findResult(long sequence) {
    return results.findValue(sequence);
  }

  public @Nullable PendingRequest findPendingRequest(long sequence) {
    return pendingRequests.get(sequence);
  }

  public int getUnreleasedCount() {
    return results.getSize() + pendingRequests.size();
  }

  public long getRetainedBytes() {
    return retainedBytes;
  }

  public long getParkedBytes() {
    return parkedBytes;
  }

  public int getParkedCount() {
    return parkedCount;
  }

  int getDeferredCount() {
    return deferredCount;
  }

  /** Admits {@code sequence} unless it is pending already, and records what it waits in. */
  public void setPending(long sequence, PendingRequest request) {
    claimSequence(sequence);
    addPending(sequence, request);
  }

  void addPending(long sequence, PendingRequest request) {
    pendingRequests.put(sequence, request);
    countPendingRequest(request, 1);
  }

  /** Consumes {@code sequence} if it is the next one, and otherwise ends its pending state. */
  void claimSequence(long sequence) {
    if (sequence == nextSequence) {
      nextSequence++;
      return;
    }
    PendingRequest request = pendingRequests.remove(sequence);
    if (request == null) {
      throw new IllegalStateException(
          "request " + sequence + " of session " + id + " is neither pending nor the next one");
    }
    countPendingRequest(request, -1);
  }

  private void countPendingRequest(PendingRequest request, int sign) {
    int bytes = request.getParkedBytes();
    if (bytes > 0) {
      parkedBytes += (long) sign * bytes;
      parkedCount += sign;
    } else if (request.equals(PendingRequest.DEFERRED)) {
      deferredCount += sign;
    }
  }

  void retainResult(long sequence, Result result) {
    if (sequence >= releasedBelow) {
      results.addValue(sequence, result);
      addRetainedBytes(estimateBytes(result));
    }
  }

  /** Frees the results below {@code sequence}, in amortized constant time per request. */
  public void releaseBelow(long sequence) {
    for (long end = Math.min(sequence, nextSequence); releasedBelow < end; releasedBelow++) {
      releaseResult(releasedBelow);
    }
  }

  /** Frees the results in {@code range}, in time bounded by the number of retained results. */
  public void releaseRange(SequenceRange range) {
    long start = Math.max(range.start(), releasedBelow);
    long end = Math.max(start, Math.min(range.end(), nextSequence));
    if (end - start <= results.getSize()) {
      for (long sequence = start; sequence < end; sequence++) {
        releaseResult(sequence);
      }
      return;
    }
    for (long sequence : results.copyKeys()) {
      if (sequence >= start && sequence < end) {
        releaseResult(sequence);
      }
    }
  }

  private void releaseResult(long sequence) {
    Result result = results.removeValue(sequence);
    if (result != null) {
      addRetainedBytes(-estimateBytes(result));
    }
  }

  private void addRetainedBytes(int bytes) {
    retainedBytes += bytes;
    onRetainedBytesChanged.accept(bytes);
  }

  private static int estimateBytes(Result result) {
    return RESULT_OVERHEAD_BYTES + result.countPayloadBytes();
  }
}
