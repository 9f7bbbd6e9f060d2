package lockstep.shard.leader;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import lockstep.protocol.BundleId;
import lockstep.protocol.ObjectName;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.session.PendingRequest;
import lockstep.shard.session.Session;
import org.jspecify.annotations.Nullable;

/** What the leader knows of a session beyond its replicated state. */
final class LeaderSession {
  final Session session;

  /** The connection of the last attach, whose activity keeps the session alive. */
  @Nullable ClientEndpoint client;

  /** The host that opened the session, if it did so in this term. */
  @Nullable String host;

  long attachId = Long.MIN_VALUE;

  /** The number of attaches in this term. */
  int attachCount;

  /** Whether messages from {@link #client} are handled, and outputs are sent to it. */
  boolean isAttached;

  /** The last activity on connections that are no longer this session's, or its creation. */
  long lastActivityNanos;

  /** When this leader last added to the logged silence, or first knew the session. */
  long silenceLoggedNanos;

  /** The requests and abandons that wait, in order, for capacity or a bundle. */
  final WaitingMessages waitingMessages;

  /** The sequence numbers of the abandons in {@link #waitingMessages}. */
  final LongOpenHashSet abandonedSequences = new LongOpenHashSet(0);

  boolean isRetryScheduled;
  @Nullable BundleId awaitedBundle;

  /** The last bundle that was not installed because of a shortage. */
  @Nullable BundleId refusedBundle;

  /** The last bundle that was over the size limit. */
  @Nullable BundleId oversizedBundle;

  /** The version of the last event sent for each watch. */
  final Map<ObjectName, Long> watchVersions = new LinkedHashMap<>();

  private final Long2ObjectLinkedOpenHashMap<RunningRequest> runningRequests =
      new Long2ObjectLinkedOpenHashMap<>(0);
  private long runningBytes;

  /** The estimated memory of each running transaction. */
  private final Long2IntOpenHashMap heapBytesBySequence = new Long2IntOpenHashMap(0);

  /** The same for the values that they exchange with other shards. */
  private final Long2LongOpenHashMap exchangedBytesBySequence = new Long2LongOpenHashMap(0);

  private final LeaderMemory memory;
  private long runningHeapBytes;

  /** When one of its running requests last ended, or the first of them started. */
  long lastProgressNanos;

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
        && !runningRequests.containsKey(sequence);
  }

  @Nullable RunningTransaction findTransaction(long sequence) {
    return runningRequests.get(sequence) instanceof RunningTransaction transaction
        ? transaction
        : null;
  }

  void addRunningRequest(long sequence, RunningRequest request) {
    runningRequests.put(sequence, request);
    runningBytes += request.getBytes();
  }

  long getRunningHeapBytes() {
    return runningHeapBytes;
  }

  /** Counts both sizes until request {@code sequence} stops, unless it has already. */
  void countRunningRequest(long sequence, int heapBytes, long exchangedBytes, long nowNanos) {
    if (runningRequests.containsKey(sequence)) {
      if (runningHeapBytes == 0) {
        lastProgressNanos = nowNanos;
      }
      addRunningHeapBytes(heapBytes - heapBytesBySequence.put(sequence, heapBytes));
      if (exchangedBytes > 0) {
        memory.transactionValues.addBytes(
            exchangedBytes - exchangedBytesBySequence.put(sequence, exchangedBytes));
      }
    }
  }

  private void addRunningHeapBytes(int bytes) {
    runningHeapBytes += bytes;
    memory.requests.addBytes(bytes);
  }

  /** Stops and returns request {@code sequence}, if it is running. */
  @Nullable RunningRequest stopRequest(long sequence) {
    RunningRequest request = runningRequests.isEmpty() ? null : runningRequests.remove(sequence);
    if (request != null) {
      runningBytes -= request.getBytes();
      if (runningHeapBytes > 0) {
        addRunningHeapBytes(-heapBytesBySequence.remove(sequence));
      }
      if (!exchangedBytesBySequence.isEmpty()) {
        memory.transactionValues.addBytes(-exchangedBytesBySequence.remove(sequence));
      }
      request.stop();
    }
    return request;
  }

  void stopAllRequests() {
    while (!runningRequests.isEmpty()) {
      stopRequest(runningRequests.firstLongKey());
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
