package lockstep.shard.leader;

import java.util.List;
import lockstep.memory.MemoryAccount;
import lockstep.memory.MemoryBudget;
import lockstep.memory.MemoryBudget.Use;
import lockstep.memory.MemoryPool;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.shard.session.Session;
import lockstep.shard.session.SessionTable;
import lockstep.shard.state.ShardState;
import org.jspecify.annotations.Nullable;

/**
 * What one term uses of the server's memory budget, and what it may add.
 *
 * <p>Retained results and the watch history are replicated state, but a few bytes of log can add
 * megabytes to them. So the leader counts them with every command, which also bounds them on its
 * followers.
 */
final class LeaderMemory {
  /** A client that holds more than this has a release on its way, or has failed. */
  private static final int MIN_THROTTLED_BYTES = 3 * Limits.RELEASE_THRESHOLD_BYTES;

  /** One shard's watch events may take this many times the memory that their pool has left. */
  private static final int WATCH_SHARE_FACTOR = 8;

  final MemoryAccount requests;
  final MemoryAccount transactionValues;
  final MemoryAccount grantedValues;
  final MemoryAccount watchEvents;
  private final MemoryAccount results;
  private final MemoryAccount absentResults;
  private final MemoryAccount watchHistory;
  private final MemoryPool statePool;
  private final ShardState state;

  /** The sum of {@link LeaderSession#exemptBytes}. */
  private long exemptBytes;

  LeaderMemory(MemoryBudget budget, ShardState state) {
    this.state = state;
    requests = budget.openAccount(Use.REQUESTS);
    transactionValues = budget.openAccount(Use.TRANSACTION_VALUES);
    grantedValues = budget.openAccount(Use.GRANTED_VALUES);
    watchEvents = budget.openAccount(Use.WATCH_EVENTS);
    results = budget.openAccount(Use.RESULTS);
    absentResults = budget.openAccount(Use.ABSENT_RESULTS);
    watchHistory = budget.openAccount(Use.WATCH_HISTORY);
    statePool = budget.getPool(Use.STATE);
    measureState();
  }

  void measureState() {
    // The pool counts whole granules, and an unchanged size costs no atomic operation.
    results.setBytes(
        Math.max(0, state.sessions.estimateSessionBytes() - exemptBytes)
            & -MemoryAccount.GRANULE_BYTES);
    watchHistory.setBytes(state.watches.estimateHistoryBytes());
  }

  void close() {
    List.of(
            requests,
            transactionValues,
            grantedValues,
            watchEvents,
            results,
            absentResults,
            watchHistory)
        .forEach(MemoryAccount::close);
  }

  /** Returns whether the state is so near its limit that caches in it should shrink. */
  boolean isStateMemoryLow() {
    return statePool.getFreeBytes() < statePool.getLimitBytes() / 4;
  }

  /** Returns whether the writes that watches resume from have more than their share. */
  boolean isWatchHistoryFull() {
    return exceedsWatchShare(watchHistory);
  }

  static boolean exceedsWatchShare(MemoryAccount account) {
    return account.isFull()
        && account.getBytes() / WATCH_SHARE_FACTOR >= account.getPool().getFreeBytes();
  }

  /** Returns whether a session whose running transactions take {@code bytes} may start no more. */
  boolean hasRunningShare(long bytes) {
    return requests.isOverShare(bytes);
  }

  /**
   * Estimates the values that {@code transact} will exchange with other shards. Their sizes are not
   * known yet, so each of its objects is assumed to be as large as the largest of them here, and at
   * least as large as the mean of this shard, which may own none of them.
   */
  long estimateExchangedBytes(Operation.Transact transact) {
    if (transact.keys().size() < 2) {
      return 0;
    }
    long largestBytes = state.objects.getByteCount() / Math.max(1, state.objects.getObjectCount());
    boolean hasRemoteKey = false;
    for (ObjectName key : transact.keys()) {
      if (state.isLocal(key)) {
        largestBytes = Math.max(largestBytes, state.objects.getRecordBytes(key));
      } else {
        hasRemoteKey = true;
      }
    }
    // A value is held both as it was read and as it is written.
    return hasRemoteKey && largestBytes >= MemoryAccount.GRANULE_BYTES
        ? 2 * Math.min(largestBytes * transact.keys().size(), Limits.MAX_TRANSACTION_BYTES)
        : 0;
  }

  boolean hasRoomForRequest(int bytes) {
    return bytes < MemoryAccount.GRANULE_BYTES || !requests.getPool().isExhausted();
  }

  /** Returns whether {@code operation} must wait until results have been released. */
  boolean mustAwaitRelease(Session session, Operation operation) {
    long retainedBytes = session.getRetainedBytes();
    return ((retainedBytes > MIN_THROTTLED_BYTES || isOvercommitted())
            && results.isOverShare(retainedBytes))
        || (results.getPool().isExhausted()
            && usesLargeObject(operation)
            && !(operation instanceof Operation.Transact && isFullOfAbsentResults()));
  }

  /**
   * Returns whether waiting for a release is futile. A call then runs, unless its result is large.
   */
  private boolean isFullOfAbsentResults() {
    return absentResults.getPool().isExhausted();
  }

  /** The result of a swap or a watch is about as large as its object. */
  private boolean usesLargeObject(Operation operation) {
    if (operation instanceof Operation.Watch watch) {
      return state.objects.getRecordBytes(watch.name()) > MIN_THROTTLED_BYTES;
    }
    return operation instanceof Operation.Transact transact
        && transact.keys().stream()
            .anyMatch(name -> state.objects.getRecordBytes(name) > MIN_THROTTLED_BYTES);
  }

  /**
   * Sets whether the client of {@code session} is absent. Its results then count only as state, so
   * that they delay no other client until it returns or expires, provided that the state has room.
   */
  void setAbsent(LeaderSession session, boolean isAbsent, @Nullable ResourcePressure shortage) {
    long absentBytes = isAbsent ? SessionTable.estimateBytes(session.session) : 0;
    long bytes = absentBytes;
    if (shortage != null
        && (shortage.isCritical() || shortage.resource() == ResourcePressure.Resource.HEAP)) {
      bytes = Math.min(bytes, session.exemptBytes);
    }
    absentResults.addBytes(absentBytes - bytes - session.absentPoolBytes);
    session.absentPoolBytes = absentBytes - bytes;
    if (bytes != session.exemptBytes) {
      exemptBytes += bytes - session.exemptBytes;
      session.exemptBytes = bytes;
      measureState();
    }
  }

  /**
   * Returns whether results take twice their limit. Waiting cannot prevent that, because the size
   * of a result is unknown when its request is admitted.
   */
  boolean isOvercommitted() {
    return results.getPool().getUsedBytes() >= 2 * results.getPool().getLimitBytes();
  }

  /** Returns why a result of {@code resultBytes} cannot be retained now, or null. */
  Result.@Nullable Failed findResultRefusal(int resultBytes) {
    boolean isRefused =
        (resultBytes >= MemoryAccount.GRANULE_BYTES && isOvercommitted())
            || (resultBytes > MIN_THROTTLED_BYTES && isFullOfAbsentResults());
    return !isRefused
        ? null
        : new Result.Failed(
            FailureKind.LIMIT_EXCEEDED,
            describeOvercommit()
                + ", and has no room for a result of "
                + resultBytes
                + " bytes; return smaller values, have fewer calls in flight, or enlarge the heap");
  }

  String describeOvercommit() {
    return "the leader of shard "
        + state.shard
        + " holds "
        + (results.getPool().getUsedBytes() >> 20)
        + " MiB of sessions and of results that clients have not confirmed";
  }
}
