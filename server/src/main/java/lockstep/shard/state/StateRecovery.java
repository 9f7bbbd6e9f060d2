package lockstep.shard.state;

import java.util.List;
import lockstep.shard.link.Effects;
import lockstep.shard.link.Epochs;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.session.Session;
import lockstep.shard.transaction.Claim;

/** The changes that turn an old copy of a shard's state into one that can serve again. */
public final class StateRecovery {
  private StateRecovery() {}

  /** Ends every session: attempts are cancelled, and held deliveries return to their channels. */
  public static void closeSessions(ShardState state) {
    // Otherwise a returned value would go to the next session, and count as failed once more.
    state.channels.cancelAllDemand();
    for (Session session : List.copyOf(state.sessions.getSessions())) {
      new Command.CloseSession(session.getId()).applyTo(state);
    }
  }

  /** Continues {@code state}, which may lack committed entries, in the unused {@code epoch}. */
  public static void startEpoch(ShardState state, int epoch) {
    closeSessions(state);
    withdrawWaitingClaims(state);
    long base = Epochs.getBase(epoch);
    state.sessions.advanceIds(base);
    state.channels.advanceIds(base);
    state.watches.advanceVersions(base);
    state.coordinator.advanceIds(base);
    state.links.setOwnEpoch(epoch);
    for (int shard = 0; shard < state.shardCount; shard++) {
      if (shard != state.shard) {
        state.links.getLink(shard).restart(epoch);
      }
    }
  }

  /**
   * A lost entry may have released such a claim. If it were released again after a new write to its
   * keys, its replayed effects would overwrite that write.
   */
  private static void withdrawWaitingClaims(ShardState state) {
    for (Claim claim : state.claims.findRemoteClaims().sorted(Claim.ORDER).toList()) {
      if (!claim.isReleased()) {
        state.participant.withdrawClaim(claim.getCoordinator(), claim.getAttemptId());
      }
    }
  }

  /** Applies a command that {@link Link#restart} put in the outbox of {@code source}. */
  static void applyCommand(ShardState state, int source, LinkCommand.Recovery command) {
    if (command instanceof LinkCommand.Replay replay) {
      if (canReplay(state, source, replay.apply())) {
        state.participant.applyCommand(source, replay.apply());
      }
      return;
    }
    long[] attemptIds =
        state.claims.findClaims(source).stream().mapToLong(Claim::getAttemptId).sorted().toArray();
    for (long attemptId : attemptIds) {
      state.participant.applyCommand(source, new LinkCommand.Apply(attemptId, Effects.NONE, null));
    }
  }

  /**
   * Returns whether the attempt still holds everything that it changes. If not, it has either been
   * applied, or its earlier steps are lost and other transactions may have used its keys since.
   */
  private static boolean canReplay(ShardState state, int source, LinkCommand.Apply apply) {
    Claim claim = state.claims.findClaim(source, apply.attemptId());
    if (claim == null || !state.participant.canApply(source, apply)) {
      return false;
    }
    Footprint footprint = claim.getFootprint();
    return footprint.deliveries().containsAll(apply.effects().acknowledgements())
        && apply.effects().writes().stream()
            .allMatch(write -> footprint.keys().contains(write.name()));
  }
}
