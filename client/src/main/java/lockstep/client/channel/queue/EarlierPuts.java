package lockstep.client.channel.queue;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lockstep.client.session.Request;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.UnadmittedPuts;

/**
 * The puts that a client started before a transaction, and that their shards may not have admitted.
 * The transaction can take another path to their channels. It must not wait for a channel that it
 * does not use, so it lists them, and its shard refuses a run that puts on one. The demand of a
 * take counts as a put.
 */
public final class EarlierPuts {
  /** {@code areBlocked} tells whether the puts up to {@code number} wait for room. */
  private record Position(ChannelQueue queue, long number, boolean areBlocked) {
    boolean isAdmitted() {
      return queue.isAdmitted(number);
    }
  }

  private final Request transaction;
  private final Map<ObjectName, Position> positions = new LinkedHashMap<>();

  public EarlierPuts(Request transaction) {
    this.transaction = transaction;
  }

  /** Adds the puts that {@code queue} has now. */
  public void addQueue(ChannelQueue queue) {
    positions.put(queue.channel, new Position(queue, queue.listLastOperation(), false));
  }

  /** Returns whether the transaction could still overtake a put on {@code channel}. */
  public boolean containsChannel(ObjectName channel) {
    return positions.containsKey(channel);
  }

  public List<UnadmittedPuts> listUnadmittedPuts() {
    positions.values().removeIf(Position::isAdmitted);
    return positions.values().stream()
        .map(position -> new UnadmittedPuts(position.queue.channel, position.areBlocked))
        .toList();
  }

  /**
   * Runs {@code action} once the puts on {@code channel} are admitted. A transaction that {@code
   * canRequeue} a value there may be what they wait for, so it first tries to pass blocked puts.
   */
  public void followPuts(ObjectName channel, boolean canRequeue, Runnable action) {
    Position position = positions.get(channel);
    if (position == null || position.isAdmitted()) {
      positions.remove(channel);
      action.run();
      return;
    }
    positions.put(channel, new Position(position.queue, position.number, true));
    position.queue.addFollower(
        transaction, position.number, canRequeue && !position.areBlocked, action);
  }

  /** Runs {@code action} once a transaction can list all channels with unadmitted puts. */
  public void awaitListable(Runnable action) {
    positions.values().removeIf(Position::isAdmitted);
    if (positions.size() <= Limits.MAX_TRANSACTION_PUTS) {
      action.run();
      return;
    }
    // Any one channel may be on an unavailable shard.
    int[] excessCount = {positions.size() - Limits.MAX_TRANSACTION_PUTS};
    Runnable countAdmission =
        () -> {
          if (--excessCount[0] == 0) {
            action.run();
          }
        };
    for (Position position : List.copyOf(positions.values())) {
      position.queue.addFollower(transaction, position.number, false, countAdmission);
    }
  }
}
