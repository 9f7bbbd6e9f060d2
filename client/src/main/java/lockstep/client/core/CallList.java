package lockstep.client.core;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/** The calls that have started and not ended, oldest first. The links are fields of the calls. */
final class CallList {
  private @Nullable CallRequest newest;

  void addCall(CallRequest call) {
    call.olderCall = newest;
    if (newest != null) {
      newest.newerCall = call;
    }
    newest = call;
  }

  void removeCall(CallRequest call) {
    if (call.olderCall != null) {
      call.olderCall.newerCall = call.newerCall;
    }
    if (call.newerCall == null) {
      newest = call.olderCall;
    } else {
      call.newerCall.olderCall = call.olderCall;
    }
    call.olderCall = null;
    call.newerCall = null;
  }

  /** Returns the {@code count} ordered calls on {@code key}, of which {@code known} is one. */
  static List<CallRequest> listOrderedCalls(CallRequest known, ObjectName key, int count) {
    ArrayDeque<CallRequest> calls = new ArrayDeque<>(List.of(known));
    CallRequest older = known.olderCall;
    CallRequest newer = known.newerCall;
    while (calls.size() < count && (older != null || newer != null)) {
      if (older != null && older.isOrderedCallOn(key)) {
        calls.addFirst(older);
      }
      if (newer != null && newer.isOrderedCallOn(key)) {
        calls.addLast(newer);
      }
      older = older == null ? null : older.olderCall;
      newer = newer == null ? null : newer.newerCall;
    }
    return List.copyOf(calls);
  }

  boolean isEmpty() {
    return newest == null;
  }

  /** Returns a copy. */
  List<CallRequest> listCalls() {
    List<CallRequest> calls = new ArrayList<>();
    for (CallRequest call = newest; call != null; call = call.olderCall) {
      calls.add(call);
    }
    Collections.reverse(calls);
    return calls;
  }
}
