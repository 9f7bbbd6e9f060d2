package lockstep.client.core;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import lockstep.client.session.Cancellable;
import lockstep.client.session.ClientScheduler;
import lockstep.client.session.CommandQueue;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.TopicName;
import org.jspecify.annotations.Nullable;

/** Starts the takes and the windows of a client on subscriptions. */
final class SubscriptionReaders {
  private final ClientCore core;
  private final CommandQueue commands;
  private final Router router;

  // Confined to the loop.
  private final Map<ObjectName, SubscriptionReader> readers = new LinkedHashMap<>();
  private final Set<Window> windows = new LinkedHashSet<>();

  private final AtomicInteger rotationCount = new AtomicInteger();

  SubscriptionReaders(ClientCore core, CommandQueue commands, Router router) {
    this.core = core;
    this.commands = commands;
    this.router = router;
  }

  /** Returns the feeds of {@code subscription}, starting with another one at each call. */
  List<ObjectName> listFeeds(ObjectName subscription) {
    List<ObjectName> feeds =
        new ArrayList<>(requireNonNull(TopicName.parse(subscription)).listFeeds());
    Collections.rotate(feeds, rotationCount.getAndDecrement());
    return feeds;
  }

  Cancellable startTake(ObjectName subscription, TakeHandler handler) {
    SingleTake take = new SingleTake(subscription, handler);
    commands.addTake(take, subscription);
    return take;
  }

  ConsumerWindow openWindow(ObjectName subscription, WindowHandler handler) {
    Window window = new Window(subscription, handler);
    commands.addCharged(window, commands.budget.requests.forHolder(subscription), 0);
    return window;
  }

  /** Ends everything, because the client is closing. */
  void failAll(RequestFailure failure) {
    List.copyOf(windows).forEach(window -> window.fail(failure));
    List.copyOf(readers.values()).forEach(reader -> reader.handleFailure(failure));
  }

  private SubscriptionReader getReader(ObjectName subscription) {
    SubscriptionReader reader = readers.get(subscription);
    if (reader == null) {
      reader =
          new SubscriptionReader(
              subscription, core, commands, router, ended -> readers.remove(subscription, ended));
      readers.put(subscription, reader);
    }
    return reader;
  }

  private final class SingleTake extends RoutedCommand implements Cancellable, TakeHandler {
    private final ObjectName subscription;
    private final TakeHandler handler;
    private @Nullable SubscriptionReader reader;
    private boolean hasEnded;

    SingleTake(ObjectName subscription, TakeHandler handler) {
      super(ClientScheduler.NEVER);
      this.subscription = subscription;
      this.handler = handler;
    }

    @Override
    protected boolean waitsForValue() {
      return true;
    }

    @Override
    void start(Router unused) {
      if (!hasEnded) {
        reader = getReader(subscription);
        reader.addTake(this);
      }
    }

    @Override
    public void cancel() {
      commands.addAction(this::cancelOnLoop);
    }

    void cancelOnLoop() {
      if (reader == null) {
        handleEmpty();
      } else {
        reader.cancelTake(this);
      }
    }

    private void complete(Runnable handlerCall) {
      if (!hasEnded) {
        hasEnded = true;
        commands.complete(this, handlerCall);
      }
    }

    @Override
    public void handleDelivery(DeliveredValue delivery, TakerEpoch epoch) {
      complete(() -> handler.handleDelivery(delivery, epoch));
    }

    @Override
    public void handleDrained() {
      complete(handler::handleDrained);
    }

    @Override
    public void handleEmpty() {
      complete(handler::handleEmpty);
    }

    @Override
    public void handleFailure(RequestFailure failure) {
      complete(() -> handler.handleFailure(failure));
    }

    @Override
    public void fail(RequestFailure failure) {
      handleFailure(failure);
    }
  }

  /** No shard sees all of its deliveries, so it counts them itself and refills with takes. */
  private final class Window extends RoutedCommand implements ConsumerWindow, TakeHandler {
    private final ObjectName subscription;
    private final WindowHandler handler;
    private final ArrayDeque<SingleTake> takes = new ArrayDeque<>();
    private final AtomicInteger releasedCount = new AtomicInteger();
    private int size;
    private int deliveredCount;
    private int cancelledCount;
    private boolean isStarted;
    private boolean isClosing;
    private boolean isClosed;

    Window(ObjectName subscription, WindowHandler handler) {
      super(ClientScheduler.NEVER);
      this.subscription = subscription;
      this.handler = handler;
    }

    @Override
    protected boolean waitsForValue() {
      return true;
    }

    @Override
    void start(Router unused) {
      if (!isClosed) {
        isStarted = true;
        windows.add(this);
        updateTakes();
      }
    }

    @Override
    public void setSize(int newSize) {
      commands.addAction(
          () -> {
            size = isClosing ? 0 : newSize;
            updateTakes();
          });
    }

    @Override
    public void releaseValue(DeliveryId id) {
      if (releasedCount.getAndIncrement() == 0) {
        commands.addAction(
            () -> {
              deliveredCount -= releasedCount.getAndSet(0);
              updateTakes();
            });
      }
    }

    @Override
    public void close() {
      commands.addAction(this::startClosing);
    }

    @Override
    public void fail(RequestFailure failure) {
      stopDemand(() -> handler.handleFailure(failure));
      startClosing();
    }

    private void startClosing() {
      isClosing = true;
      size = 0;
      updateTakes();
    }

    private void stopDemand(Runnable handlerCall) {
      size = 0;
      if (!isClosing) {
        commands.scheduler.callHandler(handlerCall);
      }
    }

    private void updateTakes() {
      int expectedCount = isStarted ? Math.max(0, size - deliveredCount) : 0;
      while (takes.size() < expectedCount) {
        takes.add(new SingleTake(subscription, this));
        takes.getLast().start(router);
      }
      while (takes.size() > expectedCount) {
        cancelledCount++;
        takes.removeLast().cancelOnLoop();
      }
      if (isClosing && !isClosed && cancelledCount == 0) {
        isClosed = true;
        windows.remove(this);
        commands.complete(this, handler::handleClosed);
      }
    }

    /** Returns whether the take that has ended was still expected to get a value. */
    private boolean finishTake() {
      // The reader ends the takes that were not cancelled in their order.
      if (!takes.isEmpty() && takes.getFirst().hasEnded) {
        takes.removeFirst();
        return true;
      }
      cancelledCount--;
      return false;
    }

    @Override
    public void handleDelivery(DeliveredValue delivery, TakerEpoch epoch) {
      finishTake();
      deliveredCount++;
      commands.scheduler.callHandler(() -> handler.handleDelivery(delivery, epoch));
      updateTakes();
    }

    @Override
    public void handleEmpty() {
      finishTake();
      updateTakes();
    }

    @Override
    public void handleDrained() {
      endTake(handler::handleDrained);
    }

    @Override
    public void handleFailure(RequestFailure failure) {
      endTake(() -> handler.handleFailure(failure));
    }

    private void endTake(Runnable handlerCall) {
      if (finishTake()) {
        stopDemand(handlerCall);
      }
      updateTakes();
    }
  }
}
