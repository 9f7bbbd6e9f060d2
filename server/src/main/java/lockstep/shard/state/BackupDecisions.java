package lockstep.shard.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import lockstep.shard.link.Link;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.transaction.Claim;
import lockstep.shard.transaction.Coordinator;

/**
 * The decisions that were in outboxes when a backup was captured. A restored cluster starts at term
 * 1, and so repeats the attempt ids of the original. It therefore starts from states in which every
 * attempt has ended.
 */
public final class BackupDecisions {
  private record PendingDecision(int coordinator, LinkCommand.Replay replay) {}

  private final Map<Integer, List<PendingDecision>> decisionsByParticipant = new HashMap<>();
  private boolean hasMovedKeys;

  /** Adds the decisions in the outboxes of {@code state}. */
  public void addOutboxes(ShardState state) {
    hasMovedKeys |=
        !state.movedKeys.getKeys().isEmpty()
            || !state.adoptedKeys.getKeys().isEmpty()
            || state.movedKeys.isAwaitingAnyPool();
    for (Link link : state.links.findUsedLinks()) {
      hasMovedKeys |= !StateRecovery.listUpdates(state, link.getShard()).isEmpty();
      for (LinkCommand.Replay replay : link.createReplays()) {
        decisionsByParticipant
            .computeIfAbsent(link.getShard(), unused -> new ArrayList<>())
            .add(new PendingDecision(state.shard, replay));
      }
    }
  }

  /**
   * Ends the sessions of {@code state}, commits the attempts that had executed, and aborts the
   * others. {@link #addOutboxes} must have been called for every shard of the backup.
   */
  public void prepareRestore(ShardState state) {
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

    if (hasMovedKeys) {
      clearLinksWithMoves(state);
    } else {
      state.links.clearLinks();
    }
  }

  /** As after a forced recovery, the shards agree on the owners of their keys once they run. */
  private static void clearLinksWithMoves(ShardState state) {
    List<List<LinkCommand>> updatesByHome =
        IntStream.range(0, state.shardCount)
            .mapToObj(home -> StateRecovery.listUpdates(state, home))
            .toList();
    state.links.clearLinks();
    for (int shard = 0; shard < state.shardCount; shard++) {
      if (shard != state.shard) {
        StateRecovery.reconcileMoves(state, shard, updatesByHome.get(shard));
      }
    }
    state.movedKeys.suspend();
  }
}
