package lockstep.shard.leader;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import lockstep.shard.LinkMessage;
import lockstep.shard.channel.Channel;

/**
 * The transactions that wait for room in one channel. A transaction's turn starts when the writes
 * that parked before it have left, and lasts until the transaction ends or stops probing.
 */
final class TurnQueue {
  record Prober(int shard, long transactionId) {}

  private static final class Turn {
    final Prober prober;

    /** The {@link Channel#getLastParkedNumber} at the first probe. */
    final long lastParkedNumber;

    /** See {@link LinkMessage.Probe#waitRank}. */
    final long waitRank;

    /** Whether the transaction needs no taker, so that none is kept for it. */
    boolean canOverflow;

    boolean hasRecentProbe;

    Turn(Prober prober, long lastParkedNumber, long waitRank) {
      this.waitRank = waitRank;
      this.prober = prober;
      this.lastParkedNumber = lastParkedNumber;
    }
  }

  private final Channel channel;
  private final int logFormatVersion;
  private final Consumer<Prober> replySender;
  private final Map<Prober, Turn> turns = new LinkedHashMap<>();

  // Each turn is in one of these four. An idle one waits for another channel.
  private final Set<Turn> unstartedTurns = new LinkedHashSet<>();
  private final Set<Turn> unansweredTurns = new LinkedHashSet<>();
  private final Set<Turn> answeredTurns = new LinkedHashSet<>();
  private final Set<Turn> idleTurns = new LinkedHashSet<>();

  /** Whether a poll has found no value since a turn was last answered. */
  private boolean hasStarvingPoll;

  /** The started turns without {@link Turn#canOverflow}. */
  private final Set<Turn> turnsNeedingRoom = new LinkedHashSet<>();

  TurnQueue(Channel channel, int logFormatVersion, Consumer<Prober> replySender) {
    this.channel = channel;
    this.logFormatVersion = logFormatVersion;
    this.replySender = replySender;
  }

  int getSize() {
    return turns.size();
  }

  boolean hasTurn(Prober prober) {
    return turns.containsKey(prober);
  }

  int countTurnsNeedingRoom() {
    return turnsNeedingRoom.size();
  }

  int countIdleTurns() {
    return idleTurns.size();
  }

  /**
   * Prepares for a poll that finds no buffered value. Returns whether that has started a turn which
   * only reservations precede, as such a poll passes them for a parked put.
   */
  boolean handleStarvingPoll() {
    hasStarvingPoll = !unansweredTurns.isEmpty();
    Turn turn = unstartedTurns.isEmpty() ? null : unstartedTurns.iterator().next();
    if (turn == null
        || !channel.isUnbuffered()
        || channel.hasParkedValueUpTo(turn.lastParkedNumber)) {
      return false;
    }
    unstartedTurns.remove(turn);
    startTurn(turn);
    return true;
  }

  /** Handles a probe for room in this channel, and returns whether it is new. */
  boolean addProbe(Prober prober, LinkMessage.Probe probe) {
    boolean isNew = !hasTurn(prober);
    Turn turn =
        turns.computeIfAbsent(
            prober, unused -> new Turn(prober, channel.getLastParkedNumber(), probe.waitRank()));
    turn.hasRecentProbe = true;
    turn.canOverflow = probe.hasSeveralPutChannels() && channel.isUnbuffered();
    if (isNew) {
      unstartedTurns.add(turn);
    } else if (!unstartedTurns.contains(turn)) {
      answeredTurns.remove(turn);
      idleTurns.remove(turn);
      startTurn(turn);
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
      if (channel.isUnbuffered()) {
        turnsNeedingRoom.remove(turn);
      }
    }
  }

  /** Returns whether {@code prober} had a turn. */
  boolean removeTurn(Prober prober) {
    Turn turn = turns.remove(prober);
    if (turn != null) {
      List.of(unstartedTurns, unansweredTurns, answeredTurns, idleTurns, turnsNeedingRoom)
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

  /** Starts the turns that are due, and answers one for each unit of room. */
  void advanceTurns() {
    while (!unstartedTurns.isEmpty()) {
      Turn turn = unstartedTurns.iterator().next();
      if (!channel.isClosed() && channel.hasParkedWriteUpTo(turn.lastParkedNumber)) {
        break;
      }
      unstartedTurns.remove(turn);
      startTurn(turn);
    }
    while (!unansweredTurns.isEmpty()) {
      Turn turn = unansweredTurns.iterator().next();
      if (countRoom(turn) <= answeredTurns.size()) {
        break;
      }
      answerTurn(turn);
    }
  }

  private void startTurn(Turn turn) {
    unansweredTurns.add(turn);
    if (turn.canOverflow) {
      turnsNeedingRoom.remove(turn);
    } else {
      turnsNeedingRoom.add(turn);
    }
  }

  private void answerTurn(Turn turn) {
    unansweredTurns.remove(turn);
    answeredTurns.add(turn);
    hasStarvingPoll = false;
    replySender.accept(turn.prober);
  }

  /**
   * Leaves room for the idle turns of older transactions; all channels order those alike, which
   * excludes a deadlock. They never keep the room that a taker needs.
   */
  private long countRoom(Turn turn) {
    long room =
        channel.countTransactionRoom(turn.canOverflow, /* hasTurn= */ true, logFormatVersion);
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
