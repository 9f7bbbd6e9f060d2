package lockstep.checker;

import java.util.List;
import lockstep.checker.HistoryEvent.Access;
import lockstep.checker.HistoryEvent.Invoked;

/** An invocation joined with its outcome. Compared by identity. */
final class RecordedOperation {
  /** The end time of an operation whose outcome is unknown. */
  static final long NEVER = Long.MAX_VALUE;

  /** What is known of whether an operation took effect. */
  enum Outcome {
    UNKNOWN,
    /** The client learned no outcome, but the history contains one of the operation's effects. */
    OBSERVED,
    COMMITTED,
    NOT_APPLIED
  }

  /** The operation's index in {@link History#operations}. */
  final int index;

  final Invoked invocation;
  Outcome outcome = Outcome.UNKNOWN;
  long endTime = NEVER;
  List<Access> accesses = List.of();
  List<Long> refusedValues = List.of();

  RecordedOperation(int index, Invoked invocation) {
    this.index = index;
    this.invocation = invocation;
  }

  long getId() {
    return invocation.operationId();
  }

  long getStartTime() {
    return invocation.time();
  }

  boolean isApplied() {
    return outcome == Outcome.COMMITTED || outcome == Outcome.OBSERVED;
  }

  /** Records that {@code evidence} shows an effect of this operation. */
  void markObserved(Object evidence) {
    if (outcome == Outcome.NOT_APPLIED) {
      throw new ViolationException(
          "exactly-once", this + " was reported as not applied, but caused " + evidence);
    }
    if (outcome == Outcome.UNKNOWN) {
      outcome = Outcome.OBSERVED;
    }
  }

  @Override
  public String toString() {
    return "operation %d (client %d, time %d to %s, %s, effects %s, accesses %s)"
        .formatted(
            getId(),
            invocation.clientId(),
            getStartTime(),
            endTime == NEVER ? "never" : endTime,
            outcome,
            invocation.effects(),
            accesses);
  }
}
