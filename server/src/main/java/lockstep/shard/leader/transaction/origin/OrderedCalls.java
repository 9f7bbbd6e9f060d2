package lockstep.shard.leader.transaction.origin;

import java.util.HashMap;
import java.util.Map;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * Links the running ordered calls of each session on each key. A call commits only once it has no
 * predecessor. Until then it waits in the queue of its key, or in the {@link WaitQueue}.
 */
final class OrderedCalls {
  private record SessionKey(long sessionId, ObjectName name) {}

  private final Map<SessionKey, RunningTransaction> lastCalls = new HashMap<>();

  boolean hasRunningCall(long sessionId, ObjectName name) {
    return !lastCalls.isEmpty() && lastCalls.containsKey(new SessionKey(sessionId, name));
  }

  void addCall(RunningTransaction call) {
    call.predecessor = lastCalls.put(createKey(call), call);
    if (call.predecessor != null) {
      call.predecessor.successor = call;
    }
  }

  /** Unlinks {@code call}, which has ended. Returns the call that has become the first, if any. */
  @Nullable RunningTransaction removeCall(RunningTransaction call) {
    RunningTransaction predecessor = call.predecessor;
    RunningTransaction successor = call.successor;
    call.predecessor = null;
    call.successor = null;
    if (predecessor != null) {
      predecessor.successor = successor;
    }
    if (successor == null) {
      lastCalls.compute(createKey(call), (key, last) -> predecessor);
    } else {
      successor.predecessor = predecessor;
    }
    return predecessor == null ? successor : null;
  }

  private static SessionKey createKey(RunningTransaction call) {
    return new SessionKey(call.request.sessionId(), call.operation.keys().get(0));
  }
}
