package lockstep.node;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import lockstep.evaluation.StalledCalls;
import lockstep.evaluation.StalledCalls.CallDigest;
import lockstep.peer.ControlMessage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Confines a call that cannot be aborted to one server. Its client resends it to the next leader,
 * so the peers are told to refuse it. Runs on the control loop.
 */
final class StallGuard {
  /** How long a call is refused after the last report. It exceeds a client's default timeout. */
  static final long REFUSAL_NANOS = Duration.ofMinutes(1).toNanos();

  /** The CPU time of a stall after which only the end of the process can free its thread. */
  static final long MAX_STALL_CPU_MILLIS = 20_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(StallGuard.class);

  private final StalledCalls stalledCalls;
  private final Consumer<ControlMessage> broadcaster;
  private final Consumer<Throwable> haltHandler;
  private final Map<CallDigest, Long> lastReportNanosByCall = new HashMap<>();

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
      refuseCall(stall.call(), nowNanos);
      broadcaster.accept(new ControlMessage.CallStalled(stall.call()));
      if (stall.cpuMillis() > MAX_STALL_CPU_MILLIS) {
        haltHandler.accept(
            new IllegalStateException(
                "a shipped function cannot be aborted, and has blocked an event loop for "
                    + stall.cpuMillis()
                    + " ms of CPU time; restart the server"));
      }
    }
    if (lastReportNanosByCall.values().removeIf(nanos -> nowNanos - nanos > REFUSAL_NANOS)) {
      stalledCalls.setRefusedCalls(lastReportNanosByCall.keySet());
    }
  }

  /** Returns whether a long call has run since the previous check, and none has stalled. */
  boolean checkLongCall() {
    return stalledCalls.takeLongRunReport() && stalledCalls.listStalls().isEmpty();
  }

  void refuseCall(CallDigest call, long nowNanos) {
    if (lastReportNanosByCall.put(call, nowNanos) == null) {
      LOGGER.warn("refusing {}, which a server could not abort at its limit", call);
      stalledCalls.setRefusedCalls(lastReportNanosByCall.keySet());
    }
  }
}
