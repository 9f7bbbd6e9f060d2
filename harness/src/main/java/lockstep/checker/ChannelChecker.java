package lockstep.checker;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lockstep.checker.HistoryEvent.ChannelEmptied;
import lockstep.checker.HistoryEvent.ClockFault;
import lockstep.checker.HistoryEvent.Delivered;
import lockstep.checker.HistoryEvent.EndOfChannel;
import lockstep.checker.HistoryEvent.Revoked;
import lockstep.checker.RecordedOperation.Outcome;
import lockstep.checker.ValueHistory.Settlement;

/**
 * Checks that each value that was put has one holder at a time, is redelivered only after a nack or
 * a fault of its holder and not before its delay has ended, is acknowledged once, and is not lost.
 */
final class ChannelChecker {
  private final History history;
  private final Collection<ValueHistory> values;
  private final ClientFaultIndex faults;
  private final List<ClockFault> clockFaults;
  private final Set<Integer> emptiedChannels;

  /** Per channel, when the first close that may have taken effect started. */
  private final Map<Integer, Long> closeStartTimes = new HashMap<>();

  /** Per channel, when the first close completed. */
  private final Map<Integer, Long> closeEndTimes = new HashMap<>();

  /** Per channel, when a take first found it closed and empty. */
  private final Map<Integer, Long> endOfChannelTimes = new HashMap<>();

  /** Indexes {@code history}, and marks the operations whose puts or acks were observed. */
  ChannelChecker(History history) {
    this.history = history;
    values = ValueHistory.groupByValue(history);
    faults = new ClientFaultIndex(history);
    clockFaults = history.getEvents(ClockFault.class);
    emptiedChannels =
        history.getEvents(ChannelEmptied.class).stream()
            .map(ChannelEmptied::channel)
            .collect(Collectors.toSet());
    for (EndOfChannel end : history.getEvents(EndOfChannel.class)) {
      endOfChannelTimes.merge(end.channel(), end.time(), Math::min);
    }
    for (RecordedOperation operation : history.operations) {
      for (Effect effect : operation.invocation.effects()) {
        if (effect instanceof Effect.Close close && operation.outcome != Outcome.NOT_APPLIED) {
          closeStartTimes.merge(close.channel(), operation.getStartTime(), Math::min);
          closeEndTimes.merge(close.channel(), operation.endTime, Math::min);
        }
      }
    }
    for (ValueHistory value : values) {
      List<Settlement> finalAcks = value.getFinalAcks();
      if (finalAcks.size() == 1 && emptiedChannels.contains(value.put.channel())) {
        finalAcks.get(0).operation().markObserved("the removal of value " + value.put.value());
      }
    }
  }

  /** Returns the values of each channel. */
  Collection<List<ValueHistory>> checkChannels() {
    Map<Integer, List<ValueHistory>> valuesByChannel = new TreeMap<>();
    for (ValueHistory value : values) {
      checkDeliveries(value);
      checkAcks(value);
      checkFencing(value);
      checkClose(value);
      checkNotLost(value);
      valuesByChannel.computeIfAbsent(value.put.channel(), channel -> new ArrayList<>()).add(value);
    }
    valuesByChannel.values().forEach(ChannelOrderChecker::checkChannel);
    TakeChecker takeChecker = new TakeChecker(history, faults, endOfChannelTimes);
    valuesByChannel.forEach(takeChecker::checkChannel);
    endOfChannelTimes.forEach(
        (channel, time) -> {
          if (time < closeStartTimes.getOrDefault(channel, RecordedOperation.NEVER)) {
            throw new ViolationException(
                "close", "open channel " + channel + " ended at time " + time);
          }
        });
    for (Revoked revoked : history.getEvents(Revoked.class)) {
      if (!faults.hasFault(revoked.clientId(), Long.MIN_VALUE, revoked.time())) {
        throw new ViolationException("redelivery", "the client had no fault before " + revoked);
      }
    }
    InspectionChecker.checkHistory(history, values, faults);
    return valuesByChannel.values();
  }

  private void checkDeliveries(ValueHistory value) {
    Delivered previous = null;
    for (Delivered delivery : value.deliveries) {
      if (delivery.time() < value.putter.getStartTime()) {
        throw new ViolationException("channel", delivery + " precedes " + value.putter);
      }
      if (delivery.attempt() == 1
          && delivery.requestTime()
              > endOfChannelTimes.getOrDefault(delivery.channel(), Long.MAX_VALUE)) {
        throw new ViolationException("close", "the channel was reported empty before " + delivery);
      }
      checkDelay(value.putter, value.put.delayNanos(), delivery);
      if (previous != null) {
        checkRedelivery(value, previous, delivery);
      }
      previous = delivery;
    }
  }

  private void checkRedelivery(ValueHistory value, Delivered previous, Delivered delivery) {
    if (previous.position() != delivery.position()) {
      throw new ViolationException(
          "exactly-once", value.putter + " was applied twice: " + previous + " and " + delivery);
    }
    if (previous.attempt() == delivery.attempt()) {
      throw new ViolationException("one holder", previous + " is repeated by " + delivery);
    }
    boolean isReturned =
        value.nacks.stream()
            .anyMatch(
                nack ->
                    nack.attempt() == previous.attempt()
                        && nack.operation().getStartTime() <= delivery.time());
    long heldFrom = Math.min(previous.time(), delivery.time());
    if (!isReturned && !faults.hasFault(previous.clientId(), heldFrom, delivery.time())) {
      throw new ViolationException(
          "redelivery", delivery + " follows " + previous + " with no nack and no fault");
    }
    for (Settlement nack : value.nacks) {
      if (nack.attempt() == previous.attempt()
          && nack.delayNanos() > 0
          && nack.operation().isApplied()) {
        checkDelay(nack.operation(), nack.delayNanos(), delivery);
      }
    }
  }

  private void checkDelay(RecordedOperation operation, long delayNanos, Delivered delivery) {
    long startTime = operation.getStartTime();
    if (delivery.time() < startTime + delayNanos
        && clockFaults.stream()
            .noneMatch(
                fault -> fault.startTime() <= delivery.time() && fault.endTime() >= startTime)) {
      throw new ViolationException(
          "delay", delivery + " precedes the end of the delay of " + operation);
    }
  }

  private static void checkFencing(ValueHistory value) {
    for (Settlement check : value.checks) {
      long startTime = check.operation().getStartTime();
      boolean wasRedelivered =
          value.deliveries.stream()
              .anyMatch(next -> next.attempt() > check.attempt() && next.time() < startTime);
      boolean wasSettled =
          Stream.concat(value.acks.stream(), value.nacks.stream())
              .anyMatch(
                  end -> end.attempt() == check.attempt() && end.operation().endTime < startTime);
      if (check.operation().isApplied() && (wasRedelivered || wasSettled)) {
        throw new ViolationException(
            "fencing", check.operation() + " started after the end of its delivery");
      }
    }
  }

  private static void checkAcks(ValueHistory value) {
    Settlement appliedAck = null;
    for (Settlement ack : value.acks) {
      if (!ack.operation().isApplied()) {
        continue;
      }
      if (appliedAck != null) {
        throw new ViolationException(
            "one holder",
            appliedAck.operation() + " and " + ack.operation() + " acknowledged the same value");
      }
      appliedAck = ack;
      if (ack.attempt() < value.getLastAttempt()) {
        throw new ViolationException(
            "one holder", ack.operation() + " acknowledged an old attempt of " + value.deliveries);
      }
      for (Settlement nack : value.nacks) {
        if (nack.attempt() == ack.attempt() && nack.operation().isApplied()) {
          throw new ViolationException(
              "one holder", ack.operation() + " and " + nack.operation() + " both took effect");
        }
      }
    }
  }

  private void checkClose(ValueHistory value) {
    int channel = value.put.channel();
    RecordedOperation putter = value.putter;
    if (value.isRefused()) {
      if (putter.endTime < closeStartTimes.getOrDefault(channel, RecordedOperation.NEVER)) {
        throw new ViolationException("close", putter + " was refused by an open channel");
      }
    } else if (isAccepted(value)
        && putter.getStartTime() > closeEndTimes.getOrDefault(channel, RecordedOperation.NEVER)) {
      throw new ViolationException("close", putter + " was accepted by a closed channel");
    }
  }

  private boolean isAccepted(ValueHistory value) {
    return switch (value.putter.outcome) {
      case COMMITTED -> !value.isRefused();
      case OBSERVED ->
          !value.deliveries.isEmpty() || !closeStartTimes.containsKey(value.put.channel());
      case UNKNOWN, NOT_APPLIED -> false;
    };
  }

  private void checkNotLost(ValueHistory value) {
    if (isAccepted(value)
        && emptiedChannels.contains(value.put.channel())
        && value.getFinalAcks().isEmpty()) {
      throw new ViolationException(
          "no loss",
          "value %d of %s left its channel with no ack; deliveries: %s"
              .formatted(value.put.value(), value.putter, value.deliveries));
    }
  }
}
