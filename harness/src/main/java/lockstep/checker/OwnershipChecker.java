package lockstep.checker;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ShardMap;
import lockstep.protocol.StoredObject;
import lockstep.shard.link.Link;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.move.MovedKeys;
import lockstep.shard.state.Command;
import lockstep.shard.state.ShardState;
import org.jspecify.annotations.Nullable;

/** Checks that each key has one owner. That holds also after a recovery that has lost writes. */
public final class OwnershipChecker {
  private static final String GUARANTEE = "one owner";

  private OwnershipChecker() {}

  /** Checks that each shard granted and wrote only keys that it owned. */
  public static void checkLogs(List<ShardLog> logs) {
    List<ShardState> states = new ArrayList<>();
    ReturnChecker returns = new ReturnChecker();
    for (ShardLog log : logs) {
      ShardState state = log.createFirstState();
      for (ShardLog.Step step : log.steps()) {
        if (step instanceof ShardLog.LoggedCommand logged) {
          checkCommand(state, logged.command());
          returns.addCommand(state, logged.command());
        }
        step.applyTo(state);
      }
      states.add(state);
    }
    checkTables(states);
    returns.checkMoves(states);
  }

  private static void checkCommand(ShardState state, Command command) {
    List<ObjectName> keys = List.of();
    if (command instanceof Command.Grant grant) {
      keys = grant.proposal().footprint().keys();
    } else if (command instanceof Command.Execute execute) {
      keys = execute.execution().localEffects().listWrittenKeys();
    } else if (command instanceof Command.Commit commit) {
      keys = commit.outcome().effects().listWrittenKeys();
    } else if (command instanceof Command.Swap swap) {
      keys = List.of(swap.name());
    }
    for (ObjectName key : keys) {
      if (!ownsKey(state, key)) {
        throw new ViolationException(
            GUARANTEE, "shard %d logged %s without owning %s".formatted(state.shard, command, key));
      }
    }
  }

  private static int getHome(ShardState state, ObjectName key) {
    return new ShardMap(state.shardCount).getOwner(key);
  }

  private static boolean ownsKey(ShardState state, ObjectName key) {
    return getHome(state, key) == state.shard
        ? !state.movedKeys.isSuspended() && state.movedKeys.findPool(key) == MovedKeys.NOT_MOVED
        : state.adoptedKeys.isOwned(key);
  }

  /** Checks that {@code states}, which a restore has resolved, have no moved key. */
  public static void checkKeysAreHome(List<ShardState> states) {
    for (ShardState state : states) {
      if (!state.movedKeys.getKeys().isEmpty() || !state.adoptedKeys.getKeys().isEmpty()) {
        throw new ViolationException(GUARANTEE, "shard " + state.shard + " keeps a moved key");
      }
    }
    checkTables(states);
  }

  /** Returns the object of {@code key} on its owner. No key may be in transit. */
  public static @Nullable StoredObject findObject(List<ShardState> states, ObjectName key) {
    return states.stream()
        .filter(state -> ownsKey(state, key))
        .findFirst()
        .orElseThrow()
        .objects
        .findObject(key);
  }

  /** A key may have no owner while an outbox has its move. */
  private static void checkTables(List<ShardState> states) {
    Set<ObjectName> movedKeys = new TreeSet<>();
    Set<ObjectName> sentKeys = new HashSet<>();
    for (ShardState state : states) {
      if (state.movedKeys.isAwaitingAnyPool()) {
        throw new ViolationException(GUARANTEE, "shard " + state.shard + " awaits a report");
      }
      movedKeys.addAll(state.movedKeys.getKeys());
      movedKeys.addAll(state.adoptedKeys.getKeys());
      for (Link link : state.links.findUsedLinks()) {
        for (LinkCommand command : link.decodeOutbox()) {
          if (command instanceof LinkCommand.Adopt adopt) {
            sentKeys.add(adopt.key());
          } else if (command instanceof LinkCommand.Return returned) {
            sentKeys.add(returned.key());
          }
        }
      }
    }
    for (ObjectName key : movedKeys) {
      List<Integer> owners =
          states.stream().filter(state -> ownsKey(state, key)).map(state -> state.shard).toList();
      int pool = states.get(getHome(states.get(0), key)).movedKeys.findPool(key);
      if (!owners.equals(List.of(pool)) && !(owners.isEmpty() && sentKeys.contains(key))) {
        throw new ViolationException(
            GUARANTEE,
            "%s has owners %s, and its home records pool %d".formatted(key, owners, pool));
      }
    }
  }
}
