package lockstep.shard.leader.term;

import java.util.List;
import lockstep.memory.MemoryAccount;
import lockstep.memory.MemoryBudget;
import lockstep.memory.MemoryBudget.Use;
import lockstep.memory.MemoryPool;
import lockstep.memory.WindowPool;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ShardMap;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.object.WatchTable;
import lockstep.shard.session.Session;
import lockstep.shard.session.SessionTable;
import org.jspecify.annotations.Nullable;

/**
 * What one term uses of the server's memory budget, and what it may add.
 *
 * <p>Retained results and the watch history are replicated state, but a few bytes of log can add
 * megabytes to them. So the leader counts them with every command, which also bounds them on its
 * followers.
 */
public final class LeaderMemory {
  /** The cost of a channel value beyond its bytes, so that many small puts count as growth. */
  public static final int BYTES_PER_VALUE = 256;

  /** The memory of a watch position, or of a watch that is marked as stale. */
  public static final int WATCH_POSITION_BYTES = 128;

  /** A client that holds more than this has a release on its way, or has failed. */
  private static final int MIN_THROTTLED_BYTES = 3 * Limits.RELEASE_THRESHOLD_BYTES;

  /** One shard's watch events may take this many times the memory that their pool has left. */
  private static final int WATCH_SHARE_FACTOR = 8;

  public final MemoryAccount requests;
  public final MemoryAccount transactionValues;
  public final MemoryAccount grantedValues;
  public final MemoryAccount watchEvents;
  public final MemoryAccount cuts;
  public final WindowPool.Account windows;
  private final MemoryAccount sessions;
  private final MemoryAccount results;
  private final MemoryAccount absentResults;
  private final MemoryAccount watchHistory;
  private final MemoryPool statePool;
  private final MemoryBudget budget;

  private final int shard;
  private final SessionTable sessionTable;
  private final WatchTable watchTable;
  private final ObjectTable objectTable;

  /** The memory of absent clients' results that is left out of the pool of results. */
  private long exemptBytes;

  private int exemptSessionCount;

  LeaderMemory(
      MemoryBudget budget,
      int shard,
      SessionTable sessionTable,
      WatchTable watchTable,
      ObjectTable objectTable) {
    this.budget = budget;
    this.shard = shard;
    this.sessionTable = sessionTable;
    this.watchTable = watchTable;
    this.objectTable = objectTable;
    requests = budget.openAccount(Use.REQUESTS);
    transactionValues = budget.openAccount(Use.TRANSACTION_VALUES);
    grantedValues = budget.openAccount(Use.GRANTED_VALUES);
    watchEvents = budget.openAccount(Use.WATCH_EVENTS);
    cuts = budget.openAccount(Use.SNAPSHOTS);
    windows = budget.getWindowPool().openAccount();
    sessions = budget.openAccount(Use.SESSIONS);
    results = budget.openAccount(Use.RESULTS);
    absentResults = budget.openAccount(Use.ABSENT_RESULTS);
    watchHistory = budget.openAccount(Use.WATCH_HISTORY);
    statePool = budget.getPool(Use.STATE);
    measureState();
  }

  void measureState() {
    // The pool counts whole granules, and an unchanged size costs no atomic operation.
    results.setBytes(
        Math.max(0, sessionTable.getRetainedBytes() - exemptBytes) & -MemoryAccount.GRANULE_BYTES);
    sessions.setBytes(Math.max(0, sessionTable.estimateSessionBytes(exemptSessionCount)));
    watchHistory.setBytes(watchTable.estimateHistoryBytes());
  }

  void close() {
    List.of(
            requests,
            transactionValues,
            grantedValues,
            watchEvents,
            cuts,
            sessions,
            results,
            absentResults,
            watchHistory)
        .forEach(MemoryAccount::close);
    windows.close();
  }

  /** Returns whether the state is so near its limit that caches in it should shrink. */
  public boolean isStateMemoryLow() {
    return statePool.getFreeBytes() < statePool.getLimitBytes() / 4;
  }

  /** Returns how much more the cuts of this server's leaders may hold. */
  public long getFreeCutBytes() {
    return budget.computeSnapshotLimitBytes(Use.SNAPSHOTS) - cuts.getPool().getUsedBytes();
  }

  /** Returns whether the writes that watches resume from have more than their share. */
  boolean isWatchHistoryFull() {
    return exceedsWatchShare(watchHistory);
  }

  public static boolean exceedsWatchShare(MemoryAccount account) {
    return account.isFull()
        && account.getBytes() / WATCH_SHARE_FACTOR >= account.getPool().getFreeBytes();
  }

  /** Returns whether a session whose running requests take {@code bytes} may start no more. */
  public boolean exceedsRequestQuota(long bytes) {
    return requests.isOverShare(bytes);
  }

  /**
   * Estimates the values that {@code transact} will exchange with other shards. Their sizes are not
   * known yet, so each of its objects is assumed to be as large as the largest of them here, and at
   * least as large as the mean of this shard, which may own none of them.
   */
  public long estimateExchangedBytes(Operation.Transact transact, ShardMap shardMap) {
    if (transact.keys().size() < 2
        || objectTable.getMaxRecordBytes() < MemoryAccount.GRANULE_BYTES) {
      return 0;
    }
    long largestBytes = objectTable.getByteCount() / Math.max(1, objectTable.getObjectCount());
    boolean hasRemoteKey = false;
    for (ObjectName key : transact.keys()) {
      if (shardMap.getOwner(key) == shard) {
        largestBytes = Math.max(largestBytes, objectTable.getRecordBytes(key));
      } else {
        hasRemoteKey = true;
      }
    }
    // A value is held both as it was read and as it is written.
    return hasRemoteKey && largestBytes >= MemoryAccount.GRANULE_BYTES
        ? 2 * Math.min(largestBytes * transact.keys().size(), Limits.MAX_TRANSACTION_BYTES)
        : 0;
  }

  public boolean hasRoomForRequest(int bytes) {
    return bytes < MemoryAccount.GRANULE_BYTES || !requests.getPool().isExhausted();
  }

  /** Returns whether {@code operation} must wait until results have been released. */
  public boolean mustAwaitRelease(Session session, Operation operation) {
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
      return objectTable.getRecordBytes(watch.name()) > MIN_THROTTLED_BYTES;
    }
    return operation instanceof Operation.Transact transact
        && transact.keys().stream()
            .anyMatch(name -> objectTable.getRecordBytes(name) > MIN_THROTTLED_BYTES);
  }

  /**
   * Adds to the memory of absent clients' results: {@code addedExemptBytes} count only as state,
   * and {@code addedPoolBytes} stay in the pool of results.
   */
  public void countAbsentBytes(long addedExemptBytes, long addedPoolBytes) {
    absentResults.addBytes(addedPoolBytes);
    if (addedExemptBytes != 0) {
      exemptBytes += addedExemptBytes;
      measureState();
    }
  }

  /** Adds to the number of absent clients' sessions that count only as state. */
  public void countExemptSessions(int addedCount) {
    exemptSessionCount += addedCount;
    measureState();
  }

  public boolean hasRoomForSession() {
    return !sessions.getPool().isExhausted() && !isOvercommitted();
  }

  public String describeSessionMemory() {
    return describeOvercommit()
        + ", and "
        + (sessions.getPool().getUsedBytes() >> 20)
        + " MiB of sessions";
  }

  /**
   * Returns whether results take twice their limit. Waiting cannot prevent that, because the size
   * of a result is unknown when its request is admitted.
   */
  private boolean isOvercommitted() {
    return results.getPool().getUsedBytes() >= 2 * results.getPool().getLimitBytes();
  }

  /** Returns whether {@link #findResultRefusal} would refuse no size. */
  public boolean canRetainAnyResult() {
    return !isOvercommitted() && !isFullOfAbsentResults();
  }

  /** Returns why a result of {@code resultBytes} cannot be retained now, or null. */
  public Result.@Nullable Failed findResultRefusal(int resultBytes) {
    boolean isRefused =
        (resultBytes >= MemoryAccount.GRANULE_BYTES && isOvercommitted())
            || (resultBytes > MIN_THROTTLED_BYTES && isFullOfAbsentResults());
    return !isRefused
        ? null
        : Result.Failed.createShortage(
            describeOvercommit()
                + ", and has no room for a result of "
                + resultBytes
                + " bytes; return smaller values, have fewer calls in flight, or enlarge the heap");
  }

  private String describeOvercommit() {
    return "the leader of shard "
        + shard
        + " holds "
        + (results.getPool().getUsedBytes() >> 20)
        + " MiB of results that clients have not confirmed";
  }
}
