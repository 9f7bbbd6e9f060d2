package lockstep.checker;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lockstep.checker.HistoryEvent.Delivered;
import lockstep.checker.RecordedOperation.Outcome;

/** Everything that a history shows of one channel value. */
final class ValueHistory {
  /** An ack, a nack or a check of delivery {@code attempt} that took effect or may have. */
  record Settlement(RecordedOperation operation, int attempt, long delayNanos) {}

  final Effect.Put put;
  final RecordedOperation putter;

  /** Ordered by attempt. */
  final List<Delivered> deliveries = new ArrayList<>(1);

  final List<Settlement> acks = new ArrayList<>(1);
  final List<Settlement> nacks = new ArrayList<>(0);
  final List<Settlement> checks = new ArrayList<>(0);

  private ValueHistory(Effect.Put put, RecordedOperation putter) {
    this.put = put;
    this.putter = putter;
  }

  /** Groups {@code history} by value, and marks the operations whose puts were delivered. */
  static Collection<ValueHistory> groupByValue(History history) {
    Map<Long, ValueHistory> values = new LinkedHashMap<>();
    for (RecordedOperation operation : history.operations) {
      for (Effect effect : operation.invocation.effects()) {
        if (effect instanceof Effect.Put put
            && values.put(put.value(), new ValueHistory(put, operation)) != null) {
          throw new IllegalArgumentException("duplicate channel value in " + operation);
        }
      }
    }
    List<Delivered> deliveries = history.getEvents(Delivered.class);
    deliveries.sort(Comparator.comparingInt(Delivered::attempt));
    for (Delivered delivery : deliveries) {
      ValueHistory value = getValue(values, delivery.value(), delivery);
      if (value.put.channel() != delivery.channel() || value.isRefused()) {
        throw new ViolationException("channel", delivery + " was not put by " + value.putter);
      }
      value.putter.markObserved(delivery);
      value.deliveries.add(delivery);
    }
    for (RecordedOperation operation : history.operations) {
      if (operation.outcome == Outcome.NOT_APPLIED) {
        continue;
      }
      for (Effect effect : operation.invocation.effects()) {
        if (effect instanceof Effect.Ack ack) {
          getValue(values, ack.value(), ack).acks.add(new Settlement(operation, ack.attempt(), 0));
        } else if (effect instanceof Effect.Nack nack) {
          getValue(values, nack.value(), nack)
              .nacks
              .add(new Settlement(operation, nack.attempt(), nack.delayNanos()));
        } else if (effect instanceof Effect.CheckHeld check) {
          getValue(values, check.value(), check)
              .checks
              .add(new Settlement(operation, check.attempt(), 0));
        }
      }
    }
    return values.values();
  }

  private static ValueHistory getValue(Map<Long, ValueHistory> values, long value, Object source) {
    ValueHistory history = values.get(value);
    if (history == null) {
      throw new ViolationException("channel", "no operation put the value of " + source);
    }
    return history;
  }

  boolean isRefused() {
    return putter.refusedValues.contains(put.value());
  }

  /** Returns the acks that may have removed the value: those of its last delivery. */
  List<Settlement> getFinalAcks() {
    return acks.stream().filter(ack -> ack.attempt() == getLastAttempt()).toList();
  }

  int getLastAttempt() {
    return deliveries.isEmpty() ? 0 : deliveries.get(deliveries.size() - 1).attempt();
  }
}
