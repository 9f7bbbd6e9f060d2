package lockstep.client;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import lockstep.client.runtime.OutcomeUnknownException;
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
  private long unknownCount;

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
    } catch (LockstepException e) {
      drainCalls();
      throw replacedCount + unknownCount == 0 ? e : createPartialFailure(e);
    } finally {
      drainCalls();
    }
    return new ValidatorReplacement(
        replacedCount, rejectedCount, Collections.unmodifiableMap(rejections));
  }

  /** A call that is still in flight could overwrite a validator that the caller sets next. */
  private void drainCalls() {
    while (!pendingCalls.isEmpty()) {
      Throwable failure =
          pendingCalls.removeFirst().result().toFuture().handle((result, error) -> error).join();
      replacedCount += failure == null ? 1 : 0;
      unknownCount += failure instanceof OutcomeUnknownException ? 1 : 0;
    }
  }

  /** The type and the resolution of {@code cause} describe only one object or one page. */
  private OutcomeUnknownException createPartialFailure(LockstepException cause) {
    return new OutcomeUnknownException(
        "the replacement of validators ended early, with "
            + replacedCount
            + " replaced and "
            + unknownCount
            + " of unknown outcome; repeat the call, which is safe, since resolve-outcome cannot"
            + " answer for it. Its cause has the type "
            + cause.getType().getKeyword(),
        cause);
  }

  private void awaitCalls(int maxPendingCount) {
    while (pendingCalls.size() > maxPendingCount) {
      PendingCall call = pendingCalls.removeFirst();
      try {
        call.result().await();
        replacedCount++;
      } catch (LockstepException e) {
        if (e.getType() != ErrorType.NOT_FOUND) {
          unknownCount += e instanceof OutcomeUnknownException ? 1 : 0;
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
