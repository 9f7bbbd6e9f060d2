package lockstep.client.core;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import lockstep.protocol.DeliveredValue;
import org.jspecify.annotations.Nullable;

/** The takes on one channel that were withdrawn, and for which a value may be under way. */
final class WithdrawnTakes {
  private record DeferredAction(ClientCommand command, long addedCount, Runnable action) {}

  private final ArrayDeque<DeferredAction> deferredActions = new ArrayDeque<>(0);
  private long addedCount;

  /** The values that are still to arrive were matched after this request was sent. */
  private long confirmedSequence;

  private @Nullable Take lastUndoingTake;

  /** Those that have no value, oldest first. */
  private final ArrayDeque<Take> takes = new ArrayDeque<>(0);

  private final List<UnseenValues.Match> matches = new ArrayList<>(0);

  /** The deliveries that the withdrawals are known to have come too late for. */
  private int missedCount;

  /** The expired and the stale polls, until they are answered and their values are settled. */
  int expiredPollCount;

  void addTake(Take take) {
    takes.add(take);
    addedCount++;
  }

  /** Returns the count of takes that have no value. */
  int getSize() {
    return takes.size();
  }

  /** Runs {@code action} once the present takes have ended or asked to undo their deliveries. */
  void deferAction(ClientCommand command, Runnable action) {
    deferredActions.add(new DeferredAction(command, addedCount, action));
  }

  /** Starts the deferred takes of all threads, unless an abandoned take delays them. */
  void startDeferredTakes() {
    if (deferredActions.isEmpty() || hasAbandonedTake()) {
      return;
    }
    Predicate<DeferredAction> isTake = deferred -> deferred.command instanceof Take;
    List<DeferredAction> deferredTakes = deferredActions.stream().filter(isTake).toList();
    deferredActions.removeIf(isTake);
    deferredTakes.forEach(deferred -> deferred.action.run());
  }

  private boolean hasAbandonedTake() {
    return !takes.isEmpty() && !takes.stream().allMatch(Take::isPending);
  }

  void confirmSequence(long sequence) {
    confirmedSequence = sequence;
  }

  /** Returns whether a new take could overtake a value that its own take can no longer accept. */
  boolean delaysTakes() {
    return expiredPollCount > 0 || !deferredActions.isEmpty() || hasAbandonedTake();
  }

  /** A poll has no demand through which it could get an earlier value. */
  boolean delaysPolls() {
    return expiredPollCount > 0
        || !takes.isEmpty()
        || !matches.isEmpty()
        || !deferredActions.isEmpty();
  }

  /**
   * Lets {@code count} of these takes precede the active ones. Otherwise new takes could inherit
   * their values for as long as the channel has a backlog.
   */
  void countMissedWithdrawals(int count) {
    missedCount = Math.min(missedCount + count, takes.size());
  }

  /** Returns false if {@code delivery} is for an active take, or for none. */
  boolean tryMatch(DeliveredValue delivery, TakerEpoch epoch, @Nullable Take activeTake) {
    Take take = takes.peek();
    if (take == null || delivery.id().isPromised()) {
      return false;
    }
    boolean acceptsValue = take.isPending() && take.withdrawalMode == Withdrawable.Mode.ACCEPT;
    // A take that started after the match could have seen a later value delivered elsewhere.
    boolean canPassOn =
        activeTake != null
            && activeTake.firstSequence <= Math.max(confirmedSequence, take.firstSequence);
    if (canPassOn && !acceptsValue && !(take.isPending() && missedCount > 0)) {
      return false;
    }
    takes.remove();
    missedCount = Math.max(missedCount - 1, 0);
    if (acceptsValue) {
      deliverInOrder(take, delivery, epoch);
    } else {
      matches.add(new UnseenValues.Match(take, delivery, epoch));
      lastUndoingTake = take.isPending() ? take : lastUndoingTake;
    }
    return true;
  }

  /** Completes {@code take} after the withdrawn takes that may still get earlier values. */
  void deliverInOrder(Take take, DeliveredValue delivery, TakerEpoch epoch) {
    if (lastUndoingTake == null || !tryAwaitUndo(() -> take.deliverValue(delivery, epoch))) {
      take.deliverValue(delivery, epoch);
    }
  }

  /**
   * Returns false if no take waits for the result of an undo, and otherwise runs {@code action}
   * after it.
   */
  boolean tryAwaitUndo(Runnable action) {
    if (lastUndoingTake == null || !lastUndoingTake.isPending()) {
      lastUndoingTake = null;
      return false;
    }
    lastUndoingTake.runAfterCompletion(action);
    return true;
  }

  /** Ends the oldest takes until {@code maxCount} remain, and tries to undo the matches. */
  void resolveTakes(int maxCount, UnseenValues unseenValues, List<Runnable> dueActions) {
    while (takes.size() > Math.max(maxCount, 0)) {
      takes.remove().complete(TakeHandler::handleEmpty);
    }
    missedCount = Math.min(missedCount, takes.size());
    if (!matches.isEmpty()) {
      List<UnseenValues.Match> batch = List.copyOf(matches);
      matches.clear();
      unseenValues.undoMatches(batch);
    }
    while (expiredPollCount == 0
        && !deferredActions.isEmpty()
        && deferredActions.element().addedCount <= addedCount - takes.size()) {
      dueActions.add(deferredActions.remove().action);
    }
  }

  /** Follows the end of the taker epoch. */
  void endAllTakes() {
    matches.forEach(match -> takes.add(requireNonNull(match.take())));
    matches.clear();
    takes.forEach(take -> take.complete(TakeHandler::handleEmpty));
    takes.clear();
    confirmedSequence = 0;
  }
}
