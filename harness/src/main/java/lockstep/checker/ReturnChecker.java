package lockstep.checker;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.protocol.ObjectName;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.state.Command;
import lockstep.shard.state.ShardState;

/**
 * Checks that the writes in a pool's log reach the key's next owner, also if {@code force} has made
 * the home forget the move or the return.
 */
final class ReturnChecker {
  private record Move(ObjectName key, int pool, long moveId) {}

  private final Map<ObjectName, Move> lastMovesByKey = new HashMap<>();
  private final Map<Map.Entry<Integer, ObjectName>, Move> movesByPoolAndKey = new HashMap<>();
  private final Set<Move> sentReturns = new HashSet<>();
  private final Set<Move> receivedReturns = new HashSet<>();

  /** Call it for the commands of each log in order, before they are applied to {@code state}. */
  void addCommand(ShardState state, Command command) {
    if (command instanceof Command.MoveBack back) {
      sentReturns.add(movesByPoolAndKey.get(Map.entry(state.shard, back.key())));
    } else if (command instanceof Command.Receive receive) {
      LinkCommand received = receive.encoded().decode();
      if (received instanceof LinkCommand.Adopt adopt) {
        Move move = new Move(adopt.key(), state.shard, adopt.moveId());
        movesByPoolAndKey.put(Map.entry(state.shard, adopt.key()), move);
        lastMovesByKey.merge(
            adopt.key(),
            move,
            (first, second) -> first.moveId() > second.moveId() ? first : second);
      } else if (received instanceof LinkCommand.Return returned) {
        receivedReturns.add(new Move(returned.key(), receive.source(), returned.moveId()));
      }
    }
  }

  void checkMoves(List<ShardState> finalStates) {
    for (Move move : lastMovesByKey.values()) {
      ShardState pool = finalStates.get(move.pool());
      // The chosen copy of the home may have been replaced before the pool released the return.
      boolean isReleased =
          sentReturns.contains(move) && !pool.adoptedKeys.returns.hasReturn(move.key());
      if (!receivedReturns.contains(move)
          && !isReleased
          && !pool.adoptedKeys.getKeys().contains(move.key())
          && !hasReturnInOutbox(pool, move)) {
        throw new ViolationException(
            "a pool's writes survive", "the home never got the object of " + move);
      }
    }
  }

  private static boolean hasReturnInOutbox(ShardState pool, Move move) {
    return pool.links.findUsedLinks().stream()
        .flatMap(link -> link.decodeOutbox().stream())
        .anyMatch(
            command ->
                command instanceof LinkCommand.Return returned
                    && returned.key().equals(move.key()));
  }
}
