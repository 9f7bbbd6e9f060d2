package lockstep.shard.leader;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import lockstep.protocol.ObjectName;

/**
 * Links the running ordered calls of each session on each key. A call commits only once it has no
 * predecessor. Until then it waits in the queue of its key, or is suspended outside all queues.
 */
final class OrderedCalls {
  /** How many suspended calls return to their key's queue together, to share one turn there. */
  private static final int RESUMED_BATCH_SIZE = 256;

  private record SessionKey(long sessionId, ObjectName name) {}

  private final LeaderLog log;
  private final Consumer<RunningTransaction> dispatcher;
  private final Map<SessionKey, RunningTransaction> lastCalls = new HashMap<>();

  OrderedCalls(LeaderLog log, Consumer<RunningTransaction> dispatcher) {
    this.log = log;
    this.dispatcher = dispatcher;
  }

  boolean isEmpty() {
    return lastCalls.isEmpty();
  }

  boolean hasRunningCall(long sessionId, ObjectName name) {
    return !lastCalls.isEmpty() && lastCalls.containsKey(new SessionKey(sessionId, name));
  }

  void addCall(RunningTransaction call) {
    call.predecessor = lastCalls.put(createKey(call), call);
    if (call.predecessor != null) {
      call.predecessor.successor = call;
    }
  }

  /** Unlinks {@code call}, which has ended. Appends nothing. */
  void removeCall(RunningTransaction call) {
    RunningTransaction predecessor = call.predecessor;
    RunningTransaction successor = call.successor;
    call.predecessor = null;
    call.successor = null;
    call.isSuspended = false;
    if (predecessor != null) {
      predecessor.successor = successor;
    }
    if (successor == null) {
      lastCalls.compute(createKey(call), (key, last) -> predecessor);
      return;
    }
    successor.predecessor = predecessor;
    if (predecessor == null && successor.isSuspended) {
      log.scheduleTask(() -> resumeCalls(successor));
    }
  }

  private void resumeCalls(RunningTransaction first) {
    RunningTransaction call = first;
    for (int count = 0; count < RESUMED_BATCH_SIZE && call != null && call.isSuspended; count++) {
      call.isSuspended = false;
      dispatcher.accept(call);
      call = call.successor;
    }
  }

  private static SessionKey createKey(RunningTransaction call) {
    return new SessionKey(call.request.sessionId(), call.operation.keys().get(0));
  }
}
