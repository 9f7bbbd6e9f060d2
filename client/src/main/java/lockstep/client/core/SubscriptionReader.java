package lockstep.client.core;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import lockstep.client.session.ClientScheduler;
import lockstep.client.session.ClientSession;
import lockstep.client.session.CommandQueue;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.TopicName;
import org.jspecify.annotations.Nullable;

/**
 * The takes of one client on one subscription. It keeps as many plain takes on the channels of the
 * partitions, and gives each value that one of them gets to its own oldest take.
 */
final class SubscriptionReader implements FeedReader.Listener {
  /** How long a reader without takes keeps waiting for notices. */
  private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ObjectName name;
  private final ClientCore core;
  private final ClientScheduler scheduler;
  private final Consumer<SubscriptionReader> onUnused;
  private final List<FeedReader> feeds;
  private final TakeDistribution distribution;
  private final Set<TakeHandler> waitingTakes = new LinkedHashSet<>();

  /** They end once no value can be under way for them, and get one that is. */
  private final ArrayDeque<TakeHandler> cancelledTakes = new ArrayDeque<>();

  /** A feed that was deleted or lagged at its last check. No take starts before the next check. */
  private @Nullable FeedReader endedFeed;

  private boolean isDeleted;

  private long lastUseTime;
  private boolean isUpdateScheduled;
  private boolean isRetryScheduled;
  private boolean isLingerScheduled;

  SubscriptionReader(
      ObjectName name,
      ClientCore core,
      CommandQueue commands,
      Router router,
      Consumer<SubscriptionReader> onUnused) {
    this.name = name;
    this.core = core;
    this.onUnused = onUnused;
    scheduler = commands.scheduler;
    feeds =
        requireNonNull(TopicName.parse(name)).listFeeds().stream()
            .map(feed -> new FeedReader(feed, core, commands, router, this))
            .toList();
    distribution = new TakeDistribution(feeds);
  }

  void addTake(TakeHandler take) {
    waitingTakes.add(take);
    handleChange();
  }

  void cancelTake(TakeHandler take) {
    if (waitingTakes.remove(take)) {
      cancelledTakes.add(take);
      handleChange();
    }
  }

  @Override
  public void handleDelivery(DeliveredValue delivery, TakerEpoch epoch) {
    Iterator<TakeHandler> iterator =
        (waitingTakes.isEmpty() ? cancelledTakes : waitingTakes).iterator();
    if (iterator.hasNext()) {
      TakeHandler take = iterator.next();
      iterator.remove();
      distribution.handleDelivery(waitingTakes.size() + cancelledTakes.size(), scheduler.getTime());
      take.handleDelivery(delivery, epoch);
    } else {
      core.submit(
          new Operation.ReturnUnseen(delivery.id()),
          null,
          ClientCore.NO_TIMEOUT,
          ClientSession.IGNORING_HANDLER);
    }
  }

  @Override
  public void handleFailure(RequestFailure failure) {
    endAllTakes(take -> take.handleFailure(failure));
  }

  private void endAllTakes(Consumer<TakeHandler> handlerCall) {
    List<TakeHandler> takes = new ArrayList<>(waitingTakes);
    waitingTakes.clear();
    takes.forEach(handlerCall);
    handleChange();
  }

  private void endCancelledTakes(int keptCount) {
    while (cancelledTakes.size() > keptCount) {
      cancelledTakes.removeLast().handleEmpty();
    }
  }

  @Override
  public void handleEnd(FeedReader feed) {
    if (!feed.isChecking) {
      feed.isChecking = true;
      SubscriptionCheck.checkFeed(core, name, feed.name, ClientCore.NO_TIMEOUT, new Check(feed));
    }
  }

  /** Ends only the takes that started before it, since later ones can follow a seek. */
  private final class Check implements TakeHandler {
    private final FeedReader feed;
    private final List<TakeHandler> earlierTakes = List.copyOf(waitingTakes);

    Check(FeedReader feed) {
      this.feed = feed;
    }

    @Override
    public void handleDelivery(DeliveredValue delivery, TakerEpoch epoch) {
      throw new IllegalStateException("a check takes no value");
    }

    @Override
    public void handleEmpty() {
      feed.isChecking = false;
      endedFeed = feed.equals(endedFeed) ? null : endedFeed;
      handleChange();
    }

    @Override
    public void handleDrained() {
      isDeleted = true;
      endTakes(TakeHandler::handleDrained);
    }

    @Override
    public void handleFailure(RequestFailure failure) {
      isDeleted = false;
      endTakes(take -> take.handleFailure(failure));
    }

    private void endTakes(Consumer<TakeHandler> handlerCall) {
      feed.isChecking = false;
      endedFeed = feed;
      earlierTakes.stream().filter(waitingTakes::remove).toList().forEach(handlerCall);
      handleChange();
    }
  }

  @Override
  public void handleChange() {
    if (!isUpdateScheduled) {
      isUpdateScheduled = true;
      scheduler.loop.execute(this::updateTakes);
    }
  }

  private void updateTakes() {
    isUpdateScheduled = false;
    long now = scheduler.getTime();
    if (endedFeed != null && !waitingTakes.isEmpty()) {
      handleEnd(endedFeed);
    }
    boolean needsRetry =
        distribution.distributeTakes(endedFeed == null ? waitingTakes.size() : 0, now);
    feeds.forEach(FeedReader::releaseNotices);
    endCancelledTakes(distribution.countUnconfirmedCancellations(now));
    if (needsRetry && !isRetryScheduled) {
      isRetryScheduled = true;
      scheduler.loop.schedule(
          TakeDistribution.MIN_WAIT_NANOS,
          () -> {
            isRetryScheduled = false;
            handleChange();
          });
    }
    lastUseTime = now;
    if (waitingTakes.isEmpty() && !isLingerScheduled) {
      isLingerScheduled = true;
      scheduler.loop.schedule(LINGER_NANOS, this::endIfUnused);
    }
  }

  private void endIfUnused() {
    isLingerScheduled = false;
    if (!waitingTakes.isEmpty() || isUpdateScheduled) {
      return;
    } else if (scheduler.getTime() - lastUseTime < LINGER_NANOS / 2) {
      isLingerScheduled = true;
      scheduler.loop.schedule(LINGER_NANOS, this::endIfUnused);
      return;
    }
    feeds.forEach(FeedReader::cancelNoticeWait);
    if ((endedFeed == null || isDeleted) && feeds.stream().allMatch(FeedReader::isIdle)) {
      onUnused.accept(this);
    }
  }
}
