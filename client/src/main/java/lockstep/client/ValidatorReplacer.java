package lockstep.client;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import lockstep.client.runtime.PendingResult;
import lockstep.handle.ErrorType;
import lockstep.handle.Handles;
import lockstep.handle.LockstepException;
import lockstep.handle.ReferenceHandle;

/** Sets one validator on many objects, each in a transaction of its own, in bounded memory. */
final class ValidatorReplacer {
  private static final int MAX_PENDING_CALLS = 256;
  private static final int MAX_REPORTED_REJECTIONS = 100;

  private record PendingCall(ReferenceHandle<?> target, PendingResult<?> result) {}

  private final ArrayDeque<PendingCall> pendingCalls = new ArrayDeque<>();
  private final Map<ReferenceHandle<?>, Throwable> rejections = new LinkedHashMap<>();
  private long replacedCount;
  private long rejectedCount;

  /** {@code submitter} starts the replacement on one of {@code targets}. */
  ValidatorReplacement replaceAll(
      Iterable<ReferenceHandle<?>> targets,
      Function<ReferenceHandle<?>, PendingResult<?>> submitter) {
    try {
      for (ReferenceHandle<?> target : targets) {
        pendingCalls.add(new PendingCall(target, submitter.apply(target)));
        awaitCalls(MAX_PENDING_CALLS - 1);
      }
      awaitCalls(0);
    } finally {
      // A call that is still in flight could overwrite a validator that the caller sets next.
      pendingCalls.forEach(
          call -> call.result().toFuture().handle((result, failure) -> true).join());
    }
    return new ValidatorReplacement(
        replacedCount, rejectedCount, Collections.unmodifiableMap(rejections));
  }

  private void awaitCalls(int maxPendingCount) {
    while (pendingCalls.size() > maxPendingCount) {
      PendingCall call = pendingCalls.removeFirst();
      try {
        call.result().await();
        replacedCount++;
      } catch (LockstepException e) {
        if (e.getType() != ErrorType.NOT_FOUND) {
          throw e;
        } else if (!Handles.isNotFound(e, call.target())) {
          recordRejection(call.target(), e);
        }
      } catch (Exception | AssertionError e) {
        recordRejection(call.target(), e);
      }
    }
  }

  private void recordRejection(ReferenceHandle<?> target, Throwable cause) {
    if (rejectedCount++ < MAX_REPORTED_REJECTIONS) {
      rejections.put(target, cause);
    }
  }
}
