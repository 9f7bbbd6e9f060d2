package lockstep.simulation.workload;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import lockstep.checker.Effect;
import lockstep.checker.TopicHistory;
import lockstep.checker.ViolationException;
import lockstep.client.core.ClientCore;
import lockstep.client.core.ConsumerWindow;
import lockstep.client.core.TakeHandler;
import lockstep.client.core.TakerEpoch;
import lockstep.client.core.WindowHandler;
import lockstep.client.session.Cancellable;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.Call;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Envelope;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.protocol.ValueListing;
import lockstep.protocol.ValueState;
import lockstep.simulation.environment.Scheduler;
import org.jspecify.annotations.Nullable;

/** One client's operations on topics. */
final class TopicActions {
  private static final int MAX_PENDING_COUNT = 64;
  private static final int KEY_COUNT = 6;

  private final ClientContext context;
  private final Scheduler scheduler;
  private int pendingCount;

  TopicActions(ClientContext context) {
    this.context = context;
    scheduler = context.scheduler;
  }

  boolean isIdle() {
    return pendingCount == 0;
  }

  boolean hasRoom() {
    return pendingCount < MAX_PENDING_COUNT;
  }

  /** {@code onResult} gets null if the outcome is unknown. */
  void submitOperation(Operation operation, Consumer<@Nullable Result> onResult) {
    submitOperation(operation, ClientCore.NO_TIMEOUT, onResult);
  }

  /** As {@link #submitOperation}, with a random timeout. */
  void submitWithTimeout(Operation operation, Consumer<@Nullable Result> onResult) {
    submitOperation(operation, context.drawTimeout(), onResult);
  }

  private void submitOperation(
      Operation operation, long timeoutNanos, Consumer<@Nullable Result> onResult) {
    pendingCount++;
    context.core.submit(
        operation,
        null,
        timeoutNanos,
        new ResultHandler() {
          @Override
          public boolean acceptsRefusal() {
            return true;
          }

          @Override
          public void handleResult(Result result) {
            pendingCount--;
            onResult.accept(result);
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            pendingCount--;
            onResult.accept(failure.resolution() == null ? new Result.NotApplied() : null);
          }
        });
  }

  /** Puts {@code value} alone, or in a transaction that writes the counter of its key. */
  void putValue(SimulatedTopic topic, long value) {
    putValue(topic, value, scheduler.getRandom().nextInt(KEY_COUNT), scheduler.drawBoolean(0.5));
  }

  void putValue(SimulatedTopic topic, long value, int key, boolean isPlain) {
    TopicHistory.Put put =
        new TopicHistory.Put(
            value, key, isPlain ? context.clientId : -1, scheduler.takeTimestamp());
    topic.history.puts.put(value, put);
    ObjectName target = topic.createKeyName(key == 0 ? value : -key);
    Effect.Put effect = new Effect.Put(0, value, false, 0, key);
    Key counter = topic.getCounter(key);
    Operation operation =
        isPlain
            ? new Operation.Put(target, ProgramRun.encodePut(effect))
            : createTransaction(
                List.of(
                    new Program.Write(counter, Program.ValidatorChange.KEEP),
                    new Program.Put(target, effect)),
                List.of(counter.name()),
                List.of(),
                scheduler.drawBoolean(0.5) ? List.of(target) : List.of());
    scheduler.trace("client", context.clientId, "puts", put, "on", target);
    submitOperation(
        operation,
        result -> {
          if (result instanceof Result.Returned returned) {
            put.version =
                Program.Output.CODEC.decode(returned.value()).accesses().get(0).version().number()
                    + 1;
          }
          if (isSuccess(result)) {
            put.commitTime = scheduler.takeTimestamp();
            if (!isPlain && !context.isFinishing && scheduler.drawBoolean(0.5)) {
              // It races with the decision of the transaction.
              putValue(topic, -value, key, /* isPlain= */ true);
            }
          } else {
            put.isNotApplied = result != null && !(result instanceof Result.OutcomeLost);
          }
        });
  }

  static boolean isSuccess(@Nullable Result result) {
    return result instanceof Result.Done
        || result instanceof Result.Returned
        || result instanceof Result.TopicOpened;
  }

  private static Operation createTransaction(
      List<Program.Step> steps,
      List<ObjectName> keys,
      List<DeliveryId> deliveries,
      List<ObjectName> putNames) {
    Call call = new Call(null, Program.CODEC.encode(new Program(1, steps, 0)));
    return new Operation.Transact(call, keys, deliveries, putNames);
  }

  /** Takes a value and settles it. The take is cancelled after a while. */
  void takeValue(SimulatedTopic topic, SimulatedTopic.Subscription subscription) {
    pendingCount++;
    Cancellable take =
        context.core.take(
            subscription.name(), new Receiver(topic, subscription, () -> pendingCount--));
    context.loop.schedule(
        scheduler.drawLogUniform(Scheduler.MILLISECOND, Scheduler.SECOND), take::cancel);
  }

  void pollValue(SimulatedTopic topic, SimulatedTopic.Subscription subscription) {
    pendingCount++;
    context.core.poll(
        subscription.name(),
        Scheduler.SECOND,
        new Receiver(topic, subscription, () -> pendingCount--));
  }

  /** Checks that a listing has each value once, and only those that are put and unacknowledged. */
  void peekValues(SimulatedTopic topic, SimulatedTopic.Subscription subscription) {
    long startTime = scheduler.takeTimestamp();
    submitOperation(
        new Operation.PeekValues(
            subscription.name(), ValueState.BUFFERED, (int) scheduler.drawLogUniform(1, 200)),
        result -> {
          if (!(result instanceof Result.Peeked peeked) || context.history.allowsLostWrites) {
            return;
          }
          Set<Long> excludedValues = new HashSet<>();
          subscription.history().deliveries.stream()
              .filter(
                  delivery ->
                      !subscription.history().isRewound && delivery.ackCommitTime < startTime)
              .forEach(delivery -> excludedValues.add(delivery.value));
          for (ValueListing.Entry entry : peeked.listing().entries()) {
            long value = ProgramRun.LONG_CODEC.decode(Envelope.unwrapValue(entry.value()));
            if (!topic.history.puts.containsKey(value) || !excludedValues.add(value)) {
              throw new ViolationException(
                  "listing", subscription.name() + " must not list value " + value);
            }
          }
        });
  }

  /** Consumes {@code subscription} for a while. */
  void openWindow(SimulatedTopic topic, SimulatedTopic.Subscription subscription) {
    pendingCount++;
    WindowReceiver receiver = new WindowReceiver(topic, subscription);
    ConsumerWindow window = context.core.openWindow(subscription.name(), receiver);
    receiver.window = window;
    window.setSize(receiver.size);
    context.loop.schedule(
        scheduler.drawLogUniform(10 * Scheduler.MILLISECOND, 2 * Scheduler.SECOND), window::close);
  }

  void rewind(SimulatedTopic.Subscription subscription) {
    subscription.history().isRewound = true;
    submitOperation(
        new Operation.UseTopic(subscription.name(), new TopicRequest.Seek(TopicRequest.EARLIEST)),
        result -> {});
  }

  /** Polls and acknowledges one value at a time, until a poll finds none or reports a gap. */
  void drainByPolls(SimulatedTopic topic, SimulatedTopic.Subscription subscription) {
    pendingCount++;
    context.core.poll(
        subscription.name(),
        ClientCore.NO_TIMEOUT,
        new Receiver(topic, subscription, () -> pendingCount--) {
          @Override
          public void handleDelivery(DeliveredValue delivered, TakerEpoch epoch) {
            pendingCount--;
            TopicHistory.Delivery delivery = recordDelivery(subscription, delivered);
            acknowledge(
                delivery,
                new Operation.Ack(delivered.id()),
                () -> drainByPolls(topic, subscription));
          }
        });
  }

  private TopicHistory.Delivery recordDelivery(
      SimulatedTopic.Subscription subscription, DeliveredValue delivered) {
    long value = ProgramRun.LONG_CODEC.decode(Envelope.unwrapValue(delivered.value()));
    scheduler.trace("client", context.clientId, "gets value", value, "as", delivered.id());
    TopicHistory.Delivery delivery =
        new TopicHistory.Delivery(value, delivered.id().valueId(), scheduler.takeTimestamp());
    subscription.history().deliveries.add(delivery);
    return delivery;
  }

  private void acknowledge(TopicHistory.Delivery delivery, Operation operation, Runnable onEnd) {
    delivery.ackStartTime = Math.min(delivery.ackStartTime, scheduler.takeTimestamp());
    submitOperation(
        operation,
        result -> {
          if (isSuccess(result)) {
            delivery.ackCommitTime = scheduler.takeTimestamp();
          } else if (operation instanceof Operation.Transact transact) {
            // It may have been refused under resource pressure, and the value still be held.
            acknowledge(delivery, new Operation.Ack(transact.deliveries().get(0)), onEnd);
            return;
          }
          onEnd.run();
        });
  }

  /** Holds {@code delivered} for a while, and then acknowledges it or gives it back. */
  private void settleLater(
      SimulatedTopic topic,
      SimulatedTopic.Subscription subscription,
      DeliveredValue delivered,
      Runnable onEnd) {
    TopicHistory.Delivery delivery = recordDelivery(subscription, delivered);
    DeliveryId id = delivered.id();
    long maxDelay = scheduler.drawBoolean(0.05) ? 2 * Scheduler.SECOND : 5 * Scheduler.MILLISECOND;
    pendingCount++;
    context.loop.schedule(
        scheduler.getRandom().nextLong(maxDelay),
        () -> {
          pendingCount--;
          switch (scheduler.getRandom().nextInt(10)) {
            case 0 -> submitOperation(new Operation.Nack(id, true), result -> onEnd.run());
            case 1 ->
                submitOperation(
                    id.valueId() % 2 == 0
                        ? new Operation.DelayedNack(id, scheduler.getRandom().nextInt(500))
                        : new Operation.Postpone(id, scheduler.getRandom().nextInt(500)),
                    result -> onEnd.run());
            case 2, 3, 4 -> {
              Key counter = topic.getCounter(0);
              List<Program.Step> steps =
                  List.of(
                      new Program.Acknowledge(0),
                      new Program.Write(counter, Program.ValidatorChange.KEEP));
              acknowledge(
                  delivery,
                  createTransaction(steps, List.of(counter.name()), List.of(id), List.of()),
                  onEnd);
            }
            default -> acknowledge(delivery, new Operation.Ack(id), onEnd);
          }
        });
  }

  private void recordFailure(
      SimulatedTopic topic, SimulatedTopic.Subscription subscription, RequestFailure failure) {
    if (failure.kind() != RequestFailure.Kind.LAGGED) {
      return;
    } else if (topic.settings.maxBytes() == TopicSettings.UNLIMITED_BYTES
        && !context.history.allowsTopicGaps) {
      throw new ViolationException("topic", subscription.name() + " lags without a size limit");
    }
    subscription.history().missedCount =
        Math.max(subscription.history().missedCount, failure.missedCount());
    rewind(subscription);
  }

  private void checkDrained(SimulatedTopic.Subscription subscription) {
    if (!context.history.allowsLostWrites) {
      throw new ViolationException(
          "topic", subscription.name() + " has ended, but was not deleted");
    }
  }

  private class Receiver implements TakeHandler {
    private final SimulatedTopic topic;
    private final SimulatedTopic.Subscription subscription;
    private final Runnable onEnd;

    Receiver(SimulatedTopic topic, SimulatedTopic.Subscription subscription, Runnable onEnd) {
      this.topic = topic;
      this.subscription = subscription;
      this.onEnd = onEnd;
    }

    @Override
    public void handleDelivery(DeliveredValue delivered, TakerEpoch epoch) {
      settleLater(topic, subscription, delivered, () -> {});
      onEnd.run();
    }

    @Override
    public void handleDrained() {
      checkDrained(subscription);
      onEnd.run();
    }

    @Override
    public void handleEmpty() {
      onEnd.run();
    }

    @Override
    public void handleFailure(RequestFailure failure) {
      recordFailure(topic, subscription, failure);
      onEnd.run();
    }
  }

  private final class WindowReceiver implements WindowHandler {
    private final SimulatedTopic topic;
    private final SimulatedTopic.Subscription subscription;
    final int size = (int) scheduler.drawLogUniform(1, 16);
    @Nullable ConsumerWindow window;
    private int heldCount;

    WindowReceiver(SimulatedTopic topic, SimulatedTopic.Subscription subscription) {
      this.topic = topic;
      this.subscription = subscription;
    }

    @Override
    public void handleDelivery(DeliveredValue delivered, TakerEpoch epoch) {
      if (++heldCount > size) {
        throw new ViolationException(
            "topic", "a window of size " + size + " has " + heldCount + " values");
      }
      settleLater(
          topic,
          subscription,
          delivered,
          () -> {
            heldCount--;
            requireNonNull(window).releaseValue(delivered.id());
          });
    }

    @Override
    public void handleDrained() {
      checkDrained(subscription);
    }

    @Override
    public void handleFailure(RequestFailure failure) {
      recordFailure(topic, subscription, failure);
    }

    @Override
    public void handleClosed() {
      pendingCount--;
    }
  }
}
