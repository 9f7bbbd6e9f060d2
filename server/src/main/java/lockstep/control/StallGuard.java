package lockstep.control;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import lockstep.evaluation.StalledCalls;
import lockstep.evaluation.StalledCalls.CallDigest;
import lockstep.peer.ControlMessage;
import lockstep.peer.ControlMessage.CallStalled;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Confines a call that cannot be aborted to one server. Its client resends it to the next leader,
 * so the peers are told to refuse it. Runs on the control loop.
 */
final class StallGuard {
  /** How long a call is refused after the last report. It exceeds a client's default timeout. */
  static final long REFUSAL_NANOS = Duration.ofMinutes(1).toNanos();

  /** Replaces {@link #REFUSAL_NANOS} for a call that is about to make its server exit. */
  static final long LONG_REFUSAL_NANOS = Duration.ofDays(1).toNanos();

  /** The CPU time of a stall after which only the end of the process can free its thread. */
  static final long MAX_STALL_CPU_MILLIS = 20_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(StallGuard.class);

  private final StalledCalls stalledCalls;
  private final Consumer<ControlMessage> broadcaster;
  private final Consumer<Throwable> haltHandler;
  private final Map<CallDigest, Long> endNanosByCall = new HashMap<>();

  StallGuard(
      StalledCalls stalledCalls,
      Consumer<ControlMessage> broadcaster,
      Consumer<Throwable> haltHandler) {
    this.stalledCalls = stalledCalls;
    this.broadcaster = broadcaster;
    this.haltHandler = haltHandler;
  }

  void handleTick(long nowNanos) {
    for (StalledCalls.Stall stall : stalledCalls.listStalls()) {
      // A report that is sent just before the exit may not arrive.
      CallStalled report =
          new CallStalled(
              stall.call(),
              stall.cpuMillis() > MAX_STALL_CPU_MILLIS / 2 ? LONG_REFUSAL_NANOS : REFUSAL_NANOS);
      refuseCall(report, nowNanos);
      broadcaster.accept(report);
      if (stall.cpuMillis() > MAX_STALL_CPU_MILLIS) {
        haltHandler.accept(
            new IllegalStateException(
                "a shipped function cannot be aborted, and has blocked an event loop for "
                    + stall.cpuMillis()
                    + " ms of CPU time; restart the server"));
      }
    }
    if (endNanosByCall.values().removeIf(nanos -> nowNanos - nanos > 0)) {
      stalledCalls.setRefusedCalls(endNanosByCall.keySet());
    }
  }

  /** Returns whether a long call has run since the previous check, and none has stalled. */
  boolean checkLongCall() {
    return stalledCalls.takeLongRunReport() && stalledCalls.listStalls().isEmpty();
  }

  /** Returns the refusals in force, for a peer that may have restarted. */
  List<CallStalled> listRefusals(long nowNanos) {
    return endNanosByCall.entrySet().stream()
        .map(entry -> new CallStalled(entry.getKey(), entry.getValue() - nowNanos))
        .toList();
  }

  void refuseCall(CallStalled report, long nowNanos) {
    CallDigest call = report.call();
    boolean isNew = !endNanosByCall.containsKey(call);
    endNanosByCall.merge(
        call,
        nowNanos + report.refusalNanos(),
        (first, second) -> first - second > 0 ? first : second);
    if (isNew) {
      LOGGER.warn("refusing {}, which a server could not abort at its limit", call);
      stalledCalls.setRefusedCalls(endNanosByCall.keySet());
    }
  }
}
