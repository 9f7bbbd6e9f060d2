package lockstep.shard.leader.term;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import lockstep.memory.QueueLimits;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.ObjectName;
import lockstep.protocol.PoolHint;
import lockstep.protocol.RecordedValues;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.ShardMap;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.LeaderContext;
import lockstep.shard.ReceiptStatus;
import lockstep.shard.leader.access.AccessGuard;
import lockstep.shard.leader.access.Creations;
import lockstep.shard.leader.access.DenialLog;
import lockstep.shard.leader.access.QuotaGuard;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.RequestId;
import lockstep.shard.link.RoutedFootprint;
import lockstep.shard.move.MovedKeys;
import lockstep.shard.routing.BusyKey;
import lockstep.shard.routing.KeyTable;
import lockstep.shard.state.Command;
import lockstep.shard.state.ShardState;
import lockstep.shard.transaction.AttemptIds;
import lockstep.time.Timeouts;
import lockstep.time.TimerQueue;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * What all parts of a leader share during one term: the outside world, the open log entry, and the
 * tasks that its commands make possible. It gives no access to the replicated tables; each part
 * gets those that it reads from its constructor.
 */
public final class Term {
  private static final int MAX_TASKS_PER_INPUT = 1024;

  public final int shard;
  public final ShardMap shardMap;
  public final LeaderContext context;
  public final LeaderMemory memory;
  public final QueueLimits limits;
  public final Timeouts timeouts;
  public final KeyTable keyTable;
  public final AccessGuard access;
  public final QuotaGuard quotas;

  /** They run at the start of a tick, and end with the term. */
  public final TimerQueue timers;

  private final ShardState state;
  private final ToIntFunction<ObjectName> ownerFinder = this::findOwner;
  private final WireWriter entry = new WireWriter();
  private final ArrayDeque<Runnable> urgentTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private boolean isContinuationScheduled;
  private boolean isStopped;
  private boolean isPaused;
  private long attemptCount;

  public Term(ShardState state, LeaderContext context, Timeouts timeouts) {
    this.state = state;
    this.context = context;
    this.timeouts = timeouts;
    limits = context.getMemory().getQueueLimits();
    keyTable = context.getKeyTable();
    timers = new TimerQueue(context::nanoTime);
    shard = state.shard;
    shardMap = new ShardMap(state.shardCount);
    Creations creations = new Creations(state.channels, state.topics);
    access =
        new AccessGuard(
            state.access, creations, DenialLog.createForShard(state.shard, context::nanoTime));
    quotas = new QuotaGuard(state.access, creations);
    memory =
        new LeaderMemory(context.getMemory(), shard, state.sessions, state.watches, state.objects);
  }

  /** Returns whether this shard is the home of {@code name}. */
  public boolean isLocal(ObjectName name) {
    return shardMap.getOwner(name) == shard;
  }

  /**
   * Returns the owner of object {@code key} by this shard's replicated state: this shard, the pool
   * if this is the home, or else the home. It is negative if no shard may serve the key now.
   */
  public int findRecordedOwner(ObjectName key) {
    int home = shardMap.getOwner(key);
    if (home != shard) {
      return state.adoptedKeys.isOwned(key) ? shard : home;
    } else if (state.movedKeys.isSuspended()) {
      return -1;
    }
    int pool = state.movedKeys.findPool(key);
    return pool == MovedKeys.NOT_MOVED ? shard : pool;
  }

  /** Returns the first of the object {@code keys} that this shard does not own, or null. */
  public @Nullable ObjectName findUnownedKey(List<ObjectName> keys) {
    for (int index = 0; index < keys.size(); index++) {
      if (!ownsKey(keys.get(index))) {
        return keys.get(index);
      }
    }
    return null;
  }

  public boolean ownsKey(ObjectName key) {
    return findRecordedOwner(key) == shard;
  }

  /** Tells {@code client} the owner of object {@code key}, unless that is this shard. */
  public void sendPoolHint(ClientEndpoint client, ObjectName key) {
    int owner = findOwner(key);
    if (owner != shard) {
      context.sendToClientImmediately(
          client, new ServerMessage.PoolHints(List.of(new PoolHint(key, false, owner))));
    }
  }

  /**
   * Returns the shard to ask for object {@code key}. Another shard may answer with {@code Moved}.
   * It is this shard only if that owns the key, or is its home and knows no owner.
   */
  public int findOwner(ObjectName key) {
    int home = shardMap.getOwner(key);
    int recorded = findRecordedOwner(key);
    if (recorded < 0) {
      return home;
    } else if (recorded == shard || home == shard) {
      return recorded;
    }
    BusyKey announced = keyTable.findKey(key, /* isPutKey= */ false);
    return announced == null || announced.shard() == shard ? home : announced.shard();
  }

  public RoutedFootprint routeFootprint(Footprint footprint) {
    return new RoutedFootprint(footprint, shardMap, ownerFinder);
  }

  /** Returns whether any shard is unreachable. No key is stuck otherwise. */
  public boolean hasOutage() {
    return !IntStream.range(0, shardMap.shardCount()).allMatch(context::isShardReachable);
  }

  /** Returns why this shard must not grow, or null. */
  public @Nullable ResourcePressure findPressure() {
    Map<Integer, ResourcePressure> pressures = context.getResourcePressures();
    return pressures.isEmpty() ? null : pressures.get(shard);
  }

  /** Logs and applies {@code command}. A listener must not call this; it schedules a task. */
  public void appendCommand(Command command) {
    Command.CODEC.write(entry, command);
    command.applyTo(state);
    memory.measureState();
    if (memory.isWatchHistoryFull()) {
      scheduleHistoryTrim();
    }
  }

  /** Halves the writes that watches resume from, if they are still over their share by then. */
  public void scheduleHistoryTrim() {
    scheduleUrgently(
        () -> {
          if (memory.isWatchHistoryFull()) {
            appendCommand(new Command.TrimWatchHistory(state.watches.estimateHistoryBytes() / 2));
          }
        });
  }

  /** Completes a request that has had no effect. A large exception is retained like any result. */
  public void rejectRequest(long sessionId, long sequence, Result result) {
    Result refusal = memory.findResultRefusal(result.countPayloadBytes());
    appendCommand(new Command.Reject(sessionId, sequence, refusal == null ? result : refusal));
  }

  public void rejectRequest(RequestId request, Result result) {
    rejectRequest(request.sessionId(), request.sequence(), result);
  }

  /** Returns a log index that covers every command applied so far. */
  public long getStateIndex() {
    return entry.size() > 0 ? context.getOpenEntryIndex() : context.getLastIndex();
  }

  /** Returns why a client that presents {@code receipt} cannot be served, or null. */
  public @Nullable String findReceiptRefusal(CommitReceipt receipt) {
    return context.checkReceipt(receipt) != ReceiptStatus.FORGED
        ? null
        : "no server has issued this client's receipt for log index %d of shard %d"
            .formatted(receipt.index(), shard);
  }

  /** Returns the values before the first run of request {@code sequence} of an open session. */
  public RecordedValues createInitialValues(long sessionId, long sequence) {
    return RecordedValues.createInitial(state.sessions.getSession(sessionId).getNonce(), sequence);
  }

  public long takeAttemptId() {
    return AttemptIds.createId(context.getTerm(), ++attemptCount);
  }

  public int getEntryBytes() {
    return entry.size();
  }

  public byte[] takeEntry() {
    byte[] bytes = entry.toByteArray();
    entry.clear();
    return bytes;
  }

  /** Runs {@code task} before the current input ends. */
  public void scheduleUrgently(Runnable task) {
    urgentTasks.addLast(task);
  }

  /** Runs {@code task} when the current input ends, or in a later input if much work is due. */
  public void scheduleTask(Runnable task) {
    tasks.addLast(task);
  }

  /** Runs {@code task} as an input of its own. Thread-safe. */
  public void executeInput(Runnable task) {
    context.execute(() -> runInput(task));
  }

  /**
   * As {@link #executeInput}, after {@code delayNanos}. {@link #timers} have only a tick's
   * precision.
   */
  public void scheduleInput(long delayNanos, Runnable task) {
    context.schedule(delayNanos, () -> runInput(task));
  }

  private void runInput(Runnable task) {
    if (!isStopped) {
      task.run();
      finishInput();
    }
  }

  /** See {@link LeaderContext#pauseInputs}. The scheduled tasks wait for {@link #handleResume}. */
  public void pauseInputs(long pauseId, long timeoutNanos) {
    isPaused = true;
    context.pauseInputs(pauseId, timeoutNanos);
  }

  public void handleResume() {
    isPaused = false;
  }

  /** Runs the scheduled tasks. Every input ends with this call. */
  public void finishInput() {
    for (int taskCount = 0; !isPaused; taskCount++) {
      while (!urgentTasks.isEmpty()) {
        closeFullEntry();
        urgentTasks.removeFirst().run();
      }
      if (tasks.isEmpty()) {
        return;
      }
      if (taskCount > 0
          && (taskCount >= MAX_TASKS_PER_INPUT
              || entry.size() >= limits.fullEntryBytes()
              || context.isInputOverdue())) {
        scheduleContinuation();
        return;
      }
      closeFullEntry();
      tasks.removeFirst().run();
    }
  }

  /**
   * Closes the open entry if it is full, so that no entry grows with the number of waiters that one
   * input resumes. The commands so far may then commit without the following ones. Closing can seal
   * a topic's block, so the caller must not hold a prepared command that refers to blocks.
   */
  public void closeFullEntry() {
    if (entry.size() >= limits.fullEntryBytes()) {
      context.closeEntry();
    }
  }

  private void scheduleContinuation() {
    if (!isContinuationScheduled) {
      isContinuationScheduled = true;
      executeInput(() -> isContinuationScheduled = false);
    }
  }

  public void stop() {
    isStopped = true;
    memory.close();
  }
}
