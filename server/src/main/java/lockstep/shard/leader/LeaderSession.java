package lockstep.shard.leader;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import lockstep.protocol.BundleId;
import lockstep.protocol.ObjectName;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.collection.SequenceMap;
import lockstep.shard.session.PendingRequest;
import lockstep.shard.session.Session;
import org.jspecify.annotations.Nullable;

/** What the leader knows of a session beyond its replicated state. */
final class LeaderSession {
  /** A running request and the memory that is counted for it. */
  private static final class CountedRequest {
    final RunningRequest request;
    final int bytes;
    int heapBytes;

    CountedRequest(RunningRequest request) {
      this.request = request;
      bytes = request.getBytes();
    }
  }

  final Session session;

  /** The connection of the last attach, whose activity keeps the session alive. */
  @Nullable ClientEndpoint client;

  /** The host that opened the session, if it did so in this term. */
  @Nullable String host;

  long attachId = Long.MIN_VALUE;

  /** The number of attaches in this term. */
  int attachCount;

  /** The index of the last receipt that was sent since the last attach. */
  long receiptIndex;

  /** Whether messages from {@link #client} are handled, and outputs are sent to it. */
  boolean isAttached;

  /** The last activity on connections that are no longer this session's, or its creation. */
  long lastActivityNanos;

  /** When this leader last added to the logged silence, or first knew the session. */
  long silenceLoggedNanos;

  /** The memory of this session that {@link LeaderMemory} leaves out of the pool of results. */
  long exemptBytes;

  /** The memory of this session that stays in that pool although its client is absent. */
  long absentPoolBytes;

  /** The requests and abandons that wait, in order, for capacity or a bundle. */
  final WaitingMessages waitingMessages;

  /** The sequence numbers of the abandons in {@link #waitingMessages}. */
  final LongOpenHashSet abandonedSequences = new LongOpenHashSet(0);

  final LogQuota logQuota = new LogQuota();

  boolean isRetryScheduled;
  @Nullable BundleId awaitedBundle;

  /** The last bundle that was not installed because of a shortage. */
  @Nullable BundleId refusedBundle;

  /** The last bundle that was over the size limit. */
  @Nullable BundleId oversizedBundle;

  /** The version of the last event sent for each watch. */
  final Map<ObjectName, Long> watchVersions = new LinkedHashMap<>();

  private final SequenceMap<CountedRequest> runningRequests = new SequenceMap<>();
  private long runningBytes;

  private final LeaderMemory memory;
  private long runningHeapBytes;

  /** When one of its running requests last ended, or the first of them started. */
  long lastProgressNanos;

  /** The sequence number of its last transaction that exchanges large values, or 0. */
  long lastExchangeSequence;

  LeaderSession(Session session, LeaderMemory memory, long nowNanos) {
    this.memory = memory;
    this.waitingMessages = new WaitingMessages(memory.requests);
    this.session = session;
    this.lastActivityNanos = nowNanos;
    this.silenceLoggedNanos = nowNanos;
  }

  long getId() {
    return session.getId();
  }

  long getActivityNanos() {
    return client == null ? lastActivityNanos : client.getLastActivityNanos();
  }

  long getRunningBytes() {
    return runningBytes;
  }

  /**
   * Returns whether request {@code sequence} was admitted in an earlier term and awaits its copy.
   */
  boolean needsCopy(long sequence) {
    return PendingRequest.DEFERRED.equals(session.findPendingRequest(sequence))
        && runningRequests.findValue(sequence) == null;
  }

  @Nullable RunningTransaction findTransaction(long sequence) {
    CountedRequest counted = runningRequests.findValue(sequence);
    return counted != null && counted.request instanceof RunningTransaction transaction
        ? transaction
        : null;
  }

  /** Returns the running transactions in the order of their sequence numbers. */
  List<RunningTransaction> listTransactions() {
    return Arrays.stream(runningRequests.copyKeys())
        .sorted()
        .mapToObj(this::findTransaction)
        .filter(Objects::nonNull)
        .toList();
  }

  void addRunningRequest(long sequence, RunningRequest request) {
    CountedRequest counted = new CountedRequest(request);
    runningRequests.addValue(sequence, counted);
    runningBytes += counted.bytes;
  }

  long getRunningHeapBytes() {
    return runningHeapBytes;
  }

  /** Counts {@code heapBytes} until request {@code sequence} stops, unless it has already. */
  void countRunningRequest(long sequence, int heapBytes, long nowNanos) {
    CountedRequest counted = runningRequests.findValue(sequence);
    if (counted != null) {
      if (runningHeapBytes == 0) {
        lastProgressNanos = nowNanos;
      }
      addRunningHeapBytes(heapBytes - counted.heapBytes);
      counted.heapBytes = heapBytes;
    }
  }

  private void addRunningHeapBytes(int bytes) {
    runningHeapBytes += bytes;
    memory.requests.addBytes(bytes);
  }

  /** Stops and returns request {@code sequence}, if it is running. */
  @Nullable RunningRequest stopRequest(long sequence) {
    CountedRequest counted = runningRequests.removeValue(sequence);
    if (counted == null) {
      return null;
    }
    runningBytes -= counted.bytes;
    addRunningHeapBytes(-counted.heapBytes);
    counted.request.stop();
    return counted.request;
  }

  void stopAllRequests() {
    for (long sequence : runningRequests.copyKeys()) {
      stopRequest(sequence);
    }
  }

  /** Drops everything that the client sends again after its next attach. */
  void detach() {
    isAttached = false;
    isRetryScheduled = false;
    waitingMessages.clear();
    abandonedSequences.clear();
    watchVersions.clear();
  }
}
