package lockstep.shard.state;

import java.util.List;
import lockstep.shard.link.Epochs;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.session.Session;
import lockstep.shard.transaction.Claim;
import lockstep.storage.LostRange;
import lockstep.wire.FormatVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The changes that turn an old copy of a shard's state into one that can serve again. */
public final class StateRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateRecovery.class);

  private StateRecovery() {}

  /** Ends every session: requests are cancelled, and held deliveries return to their channels. */
  static void closeSessions(ShardState state) {
    // Otherwise a returned value would go to the next session, and count as failed once more.
    state.channels.cancelAllDemand();
    for (Session session : List.copyOf(state.sessions.getSessions())) {
      new Command.CloseSession(session.getId()).applyTo(state);
    }
  }

  /** Continues {@code state}, which may lack committed entries, in the unused {@code epoch}. */
  public static void startEpoch(ShardState state, int epoch) {
    closeSessions(state);
    state.topics.catalog.dropDeletions();
    restartLinks(state, epoch);
  }

  /** Implements {@link lockstep.shard.StateMachine#dropBlocks}. */
  public static void dropBlocks(ShardState state, LostRange range, int clusterVersion) {
    if (clusterVersion >= FormatVersion.VERSION_5) {
      state.version = Math.max(state.version, FormatVersion.VERSION_5);
      state.topics.dropBlocks(range);
    } else {
      state.topics.dropSegment(range.segmentId());
    }
  }

  /** Moves the links of {@code state}, and the ids that others can hold, to {@code epoch}. */
  static void restartLinks(ShardState state, int epoch) {
    long base = Epochs.getBase(epoch);
    state.sessions.advanceIds(base);
    state.channels.advanceIds(base);
    state.topics.advanceSegmentIds(base);
    state.watches.advanceVersions(base);
    state.links.setOwnEpoch(epoch);
    for (int shard = 0; shard < state.shardCount; shard++) {
      if (shard != state.shard) {
        restartLink(state, shard, epoch);
      }
    }
    state.movedKeys.suspend();
    state.access.setConfirmed(false);
  }

  /** Starts the link to {@code shard} again, and makes both shards agree on their moves. */
  static void restartLink(ShardState state, int shard, int epoch) {
    List<LinkCommand> updates = listUpdates(state, shard);
    state.links.getLink(shard).restart(epoch);
    // The report repeats the returns, also those that have left the outbox.
    updates.stream()
        .filter(command -> !(command instanceof LinkCommand.Return))
        .forEach(command -> state.links.sendCommand(shard, command));
    state.adoptedKeys.reportKeys(shard);
    state.movedKeys.awaitReport(shard);
  }

  /** Returns the writes and keys on their way to {@code home}, which may exist nowhere else. */
  static List<LinkCommand> listUpdates(ShardState state, int home) {
    return state.links.getLink(home).decodeOutbox().stream()
        .filter(LinkCommand.Update.class::isInstance)
        .toList();
  }

  /** Applies a command that the restart of a link put in the outbox of {@code source}. */
  static void applyCommand(ShardState state, int source, LinkCommand.Recovery command) {
    if (command instanceof LinkCommand.Replay replay) {
      replayDecision(state, source, replay.decision());
      return;
    }
    for (Claim claim : state.claims.copyClaims()) {
      if (claim.getCoordinator() == source) {
        state.participant.withdrawClaim(source, claim.getId());
      }
    }
  }

  private static void replayDecision(ShardState state, int source, LinkCommand.Decision decision) {
    if (!isClaimed(state, source, decision)) {
      return;
    } else if (state.participant.canApply(source, decision.apply())) {
      state.participant.applyDecision(source, decision);
    } else {
      LOGGER.error(
          "shard {}: dropping its part of a transaction that shard {} committed, because the writes"
              + " to {} do not match the stored values",
          state.shard,
          source,
          decision.apply().effects().listWrittenKeys());
    }
  }

  /**
   * Returns whether the attempt still holds everything that it changes. If not, it has either been
   * applied, or its earlier steps are lost and other transactions may have used its keys since.
   */
  private static boolean isClaimed(ShardState state, int source, LinkCommand.Decision decision) {
    LinkCommand.Apply apply = decision.apply();
    Claim claim = state.claims.findClaim(source, apply.attemptId());
    // A late copy of the proposal can have made a new claim, which is then above the position.
    if (claim == null || claim.getLowestPosition() > decision.position()) {
      return false;
    }
    Footprint footprint = claim.getFootprint();
    return footprint.deliveries().containsAll(apply.effects().acknowledgements())
        && footprint.keys().containsAll(apply.effects().listWrittenKeys());
  }
}
