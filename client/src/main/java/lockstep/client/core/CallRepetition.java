package lockstep.client.core;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lockstep.client.session.CallRepeater;
import lockstep.client.session.ClientScheduler;
import lockstep.client.session.ClientSession;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the ordered calls on one key after a server has asked one of them for a class.
 *
 * <p>The leader runs none of its successors until the session attaches again. They are withdrawn,
 * and new calls wait. Once no call is left in the session, all are encoded again and submitted in
 * their order. They stay unfinished meanwhile, so that reads and a close wait for them.
 */
final class CallRepetition {
  private static final Result OVERTAKEN =
      new Result.Failed(
          FailureKind.FUNCTION_REJECTED,
          "the update had no effect: the server needed the class of a stored value for it or for"
              + " an earlier one, and a later update may have taken effect meanwhile; repeat it");
  private static final Result NOT_ENCODED =
      new Result.Failed(FailureKind.FUNCTION_REJECTED, "the update could not be encoded again");

  private final Router router;
  private final ClientScheduler scheduler;
  private final ObjectName key;
  private final ClientSession session;

  /** In the order of their calls. */
  private final Set<CallRequest> calls = new LinkedHashSet<>();

  /** Those of {@link #calls} that the session has. */
  private final Set<CallRequest> submittedCalls = new LinkedHashSet<>();

  /** The attach in which the last refusal arrived. */
  private long attachId;

  CallRepetition(
      Router router, ClientScheduler scheduler, ObjectName key, List<CallRequest> unfinishedCalls) {
    this.router = router;
    this.scheduler = scheduler;
    this.key = key;
    session = router.getShard(key).getSession().requests;
    calls.addAll(unfinishedCalls);
    submittedCalls.addAll(unfinishedCalls);
  }

  /** Makes a new call wait. */
  void addCall(CallRequest call) {
    calls.add(call);
  }

  /** The server has asked {@code refused} for a class. */
  void handleRefusal(CallRequest refused) {
    attachId = session.getAttachId();
    List<CallRequest> successors =
        submittedCalls.stream().dropWhile(call -> !call.equals(refused)).skip(1).toList();
    for (CallRequest successor : successors) {
      if (successor.isUnsent()) {
        submittedCalls.remove(successor);
        successor.leaveHolder();
      } else {
        successor.withdraw();
      }
    }
    handleReturn(refused);
  }

  /** {@code call} has left the session without effect. */
  void handleReturn(CallRequest call) {
    if (submittedCalls.remove(call) && submittedCalls.isEmpty()) {
      encodeCalls();
    }
  }

  /** {@code call} has ended. A server of release 0.4 does not hold the successors of a refusal. */
  void removeCall(CallRequest call, boolean mayHaveEffect) {
    List<CallRequest> overtaken = new ArrayList<>();
    for (Iterator<CallRequest> iterator = calls.iterator(); mayHaveEffect && iterator.hasNext(); ) {
      CallRequest earlier = iterator.next();
      if (earlier.equals(call)) {
        break;
      } else if (!submittedCalls.contains(earlier)) {
        overtaken.add(earlier);
      }
    }
    calls.remove(call);
    overtaken.forEach(earlier -> earlier.complete(OVERTAKEN));
    handleReturn(call);
  }

  private void encodeCalls() {
    List<CallRequest> encodedCalls = List.copyOf(calls);
    List<CompletableFuture<CallRepeater.@Nullable EncodedCall>> encodings =
        encodedCalls.stream().map(CallRequest::encodeCall).toList();
    var unused =
        CompletableFuture.allOf(encodings.toArray(CompletableFuture<?>[]::new))
            .thenRunAsync(
                () -> {
                  for (int index = 0; index < encodedCalls.size(); index++) {
                    CallRepeater.EncodedCall encoded = encodings.get(index).getNow(null);
                    if (encoded == null) {
                      encodedCalls.get(index).complete(NOT_ENCODED);
                    } else {
                      encodedCalls.get(index).setCall(encoded);
                    }
                  }
                  submitCalls();
                },
                scheduler.loop);
  }

  private void submitCalls() {
    router.unfinishedCalls.removeRepetition(key);
    if (session.isAttached() && session.getAttachId() == attachId) {
      session.attach();
    }
    for (CallRequest call : calls) {
      scheduler.registerDeadline(call.getDeadline());
      call.submitToShard();
    }
  }
}
