package lockstep.shard.leader.transaction.origin;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import lockstep.shard.leader.transaction.origin.TransactionState.Cause;
import org.jspecify.annotations.Nullable;

/**
 * The waiting transactions of an origin, by cause and in the order of their arrival. It makes every
 * change of a {@link TransactionState}, so the state alone determines the membership.
 */
final class WaitQueue {
  private final Map<Cause, Long2ObjectLinkedOpenHashMap<RunningTransaction>> queues =
      new EnumMap<>(Cause.class);

  WaitQueue() {
    for (Cause cause : Cause.values()) {
      queues.put(cause, new Long2ObjectLinkedOpenHashMap<>());
    }
  }

  void changeState(RunningTransaction transaction, TransactionState next) {
    TransactionState previous = transaction.state;
    if (!previous.canChangeTo(next)) {
      throw new IllegalStateException(
          transaction.request + " cannot change from " + previous + " to " + next);
    }
    Cause previousCause = previous.getWaitCause();
    Cause nextCause = next.getWaitCause();
    if (previousCause != null) {
      getQueue(previousCause).remove(transaction.id);
    }
    if (nextCause != null) {
      getQueue(nextCause).put(transaction.id, transaction);
    }
    transaction.state = next;
  }

  int getCount(Cause cause) {
    return getQueue(cause).size();
  }

  @Nullable RunningTransaction findTransaction(Cause cause, long id) {
    return getQueue(cause).get(id);
  }

  @Nullable RunningTransaction findFirst(Cause cause) {
    return getCount(cause) == 0 ? null : findTransaction(cause, getQueue(cause).firstLongKey());
  }

  List<RunningTransaction> copyTransactions(Cause cause) {
    return List.copyOf(getQueue(cause).values());
  }

  void moveToLast(Cause cause, RunningTransaction transaction) {
    getQueue(cause).getAndMoveToLast(transaction.id);
  }

  private Long2ObjectLinkedOpenHashMap<RunningTransaction> getQueue(Cause cause) {
    return requireNonNull(queues.get(cause));
  }
}
