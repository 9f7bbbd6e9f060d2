package lockstep.shard.session;

import java.util.Arrays;
import lockstep.collection.SequenceMap;
import lockstep.protocol.ClientMessage.SequenceRange;
import lockstep.protocol.ClientMessage.SessionNonce;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/** The deduplication state of one client on one shard. */
public final class Session {
  private static final int RESULT_OVERHEAD_BYTES = 16;

  private final long id;
  private final SessionNonce nonce;
  private final SessionTotals totals;

  /**
   * The {@link PendingRequest} or {@link Result} of each unreleased request. A result's weight is
   * its size, because it has left the CPU cache by its release.
   */
  private final SequenceMap<Object> requests = new SequenceMap<>();

  long nextSequence = 1;
  long releasedBelow = 1;
  private String clientName = "";
  private String principal = "";
  private long silenceMillis;
  private long retainedBytes;
  private long parkedBytes;
  private int parkedCount;

  Session(long id, SessionNonce nonce, SessionTotals totals) {
    this.totals = totals;
    this.id = id;
    this.nonce = nonce;
  }

  public long getId() {
    return id;
  }

  public SessionNonce getNonce() {
    return nonce;
  }

  /** Returns the name in the certificate of the session's client, or "" without TLS. */
  public String getPrincipal() {
    return principal;
  }

  public void setPrincipal(String principal) {
    this.principal = principal;
  }

  /** Returns the name that the client has given itself, or "". */
  public String getClientName() {
    return clientName;
  }

  public void setClientName(String clientName) {
    this.clientName = clientName;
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
    return requests.findWeight(sequence) > 0 ? (Result) requests.findValue(sequence) : null;
  }

  public @Nullable PendingRequest findPendingRequest(long sequence) {
    return requests.findWeight(sequence) > 0 ? null : (PendingRequest) requests.findValue(sequence);
  }

  /** Returns the requests whose state is a {@code type}, in ascending order. */
  long[] copySequences(Class<?> type) {
    long[] sequences = requests.copyKeys();
    int count = 0;
    for (long sequence : sequences) {
      if (type.isInstance(requests.findValue(sequence))) {
        sequences[count++] = sequence;
      }
    }
    return Arrays.copyOf(sequences, count);
  }

  public int getUnreleasedCount() {
    return requests.getSize();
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

  /** Returns the sequence numbers of the {@link PendingRequest#DEFERRED} requests, in order. */
  public long[] listDeferredSequences() {
    return Arrays.stream(requests.copyKeys())
        .filter(sequence -> PendingRequest.DEFERRED.equals(findPendingRequest(sequence)))
        .sorted()
        .toArray();
  }

  /** Admits {@code sequence} unless it is pending already, and records what it waits in. */
  public void setPending(long sequence, PendingRequest request) {
    claimSequence(sequence);
    addPending(sequence, request);
  }

  void addPending(long sequence, PendingRequest request) {
    requests.addValue(sequence, request);
    countPendingRequest(request, 1);
  }

  /** Consumes {@code sequence} if it is the next one, and otherwise ends its pending state. */
  void claimSequence(long sequence) {
    if (sequence == nextSequence) {
      nextSequence++;
      return;
    }
    if (!(requests.removeValue(sequence) instanceof PendingRequest request)) {
      throw new IllegalStateException(
          "request " + sequence + " of session " + id + " is neither pending nor the next one");
    }
    countPendingRequest(request, -1);
  }

  private void countPendingRequest(PendingRequest request, int sign) {
    int bytes = request.getParkedBytes();
    if (bytes > 0) {
      parkedBytes += (long) sign * bytes;
      totals.parkedBytes += (long) sign * bytes;
      parkedCount += sign;
    } else if (request.equals(PendingRequest.DEFERRED)) {
      totals.deferredCount += sign;
    }
  }

  void retainResult(long sequence, Result result) {
    if (sequence >= releasedBelow) {
      int bytes = RESULT_OVERHEAD_BYTES + result.countPayloadBytes();
      requests.addValue(sequence, result, bytes);
      countResult(bytes, 1);
    }
  }

  /** Frees the results below {@code sequence}, in amortized constant time per request. */
  public void releaseBelow(long sequence) {
    for (long end = Math.min(sequence, nextSequence); releasedBelow < end; releasedBelow++) {
      releaseResult(releasedBelow);
    }
  }

  /** Frees the results in {@code range}, in time bounded by the number of unreleased requests. */
  public void releaseRange(SequenceRange range) {
    long start = Math.max(range.start(), releasedBelow);
    long end = Math.max(start, Math.min(range.end(), nextSequence));
    if (end - start <= requests.getSize()) {
      for (long sequence = start; sequence < end; sequence++) {
        releaseResult(sequence);
      }
      return;
    }
    for (long sequence : requests.copyKeys()) {
      if (sequence >= start && sequence < end) {
        releaseResult(sequence);
      }
    }
  }

  private void releaseResult(long sequence) {
    int bytes = requests.findWeight(sequence);
    if (bytes > 0) {
      requests.removeValue(sequence);
      countResult(bytes, -1);
    }
  }

  private void countResult(int resultBytes, int sign) {
    int bytes = sign * resultBytes;
    retainedBytes += bytes;
    totals.retainedBytes += bytes;
    totals.resultCount += sign;
  }

  /** Drops all requests, and subtracts them from the totals. */
  void clearRequests() {
    for (long sequence : requests.copyKeys()) {
      releaseResult(sequence);
      if (requests.removeValue(sequence) instanceof PendingRequest pending) {
        countPendingRequest(pending, -1);
      }
    }
  }
}
