package lockstep.shard.leader.session;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lockstep.collection.SequenceMap;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.BundleId;
import lockstep.protocol.ObjectName;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.leader.term.LeaderMemory;
import lockstep.shard.session.PendingRequest;
import lockstep.shard.session.Session;
import org.jspecify.annotations.Nullable;

/** What the leader knows of a session beyond its replicated state. */
public final class LeaderSession {

  public final Session session;

  /** The connection of the last attach, whose activity keeps the session alive. */
  public @Nullable ClientEndpoint client;

  /** The host that opened the session, if it did so in this term. */
  @Nullable String host;

  long attachId = Long.MIN_VALUE;

  /** The number of attaches in this term. */
  int attachCount;

  /** The index of the last receipt that was sent since the last attach. */
  long receiptIndex;

  /** Whether messages from {@link #client} are handled, and outputs are sent to it. */
  public boolean isAttached;

  /** The last activity on connections that are no longer this session's, or its creation. */
  long lastActivityNanos;

  /** When this leader last added to the logged silence, or first knew the session. */
  long silenceLoggedNanos;

  /** The memory of this session that {@link LeaderMemory} leaves out of the pool of results. */
  private long exemptBytes;

  /** The memory of this session that stays in that pool although its client is absent. */
  private long absentPoolBytes;

  /** Whether the session is left out of the pool of sessions. */
  private boolean isExempt;

  /** The requests and abandons that wait, in order, for capacity or a bundle. */
  public final WaitingMessages waitingMessages;

  /** The sequence numbers of the abandons in {@link #waitingMessages}. */
  public final LongOpenHashSet abandonedSequences = new LongOpenHashSet(0);

  public final LogQuota logQuota = new LogQuota();

  public boolean isRetryScheduled;
  public @Nullable BundleId awaitedBundle;

  /** The last bundle that was not installed because of resource pressure. */
  public @Nullable BundleId refusedBundle;

  /** The last bundle that was over the size limit. */
  public @Nullable BundleId oversizedBundle;

  /** The version of the last event sent for each watch. */
  public final Map<ObjectName, Long> watchVersions = new LinkedHashMap<>();

  private final SequenceMap<RunningRequest> runningRequests = new SequenceMap<>();
  private long runningBytes;

  private final LeaderMemory memory;
  private long runningHeapBytes;

  /** When one of its running requests last ended, or the first of them started. */
  public long lastProgressNanos;

  /** The sequence number of its last transaction that exchanges large values, or 0. */
  public long lastExchangeSequence;

  LeaderSession(Session session, LeaderMemory memory, long nowNanos) {
    this.memory = memory;
    this.waitingMessages = new WaitingMessages(memory.requests);
    this.session = session;
    this.lastActivityNanos = nowNanos;
    this.silenceLoggedNanos = nowNanos;
  }

  public long getId() {
    return session.getId();
  }

  public int getAttachCount() {
    return attachCount;
  }

  public boolean isConnected() {
    return client != null && client.isOpen();
  }

  /** Returns whether a gateway has reported that the connection closed. */
  boolean hasDisconnected() {
    return client != null && client.hasDisconnected();
  }

  long getActivityNanos() {
    return client == null ? lastActivityNanos : client.getLastActivityNanos();
  }

  public long getRunningBytes() {
    return runningBytes;
  }

  /** Returns whether request {@code sequence} was admitted, does not run, and awaits its copy. */
  public boolean needsCopy(long sequence) {
    return PendingRequest.DEFERRED.equals(session.findPendingRequest(sequence))
        && runningRequests.findValue(sequence) == null;
  }

  public @Nullable RunningRequest findRequest(long sequence) {
    return runningRequests.findValue(sequence);
  }

  /** Returns the running requests in the order of their sequence numbers. */
  public List<RunningRequest> listRequests() {
    return Arrays.stream(runningRequests.copyKeys())
        .sorted()
        .mapToObj(sequence -> requireNonNull(findRequest(sequence)))
        .toList();
  }

  void addRunningRequest(long sequence, RunningRequest request) {
    request.attachCount = attachCount;
    runningRequests.addValue(sequence, request);
    runningBytes += request.bytes;
  }

  public long getRunningHeapBytes() {
    return runningHeapBytes;
  }

  /** Counts {@code heapBytes} until request {@code sequence} stops, unless it has already. */
  public void countRunningRequest(long sequence, int heapBytes, long nowNanos) {
    RunningRequest request = runningRequests.findValue(sequence);
    if (request != null) {
      if (runningHeapBytes == 0) {
        lastProgressNanos = nowNanos;
      }
      addRunningHeapBytes(heapBytes - request.heapBytes);
      request.heapBytes = heapBytes;
    }
  }

  private void addRunningHeapBytes(int bytes) {
    runningHeapBytes += bytes;
    memory.requests.addBytes(bytes);
  }

  /** Stops and returns request {@code sequence}, if it is running. */
  public @Nullable RunningRequest stopRequest(long sequence) {
    RunningRequest request = runningRequests.removeValue(sequence);
    if (request == null) {
      return null;
    }
    runningBytes -= request.bytes;
    addRunningHeapBytes(-request.heapBytes);
    request.stop();
    return request;
  }

  void stopAllRequests() {
    for (long sequence : runningRequests.copyKeys()) {
      stopRequest(sequence);
    }
  }

  /** Drops everything that the client sends again after its next attach. */
  public void detach() {
    isAttached = false;
    isRetryScheduled = false;
    waitingMessages.clear();
    abandonedSequences.clear();
    watchVersions.clear();
  }

  /**
   * Sets whether the client is absent. Its results then count only as state, so that they delay no
   * other client until it returns or expires, provided that the state has room.
   */
  void setAbsent(boolean isAbsent, @Nullable ResourcePressure pressure) {
    long absentBytes = isAbsent ? session.getRetainedBytes() : 0;
    boolean isStateFull =
        pressure != null
            && (pressure.isCritical() || pressure.resource() == ResourcePressure.Resource.HEAP);
    long bytes = isStateFull ? Math.min(absentBytes, exemptBytes) : absentBytes;
    memory.countAbsentBytes(bytes - exemptBytes, absentBytes - bytes - absentPoolBytes);
    exemptBytes = bytes;
    absentPoolBytes = absentBytes - bytes;
    if (isExempt != (isAbsent && (isExempt || !isStateFull))) {
      isExempt = !isExempt;
      memory.countExemptSessions(isExempt ? 1 : -1);
    }
  }
}
