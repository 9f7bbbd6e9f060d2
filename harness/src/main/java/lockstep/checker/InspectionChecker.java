package lockstep.checker;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import lockstep.checker.HistoryEvent.Delivered;
import lockstep.checker.HistoryEvent.Listed;
import lockstep.checker.HistoryEvent.ListedValue;
import lockstep.checker.HistoryEvent.ResizeRequested;
import lockstep.checker.HistoryEvent.SizeConfirmed;
import lockstep.checker.RecordedOperation.Outcome;
import lockstep.protocol.ValueState;

/**
 * Checks that a listing has only values that were in its channel, in their order, and every value
 * that a client held throughout, with that client's name. Also checks that a buffer has the size of
 * its latest change. {@link ChannelChecker} finds a change that drops or reorders values.
 */
final class InspectionChecker {
  private static final String LISTING = "listing";

  private final Map<Long, ValueHistory> valuesById = new HashMap<>();
  private final Collection<ValueHistory> values;
  private final ClientFaultIndex faults;

  private InspectionChecker(Collection<ValueHistory> values, ClientFaultIndex faults) {
    this.values = values;
    this.faults = faults;
    values.forEach(value -> valuesById.put(value.put.value(), value));
  }

  static void checkHistory(
      History history, Collection<ValueHistory> values, ClientFaultIndex faults) {
    InspectionChecker checker = new InspectionChecker(values, faults);
    for (Listed listing : history.getEvents(Listed.class)) {
      checker.checkEntries(listing);
      checker.checkHeldValues(listing);
    }
    List<ResizeRequested> requests = history.getEvents(ResizeRequested.class);
    List<SizeConfirmed> confirmations = history.getEvents(SizeConfirmed.class);
    confirmations.stream()
        .filter(read -> !read.isChange())
        .forEach(read -> checkSize(read, requests, confirmations));
  }

  private void checkEntries(Listed listing) {
    Set<Long> listedValues = new HashSet<>();
    long lastPosition = 0;
    for (ListedValue entry : listing.values()) {
      ValueHistory value = valuesById.get(entry.value());
      if (value == null || !listedValues.add(entry.value()) || !mayBePresent(value, listing)) {
        throw new ViolationException(LISTING, listing + " must not have " + entry);
      }
      // A delayed put gets its position when it is due.
      if (listing.state() != ValueState.DELAYED && !value.deliveries.isEmpty()) {
        long position = value.deliveries.get(0).position();
        if (position <= lastPosition) {
          throw new ViolationException(LISTING, listing + " has " + entry + " out of order");
        }
        lastPosition = position;
      }
    }
    if (listedValues.size() > listing.limit()) {
      throw new ViolationException(LISTING, listing + " exceeds its limit");
    }
  }

  private static boolean mayBePresent(ValueHistory value, Listed listing) {
    return value.put.channel() == listing.channel()
        && value.putter.outcome != Outcome.NOT_APPLIED
        && !value.isRefused()
        && value.putter.getStartTime() < listing.time()
        && value.acks.stream().noneMatch(ack -> ack.operation().endTime < listing.requestTime());
  }

  private void checkHeldValues(Listed listing) {
    Map<Long, ListedValue> entries = new HashMap<>();
    listing.values().forEach(entry -> entries.put(entry.value(), entry));
    boolean isComplete = listing.values().size() < listing.limit();
    for (ValueHistory value : values) {
      for (Delivered delivery : value.deliveries) {
        if (delivery.channel() != listing.channel()
            || !isHeldThroughout(value, delivery, listing)) {
          continue;
        }
        ListedValue entry = entries.get(delivery.value());
        boolean isCorrect =
            entry == null
                ? listing.state() != ValueState.HELD || !isComplete
                : listing.state() == ValueState.HELD
                    && ListedValue.getClientName(delivery.clientId()).equals(entry.holder());
        if (!isCorrect) {
          throw new ViolationException(LISTING, listing + " contradicts " + delivery);
        }
      }
    }
  }

  private boolean isHeldThroughout(ValueHistory value, Delivered delivery, Listed listing) {
    return delivery.time() < listing.requestTime()
        && !faults.hasFault(delivery.clientId(), delivery.requestTime(), listing.time())
        && Stream.concat(value.acks.stream(), value.nacks.stream())
            .noneMatch(
                end ->
                    end.attempt() == delivery.attempt()
                        && end.operation().getStartTime() < listing.time());
  }

  /** The size must come from a change that no other has replaced before {@code read} started. */
  private static void checkSize(
      SizeConfirmed read, List<ResizeRequested> requests, List<SizeConfirmed> confirmations) {
    Map<Long, Long> endTimesByStart = new HashMap<>();
    long lastStartTime = Long.MIN_VALUE;
    for (SizeConfirmed change : confirmations) {
      if (change.isChange() && change.channel() == read.channel()) {
        endTimesByStart.put(change.requestTime(), change.time());
        if (change.time() < read.requestTime()) {
          lastStartTime = Math.max(lastStartTime, change.requestTime());
        }
      }
    }
    if (lastStartTime == Long.MIN_VALUE) {
      return;
    }
    for (ResizeRequested request : requests) {
      if (request.channel() == read.channel()
          && request.size() == read.size()
          && request.time() < read.time()
          && endTimesByStart.getOrDefault(request.time(), Long.MAX_VALUE) > lastStartTime) {
        return;
      }
    }
    throw new ViolationException(
        "buffer size", read + " misses the change that started at time " + lastStartTime);
  }
}
