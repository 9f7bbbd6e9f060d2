package lockstep.shard.legacy;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import lockstep.protocol.ShardMap;
import lockstep.shard.legacy.LegacyClaims.Claim;
import lockstep.shard.legacy.LegacyClaims.ClaimKey;
import lockstep.shard.legacy.LegacyCommand.AttemptStep;
import lockstep.shard.legacy.LegacyCommand.BeginAttempt;
import lockstep.shard.legacy.LegacyCommand.CancelAttempt;
import lockstep.shard.legacy.LegacyCommand.ExecuteAttempt;
import lockstep.shard.legacy.LegacyCommand.ExtendAttempt;
import lockstep.shard.legacy.LegacyCommand.GrantAttempt;
import lockstep.shard.legacy.LegacyCommand.LinkPosition;
import lockstep.shard.legacy.LegacyCommand.YieldAttempt;
import lockstep.shard.legacy.LegacyLinkCommand.Extend;
import lockstep.shard.legacy.LegacyLinkCommand.Propose;
import lockstep.shard.legacy.LegacyLinkCommand.Step;
import lockstep.shard.legacy.LegacyLinkCommand.Yield;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.RoutedFootprint;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.shard.state.ShardState;
import lockstep.wire.Codec;

/** Applies the transaction steps of format 1, which logged an attempt before it executed. */
final class LegacyAttempts {
  private record Attempt(
      long attemptId, long sessionId, long sequence, List<Integer> participants) {}

  private record ResultImage(
      long attemptId,
      long sessionId,
      long sequence,
      LegacyResult result,
      List<LinkPosition> putPositions) {}

  private final ShardState state;
  private final LegacyChannels channels;
  private final LegacyClaims claims;
  private final LegacyLinks links;
  private final LegacyTransactions transactions;
  private final Map<Long, Attempt> attempts = new TreeMap<>();
  private long lastAttemptId;

  LegacyAttempts(
      ShardState state,
      LegacyChannels channels,
      LegacyClaims claims,
      LegacyLinks links,
      LegacyTransactions transactions) {
    this.state = state;
    this.channels = channels;
    this.claims = claims;
    this.links = links;
    this.transactions = transactions;
  }

  void applyStep(AttemptStep step) {
    if (step instanceof BeginAttempt begin) {
      long id = ++lastAttemptId;
      addAttempt(new Attempt(id, begin.sessionId(), begin.sequence(), List.of()));
      addClaim(state.shard, id, begin.rank(), Footprint.EMPTY, false);
      sendParts(
          id, begin.footprint(), part -> new Propose(id, begin.rank(), part, begin.canOverflow()));
    } else if (step instanceof ExtendAttempt extend) {
      long rank = getClaim(state.shard, extend.attemptId()).rank;
      sendParts(
          extend.attemptId(),
          extend.footprint(),
          part -> new Extend(extend.attemptId(), rank, part));
    } else if (step instanceof YieldAttempt yielded) {
      links.sendCommand(yielded.participant(), new Yield(yielded.attemptId()));
    } else if (step instanceof GrantAttempt grant) {
      claims.setGranted(getClaim(grant.coordinator(), grant.attemptId()), true);
    } else if (step instanceof CancelAttempt cancel) {
      cancelAttempt(cancel.attemptId());
    } else if (step instanceof ExecuteAttempt execute) {
      long id = execute.attemptId();
      for (int participant : removeAttempt(id).participants) {
        links.sendCommand(
            participant, transactions.createApply(id, execute.outcome(), participant));
      }
      Claim claim = getClaim(state.shard, id);
      transactions.applyUnordered(
          transactions.selectEffects(execute.outcome(), state.shard), claim);
      claims.removeClaim(claim);
    }
  }

  private void sendParts(
      long attemptId, Footprint footprint, Function<Footprint, Step> stepFactory) {
    List<Integer> participants = requireNonNull(attempts.get(attemptId), "attempt").participants;
    RoutedFootprint routed = new RoutedFootprint(footprint, new ShardMap(state.shardCount));
    for (int shard : routed.copyOwners()) {
      Step step = stepFactory.apply(routed.findPart(shard));
      if (shard == state.shard) {
        receiveStep(shard, step);
        continue;
      } else if (!participants.contains(shard)) {
        participants.add(shard);
      }
      links.sendCommand(shard, step);
    }
  }

  void receiveStep(int source, Step step) {
    Claim claim = claims.findClaim(source, step.attemptId());
    if (step instanceof Propose propose) {
      addClaim(
          source, step.attemptId(), propose.rank(), propose.footprint(), propose.canOverflow());
    } else if (claim != null) {
      claims.setGranted(claim, false);
      if (step instanceof Extend extend) {
        claim.footprint = claim.footprint.merge(extend.footprint());
        claims.reserveRoom(claim, extend.footprint(), false, List.of());
      }
    } else if (step instanceof Extend extend) {
      addClaim(source, step.attemptId(), extend.rank(), extend.footprint(), false);
    }
  }

  private void addClaim(int source, long id, long rank, Footprint footprint, boolean canOverflow) {
    Claim claim = new Claim(new ClaimKey(source, id), 0, rank, 0, footprint);
    claims.addClaim(claim);
    claims.reserveRoom(claim, footprint, canOverflow, List.of());
  }

  private Claim getClaim(int coordinator, long attemptId) {
    return requireNonNull(claims.findClaim(coordinator, attemptId), "claim");
  }

  private void addAttempt(Attempt attempt) {
    attempts.put(attempt.attemptId, copyAttempt(attempt));
    channels
        .getSession(attempt.sessionId)
        .pendingRequests
        .put(attempt.sequence, isSessionEnding -> cancelAttempt(attempt.attemptId));
  }

  private static Attempt copyAttempt(Attempt attempt) {
    return new Attempt(
        attempt.attemptId,
        attempt.sessionId,
        attempt.sequence,
        new ArrayList<>(attempt.participants));
  }

  private Attempt removeAttempt(long attemptId) {
    Attempt attempt = requireNonNull(attempts.remove(attemptId), "attempt");
    channels.getSession(attempt.sessionId).pendingRequests.remove(attempt.sequence);
    return attempt;
  }

  private void cancelAttempt(long attemptId) {
    transactions.abortAttempt(attemptId, removeAttempt(attemptId).participants);
    claims.removeClaim(getClaim(state.shard, attemptId));
  }

  void capture(SnapshotWriter snapshot) {
    snapshot.add(Codec.of(Long.class), lastAttemptId);
    snapshot.addAll(
        Codec.of(Attempt.class),
        attempts.values().stream().map(LegacyAttempts::copyAttempt).toList());
  }

  void restore(SnapshotReader snapshot, int format) throws IOException {
    lastAttemptId = snapshot.read(Codec.of(Long.class));
    snapshot.readAll(Codec.of(Attempt.class)).forEach(this::addAttempt);
    if (format == 1) {
      snapshot.readAll(Codec.of(ResultImage.class));
    }
  }
}
