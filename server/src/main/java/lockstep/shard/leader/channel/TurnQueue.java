package lockstep.shard.leader.channel;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.shard.LinkMessage;
import lockstep.shard.channel.Channel;
import lockstep.shard.leader.term.Term;
import lockstep.shard.state.Command;

/**
 * The transactions that wait for room in one channel. A transaction's turn starts when the writes
 * that parked before it have left, and lasts until the transaction ends or stops probing. The queue
 * logs how many turns have started, so that later puts leave room for them.
 */
final class TurnQueue {
  record Prober(int shard, long transactionId) {}

  private static final class Turn {
    final Prober prober;

    /** The {@link Channel#getLastParkedNumber} at the first probe. */
    final long lastParkedNumber;

    /** See {@link LinkMessage.Probe#waitRank}. */
    final long waitRank;

    boolean hasRecentProbe;

    Turn(Prober prober, long lastParkedNumber, long waitRank) {
      this.waitRank = waitRank;
      this.prober = prober;
      this.lastParkedNumber = lastParkedNumber;
    }
  }

  private final Term term;
  private final Channel channel;
  private final ProbeResponder responder;
  private final Map<Prober, Turn> turns = new LinkedHashMap<>();

  // Each turn is in one of these four. An idle one waits for another channel.
  private final Set<Turn> unstartedTurns = new LinkedHashSet<>();
  private final Set<Turn> unansweredTurns = new LinkedHashSet<>();
  private final Set<Turn> answeredTurns = new LinkedHashSet<>();
  private final Set<Turn> idleTurns = new LinkedHashSet<>();

  /** Whether a poll has found no value since a turn was last answered. */
  private boolean hasStarvingPoll;

  /** Whether a poll has found neither a value nor a parked put since the last update. */
  private boolean hasEmptyPoll;

  private boolean isUpdateScheduled;

  TurnQueue(Term term, ProbeResponder responder, Channel channel) {
    this.channel = channel;
    this.term = term;
    this.responder = responder;
  }

  int getSize() {
    return turns.size();
  }

  boolean hasTurn(Prober prober) {
    return turns.containsKey(prober);
  }

  /** Must precede a poll, so that idle turns do not starve a taker that never waits. */
  void recordPoll() {
    if (!channel.hasQueuedValue()) {
      hasStarvingPoll = !unansweredTurns.isEmpty();
      hasEmptyPoll |= !channel.hasValue();
      scheduleUpdate();
    }
  }

  /** Handles a probe for room in this channel, and returns whether it is new. */
  boolean addProbe(Prober prober, LinkMessage.Probe probe) {
    boolean isNew = !hasTurn(prober);
    Turn turn =
        turns.computeIfAbsent(
            prober, unused -> new Turn(prober, channel.getLastParkedNumber(), probe.waitRank()));
    turn.hasRecentProbe = true;

    if (isNew) {
      unstartedTurns.add(turn);
    } else if (!unstartedTurns.contains(turn)) {
      answeredTurns.remove(turn);
      idleTurns.remove(turn);
      unansweredTurns.add(turn);
      // A transaction that was answered earlier may never use its room.
      if (countRoom(turn) > 0) {
        answerTurn(turn);
      }
    }
    return isNew;
  }

  /** Keeps the turn, if any, of a transaction that now waits for another channel. */
  void renewTurn(Prober prober) {
    Turn turn = turns.get(prober);
    if (turn != null && !unstartedTurns.contains(turn)) {
      turn.hasRecentProbe = true;
      answeredTurns.remove(turn);
      unansweredTurns.remove(turn);
      idleTurns.add(turn);
    }
  }

  /** Returns whether {@code prober} had a turn. */
  boolean removeTurn(Prober prober) {
    Turn turn = turns.remove(prober);
    if (turn != null) {
      List.of(unstartedTurns, unansweredTurns, answeredTurns, idleTurns)
          .forEach(group -> group.remove(turn));
    }
    return turn != null;
  }

  /** Removes the turns that had no probe since the last call. */
  void expireTurns() {
    for (Turn turn : List.copyOf(turns.values())) {
      if (!turn.hasRecentProbe) {
        removeTurn(turn.prober);
      }
      turn.hasRecentProbe = false;
    }
  }

  /** Must follow each change of the channel or of the turns. A listener may call it. */
  void scheduleUpdate() {
    if (!isUpdateScheduled) {
      isUpdateScheduled = true;
      term.scheduleUrgently(this::updateTurns);
    }
  }

  private void updateTurns() {
    isUpdateScheduled = false;
    advanceTurns();
    int count = channel.isClosed() ? 0 : countRoomToKeep();
    hasEmptyPoll = false;
    if (count != channel.getTurnCount() && responder.isExisting(channel)) {
      term.appendCommand(new Command.SetTurnCount(channel.getName(), count));
    }
  }

  /**
   * The count is at most the buffer size, so that other puts still reach a waiting taker. Without
   * parked writes, only idle turns need protection. After an empty poll, they leave one unit for a
   * parked reservation, which has no value to poll. The change of the count causes the next update,
   * which restores it.
   */
  private int countRoomToKeep() {
    boolean hasParkedWrite = channel.getParkedWriteCount() > 0;
    int count = hasParkedWrite ? turns.size() - unstartedTurns.size() : idleTurns.size();
    boolean yieldsRoom = hasEmptyPoll && hasParkedWrite && count == idleTurns.size();
    return Math.min(count, channel.getBufferSize() - (yieldsRoom ? 1 : 0));
  }

  /** Starts the turns that are due, and answers one for each unit of room. */
  private void advanceTurns() {
    while (!unstartedTurns.isEmpty()) {
      Turn turn = unstartedTurns.iterator().next();
      if (!channel.isClosed() && channel.hasParkedWriteUpTo(turn.lastParkedNumber)) {
        break;
      }
      unstartedTurns.remove(turn);
      unansweredTurns.add(turn);
    }
    while (!unansweredTurns.isEmpty()) {
      Turn turn = unansweredTurns.iterator().next();
      if (countRoom(turn) <= answeredTurns.size()) {
        break;
      }
      answerTurn(turn);
    }
  }

  private void answerTurn(Turn turn) {
    unansweredTurns.remove(turn);
    answeredTurns.add(turn);
    hasStarvingPoll = false;
    responder.sendReply(turn.prober, channel.getName());
  }

  /**
   * Leaves room for the idle turns of older transactions; all channels order those alike, which
   * excludes a deadlock. They never keep the room that a taker needs.
   */
  private long countRoom(Turn turn) {
    long room = channel.countTransactionRoom(/* hasTurn= */ true);
    int maxKeptRoom =
        channel.getBufferSize() - (hasStarvingPoll || channel.hasStarvingAwait() ? 1 : 0);
    return room <= 0 || maxKeptRoom <= 0 || idleTurns.isEmpty()
        ? room
        : room
            - idleTurns.stream()
                .filter(idle -> idle.waitRank < turn.waitRank)
                .limit(Math.min(room, maxKeptRoom))
                .count();
  }
}
