package lockstep.shard.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import lockstep.shard.link.Link;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.move.MovedKeys;
import lockstep.shard.transaction.Claim;
import lockstep.shard.transaction.Coordinator;

/**
 * Completes what was in flight when a backup was captured. A <i>resolved</i> state has no session,
 * claim, outbox or moved key, so it has exactly the objects of its home. A restored cluster starts
 * from such states, because it starts at term 1, and so repeats the attempt ids of the original.
 *
 * <p>Call {@link #addOutboxes} for every shard, then {@link #collectMovedKeys}, and then {@link
 * #resolveState} for any shard. Only one state has to be in memory at a time.
 */
public final class BackupResolver {
  /** Loads the captured state of a shard. */
  public interface StateReader {
    ShardState readState(int shard) throws IOException;
  }

  private record PendingDecision(int coordinator, LinkCommand.Replay replay) {}

  private record PendingUpdate(int pool, LinkCommand.Update update) {}

  private final Map<Integer, List<PendingDecision>> decisionsByParticipant = new HashMap<>();
  private final Map<Integer, List<PendingUpdate>> updatesByHome = new HashMap<>();
  private final Set<Integer> usedPools = new TreeSet<>();

  /** The homes that were forced, and may still lack returns that their pools retain. */
  private final Set<Integer> suspendedHomes = new TreeSet<>();

  /** Resolves {@code states}, which has every shard of a backup at its index. */
  public static void resolveStates(List<ShardState> states) {
    BackupResolver resolver = new BackupResolver();
    states.forEach(resolver::addOutboxes);
    resolver.usedPools.forEach(pool -> resolver.collectUpdates(states.get(pool)));
    states.forEach(resolver::resolveState);
  }

  /** Adds the decisions in the outboxes of {@code state}. */
  public void addOutboxes(ShardState state) {
    if (!state.adoptedKeys.getKeys().isEmpty()) {
      usedPools.add(state.shard);
    }
    if (state.movedKeys.isSuspended()) {
      suspendedHomes.add(state.shard);
      IntStream.range(0, MovedKeys.MAX_POOL_COUNT)
          .filter(state.movedKeys::isAwaiting)
          .forEach(usedPools::add);
    }
    for (Link link : state.links.findUsedLinks()) {
      if (!StateRecovery.listUpdates(state, link.getShard()).isEmpty()) {
        usedPools.add(state.shard);
      }
      for (LinkCommand.Replay replay : link.createReplays()) {
        decisionsByParticipant
            .computeIfAbsent(link.getShard(), unused -> new ArrayList<>())
            .add(new PendingDecision(state.shard, replay));
      }
    }
  }

  /** Reads the pools again, and keeps the objects that they have of other homes. */
  public void collectMovedKeys(StateReader reader) throws IOException {
    for (int pool : usedPools) {
      collectUpdates(reader.readState(pool));
    }
  }

  private void collectUpdates(ShardState pool) {
    suspendedHomes.forEach(pool.adoptedKeys.returns::repeatReturns);
    endAttemptsAndAdoptions(pool);
    for (Link link : pool.links.findUsedLinks()) {
      for (LinkCommand command : link.decodeOutbox()) {
        if (command instanceof LinkCommand.Update update) {
          updatesByHome
              .computeIfAbsent(link.getShard(), unused -> new ArrayList<>())
              .add(new PendingUpdate(pool.shard, update));
        }
      }
    }
  }

  /**
   * Ends the sessions of {@code state}, commits the attempts that had executed, aborts the others,
   * and returns every moved key to its home.
   */
  public void resolveState(ShardState state) {
    endAttemptsAndAdoptions(state);
    receiveMovedKeys(state);
    state.adoptedKeys.returns.clear();
    state.links.clearLinks();
  }

  private void endAttemptsAndAdoptions(ShardState state) {
    StateRecovery.closeSessions(state);
    for (PendingDecision decision : decisionsByParticipant.getOrDefault(state.shard, List.of())) {
      StateRecovery.applyCommand(state, decision.coordinator(), decision.replay());
    }
    for (Claim claim : state.claims.copyClaims()) {
      state.participant.withdrawClaim(claim.getCoordinator(), claim.getId());
    }
    for (Coordinator.WithheldResult result : List.copyOf(state.coordinator.getWithheldResults())) {
      state.coordinator.completeWithheldRequest(result.attemptId());
    }
    state.adoptedKeys.moveAllBack(state.channels.delays.getClockMillis());
  }

  /** Acts as after a forced recovery of {@code home}, whose pools then report no key. */
  private void receiveMovedKeys(ShardState home) {
    for (int pool = 0; pool < MovedKeys.MAX_POOL_COUNT; pool++) {
      home.movedKeys.awaitReport(pool);
    }
    home.movedKeys.suspend();
    for (PendingUpdate pending : updatesByHome.getOrDefault(home.shard, List.of())) {
      home.movedKeys.applyCommand(pending.pool(), pending.update());
    }
    for (int pool = 0; pool < MovedKeys.MAX_POOL_COUNT; pool++) {
      if (home.movedKeys.isAwaiting(pool)) {
        home.movedKeys.applyCommand(pool, new LinkCommand.ReportKeys(List.of()));
      }
    }
  }
}
