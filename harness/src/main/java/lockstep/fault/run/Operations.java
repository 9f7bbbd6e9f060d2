package lockstep.fault.run;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import lockstep.checker.HistoryEvent;
import lockstep.checker.HistoryEvent.Committed;
import lockstep.checker.HistoryEvent.Invoked;
import lockstep.checker.HistoryEvent.NotApplied;

/** The operations of a history with their outcomes, for the figures and checks of a scenario. */
public record Operations(List<Operation> list) {
  /** {@code endTime} is {@link Long#MAX_VALUE} if the client recorded no outcome. */
  public record Operation(Invoked invocation, long endTime, boolean isCommitted) {
    public long getStartTime() {
      return invocation.time();
    }
  }

  static Operations fromEvents(List<HistoryEvent> events) {
    Map<Long, Invoked> open = new HashMap<>();
    List<Operation> operations = new ArrayList<>();
    // A process records each invocation before its outcome.
    for (HistoryEvent event : events) {
      if (event instanceof Invoked invoked) {
        open.put(invoked.operationId(), invoked);
      } else if (event instanceof Committed outcome) {
        Invoked invoked = Objects.requireNonNull(open.remove(outcome.operationId()));
        operations.add(new Operation(invoked, outcome.time(), true));
      } else if (event instanceof NotApplied outcome) {
        Invoked invoked = Objects.requireNonNull(open.remove(outcome.operationId()));
        operations.add(new Operation(invoked, outcome.time(), false));
      }
    }
    open.values().forEach(invoked -> operations.add(new Operation(invoked, Long.MAX_VALUE, false)));
    return new Operations(operations);
  }

  public Operations selectWhere(Predicate<Operation> condition) {
    return new Operations(list.stream().filter(condition).toList());
  }

  public Operations selectClients(List<ClientProcess.Client> clients) {
    Set<Integer> ids =
        clients.stream().map(ClientProcess.Client::getId).collect(Collectors.toSet());
    return selectWhere(operation -> ids.contains(operation.invocation().clientId()));
  }

  public Operations selectStarted(long fromTime, long toTime) {
    return selectWhere(
        operation -> operation.getStartTime() >= fromTime && operation.getStartTime() < toTime);
  }

  public Operations selectCommitted() {
    return selectWhere(Operation::isCommitted);
  }

  public Operations selectCommittedBefore(long time) {
    return selectWhere(operation -> operation.isCommitted() && operation.endTime() < time);
  }

  public int getCount() {
    return list.size();
  }

  /** Returns the latency at {@code quantile} (0 to 1) of the committed operations, or NaN. */
  public double computeLatencyMillis(double quantile) {
    long[] latencies =
        list.stream()
            .filter(Operation::isCommitted)
            .mapToLong(operation -> operation.endTime() - operation.getStartTime())
            .sorted()
            .toArray();
    return latencies.length == 0
        ? Double.NaN
        : latencies[(int) (quantile * (latencies.length - 1))] / 1e6;
  }

  public String formatLatencies() {
    return String.format(
        Locale.ROOT,
        "p50 %.1f ms, p99 %.1f ms, max %.0f ms",
        computeLatencyMillis(0.5),
        computeLatencyMillis(0.99),
        computeLatencyMillis(1));
  }
}
