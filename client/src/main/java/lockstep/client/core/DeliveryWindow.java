package lockstep.client.core;

import java.util.Objects;
import java.util.function.Consumer;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.client.session.ClientScheduler;
import lockstep.client.session.CommandQueue;
import lockstep.client.session.LoopAction;
import lockstep.client.session.Request;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * A consumer's standing demand on a channel. The shard keeps up to its size of deliveries held, and
 * replaces each that ends without a request. The public methods are thread-safe.
 *
 * <p>The size of a value is unknown until it arrives. One that finds the budget full is given back,
 * and the window then grows again from 0 as far as the budget has room.
 */
public final class DeliveryWindow extends RoutedCommand implements ConsumerWindow {
  private final CommandQueue commands;
  private final WindowHandler handler;
  private final ClientMemoryBudget.Share memory;
  final ObjectName channel;
  private @Nullable ShardSession session;
  private @Nullable Takers takers;
  private int id;

  /** What the consumer has asked for, and what the shard has been told in this taker epoch. */
  private int size;

  private int submittedSize;

  /** The largest size for which the budget has had room. */
  private long budgetSize;

  /** The copies of a promised value that the consumer has not released. */
  private int promisedCount;

  /**
   * The session's requests from this sequence number on were sent after the last {@link #setSize}.
   */
  private long firstSequence;

  /** The last submitted size, until it is answered. */
  private @Nullable Request pendingRequest;

  private long budgetDeadline = ClientScheduler.NEVER;
  private int lastValueBytes;

  /** Whether {@link #size} and {@link #submittedSize} have ever been positive. */
  private boolean hasHadSize;

  private boolean hasSubmittedSize;
  private boolean isGivingBack;
  private boolean isRetryScheduled;
  private boolean isClosing;
  private boolean isClosed;

  DeliveryWindow(CommandQueue commands, ObjectName channel, WindowHandler handler) {
    super(ClientScheduler.NEVER);
    this.commands = commands;
    this.channel = channel;
    this.handler = handler;
    memory = commands.budget.deliveries.forHolder(channel);
  }

  /** Sets how many deliveries may be held. It precedes the operations that are submitted later. */
  @Override
  public void setSize(int newSize) {
    commands.addAction(
        () -> {
          size = isClosing ? 0 : newSize;
          firstSequence = takers == null ? 0 : takers.session.getNextSequence();
          submitSize();
          if (size > 0 && !hasHadSize && session != null) {
            // Later sizes depend on the handlers, so the application cannot know when they apply.
            hasHadSize = true;
            session.channels.startTake(new LoopAction(() -> {}, failure -> {}), channel, () -> {});
          }
        });
  }

  /** Frees the unit of a promised value, whose end the shard does not see. */
  @Override
  public void releaseValue(DeliveryId delivery) {
    if (delivery.isPromised()) {
      commands.addAction(
          () -> {
            promisedCount--;
            submitSize();
          });
    }
  }

  /** Ends the demand. Values that are under way precede {@link WindowHandler#handleClosed}. */
  @Override
  public void close() {
    commands.addAction(this::startClosing);
  }

  @Override
  protected boolean waitsForValue() {
    return true;
  }

  @Override
  void start(Router router) {
    ShardSession owner = router.getShard(channel).getSession();
    session = owner;
    owner.channels.startInOrder(this, channel, () -> joinTakers(owner));
  }

  private void joinTakers(ShardSession owner) {
    if (owner.requests.isClosing()) {
      fail(RequestFailure.CLIENT_CLOSED);
    } else if (!isClosed) {
      takers = owner.takers;
      id = takers.addWindow(this);
      firstSequence = owner.requests.getNextSequence();
      submitSize();
    }
  }

  /** A window that has not joined its session, or whose client is closing, ends. */
  @Override
  public void fail(RequestFailure failure) {
    stopDemand(windowHandler -> windowHandler.handleFailure(failure));
    if (takers == null || takers.session.isClosing()) {
      startClosing();
    }
  }

  private void stopDemand(Consumer<WindowHandler> handlerCall) {
    size = 0;
    submitSize();
    if (!isClosing) {
      commands.scheduler.callHandler(() -> handlerCall.accept(handler));
    }
  }

  private void startClosing() {
    isClosing = true;
    size = 0;
    submitSize();
    if (takers == null) {
      finishClosing();
    }
  }

  private void finishClosing() {
    if (!isClosed) {
      isClosed = true;
      commands.complete(this, handler::handleClosed);
    }
  }

  /** Tells the shard the size that the consumer and the budget allow, if that has changed. */
  private void submitSize() {
    if (takers == null || isClosed) {
      return;
    }
    if (size > budgetSize && !isGivingBack && !isRetryScheduled) {
      growBudgetSize();
    }
    int newSize = Math.max((int) Math.min(size, budgetSize) - promisedCount, 0);
    if (newSize != submittedSize) {
      submitOperation(takers, newSize);
    }
    if (isClosing && pendingRequest == null) {
      takers.removeWindow(id);
      finishClosing();
    }
  }

  private void submitOperation(Takers owner, int newSize) {
    Operation operation = new Operation.SetWindow(channel, owner.getEpochNumber(), id, newSize);
    submittedSize = newSize;
    if (pendingRequest != null && pendingRequest.isUnsent()) {
      pendingRequest.setOperation(operation);
    } else {
      SizeHandler sizeHandler = new SizeHandler(/* isFirst= */ !hasSubmittedSize);
      if (!hasSubmittedSize) {
        hasSubmittedSize = true;
        owner.addStartingWindow(channel);
      }
      sizeHandler.request = owner.session.submitBound(operation, sizeHandler);
      // A closing session refuses the request at once.
      pendingRequest = sizeHandler.request.isHandlerPending() ? sizeHandler.request : null;
    }
  }

  private final class SizeHandler implements ResultHandler {
    private final boolean isFirst;
    @Nullable Request request;

    SizeHandler(boolean isFirst) {
      this.isFirst = isFirst;
    }

    @Override
    public void handleResult(Result result) {
      boolean isLast = finishRequest();
      if (isLast && submittedSize > 0 && result instanceof Result.Failed failed) {
        stopDemand(
            failed.kind() == FailureKind.NOT_FOUND
                ? WindowHandler::handleDrained
                : windowHandler ->
                    windowHandler.handleFailure(RequestFailure.createRefused(failed)));
      } else {
        submitSize();
      }
    }

    /** The session has ended, which resets all demand. */
    @Override
    public void handleFailure(RequestFailure failure) {
      if (finishRequest()) {
        submitSize();
      }
    }

    private boolean finishRequest() {
      if (isFirst) {
        Objects.requireNonNull(takers).removeStartingWindow(channel);
      }
      if (request == null || !request.equals(pendingRequest)) {
        return false;
      }
      pendingRequest = null;
      isGivingBack = false;
      return true;
    }
  }

  private void growBudgetSize() {
    budgetSize = Math.min(budgetSize + memory.countFreeItems(lastValueBytes), size);
    long now = commands.scheduler.getTime();
    budgetDeadline =
        budgetSize > 0
            ? ClientScheduler.NEVER
            : Math.min(budgetDeadline, now + TakeQueue.BUDGET_TIMEOUT_NANOS);
    if (size > budgetSize) {
      isRetryScheduled = true;
      commands.scheduler.loop.schedule(TakeQueue.BUDGET_RETRY_NANOS, this::retryGrowth);
    }
  }

  private void retryGrowth() {
    isRetryScheduled = false;
    boolean isOverdue = size > 0 && commands.scheduler.getTime() >= budgetDeadline;
    RequestFailure refusal = isOverdue ? memory.findRefusal() : null;
    if (refusal != null || size == 0) {
      budgetDeadline = ClientScheduler.NEVER;
    }
    if (refusal != null) {
      fail(refusal);
    } else {
      submitSize();
    }
  }

  /** Returns false if {@code delivery} must go back. */
  boolean acceptDelivery(DeliveredValue delivery, TakerEpoch epoch) {
    lastValueBytes = delivery.value().length;
    if (delivery.id().isPromised()) {
      promisedCount++;
      submittedSize = Math.max(submittedSize - 1, 0);
    } else if (isGivingBack || memory.isFull()) {
      // The values under way go back too, or they would pass this one.
      budgetSize = 0;
      isGivingBack = true;
      submitSize();
      isGivingBack = pendingRequest != null;
      return false;
    }
    try {
      handler.handleDelivery(delivery, epoch);
    } catch (RuntimeException e) {
      commands.scheduler.reportHandlerException(e);
    }
    return true;
  }

  /** As {@link TakeQueue#handleDrained}. A window that was set later is submitted again. */
  void handleDrained(long nextSequence) {
    commands.scheduler.callHandler(handler::handleEndNotice);
    if (size > 0 && firstSequence < nextSequence) {
      stopDemand(WindowHandler::handleDrained);
    } else {
      resubmitSize();
    }
  }

  /**
   * Follows each reattachment too. The shard resends no promised value, which may have used a unit,
   * and no notice of a deletion that a {@link Operation.CancelDemand} has followed.
   */
  void resubmitSize() {
    if (takers != null && submittedSize > 0) {
      submitOperation(takers, submittedSize);
    }
  }

  /** All of the window precedes the requests of the next session. */
  void handleSessionEnded() {
    firstSequence = 0;
  }

  /** Follows the end of the taker epoch, after which the shard has no window and sends no value. */
  void resetDemand() {
    submittedSize = 0;
    pendingRequest = null;
    isGivingBack = false;
    submitSize();
  }
}
