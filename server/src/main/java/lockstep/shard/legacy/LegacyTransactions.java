package lockstep.shard.legacy;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import lockstep.protocol.BundleId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ShardMap;
import lockstep.shard.legacy.LegacyChannels.LegacyReservation;
import lockstep.shard.legacy.LegacyClaims.Claim;
import lockstep.shard.legacy.LegacyClaims.ClaimKey;
import lockstep.shard.legacy.LegacyClaims.Puts;
import lockstep.shard.legacy.LegacyCommand.Abort;
import lockstep.shard.legacy.LegacyCommand.CommitLocally;
import lockstep.shard.legacy.LegacyCommand.Execute;
import lockstep.shard.legacy.LegacyCommand.Grant;
import lockstep.shard.legacy.LegacyCommand.GrantInTurn;
import lockstep.shard.legacy.LegacyCommand.LinkPosition;
import lockstep.shard.legacy.LegacyCommand.Outcome;
import lockstep.shard.legacy.LegacyCommand.Proposal;
import lockstep.shard.legacy.LegacyCommand.RequestId;
import lockstep.shard.legacy.LegacyCommand.Reveal;
import lockstep.shard.legacy.LegacyCommand.TransactionStep;
import lockstep.shard.legacy.LegacyCommand.Withdraw;
import lockstep.shard.legacy.LegacyLinkCommand.Apply;
import lockstep.shard.legacy.LegacyLinkCommand.Bundle;
import lockstep.shard.legacy.LegacyLinkCommand.Commit;
import lockstep.shard.legacy.LegacyLinkCommand.Decision;
import lockstep.shard.link.Effects;
import lockstep.shard.object.ObjectWrite;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.shard.state.ShardState;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/** Applies the steps of transactions, as their coordinator and as a participant. */
final class LegacyTransactions {
  private record WithheldImage(
      long attemptId, RequestId request, LegacyResult result, List<LinkPosition> putPositions) {}

  private final ShardState state;
  private final LegacyChannels channels;
  private final LegacyClaims claims;
  private final LegacyLinks links;

  /** By attempt, the other shard to which a {@link Reveal} would send a command. */
  private final Map<Long, Integer> awaitingOrigins = new TreeMap<>();

  LegacyTransactions(
      ShardState state, LegacyChannels channels, LegacyClaims claims, LegacyLinks links) {
    this.state = state;
    this.channels = channels;
    this.claims = claims;
    this.links = links;
  }

  void applyStep(TransactionStep step) {
    if (step instanceof CommitLocally commit) {
      applyUnordered(commit.outcome().effects(), null);
    } else if (step instanceof Execute execute) {
      executeAttempt(execute);
    } else if (step instanceof Abort abort) {
      abortAttempt(abort.attemptId(), abort.participants());
    } else if (step instanceof Grant grant) {
      grantClaim(grant, List.of());
    } else if (step instanceof GrantInTurn inTurn) {
      grantClaim(inTurn.grant(), inTurn.turnChannels());
    } else if (step instanceof Withdraw withdraw) {
      // A claim that only bound a request is omitted.
      Stream.ofNullable(claims.findClaim(withdraw.coordinator(), withdraw.attemptId()))
          .forEach(claims::removeClaim);
    } else if (step instanceof Reveal reveal) {
      abortAttempt(
          reveal.attemptId(),
          Stream.ofNullable(awaitingOrigins.remove(reveal.attemptId())).toList());
    }
  }

  private void grantClaim(Grant grant, List<ObjectName> turnChannels) {
    Proposal proposal = grant.proposal();
    ClaimKey key = new ClaimKey(grant.coordinator(), proposal.attemptId());
    long lowestPosition = Math.max(proposal.rank(), claims.highestPosition + 1);
    Claim claim =
        new Claim(key, proposal.step(), proposal.rank(), lowestPosition, proposal.footprint());
    claims.addClaim(claim);
    claims.reserveRoom(claim, claim.footprint, proposal.canOverflow(), turnChannels);
    claims.setGranted(claim, true);
  }

  private void executeAttempt(Execute execute) {
    Effects effects = selectEffects(execute.outcome(), state.shard);
    ClaimKey key = new ClaimKey(state.shard, execute.attemptId());
    recordPosition(execute.position());
    Map<ObjectName, List<byte[]>> valuesByChannel = groupPuts(effects);
    valuesByChannel.forEach(
        (name, values) ->
            claims.holdPuts(
                new Puts(key, execute.position(), channels.forceReservation(name), values)));
    applyWrites(effects);
    valuesByChannel.keySet().forEach(claims::appendPuts);
    for (int participant : execute.participants()) {
      Apply apply = createApply(execute.attemptId(), execute.outcome(), participant);
      links.sendCommand(participant, new Commit(apply, execute.position()));
    }
    if (!execute.outcome().effects().puts().isEmpty()) {
      recordOrigin(execute.attemptId(), execute.request());
    }
  }

  private void recordOrigin(long attemptId, RequestId request) {
    if (request.origin() != state.shard) {
      awaitingOrigins.put(attemptId, request.origin());
    }
  }

  /** The old formats name no owners, so each is that of the name's hash. */
  Effects selectEffects(Outcome outcome, int shard) {
    ShardMap shardMap = new ShardMap(state.shardCount);
    Effects effects = outcome.effects();
    return new Effects(
        effects.writes().stream()
            .filter(write -> shardMap.getOwner(write.name()) == shard)
            .toList(),
        effects.acknowledgements().stream()
            .filter(id -> shardMap.getOwner(id.channel()) == shard)
            .toList(),
        effects.puts().stream().filter(put -> shardMap.getOwner(put.channel()) == shard).toList());
  }

  Apply createApply(long attemptId, Outcome outcome, int participant) {
    Effects effects = selectEffects(outcome, participant);
    BundleId id = outcome.validatorBundle();
    return id != null && effects.writes().stream().anyMatch(write -> id.equals(findBundleId(write)))
        ? new Apply(attemptId, effects, new Bundle(id, state.bundles.getContent(id)))
        : new Apply(attemptId, effects, null);
  }

  static @Nullable BundleId findBundleId(ObjectWrite write) {
    return write instanceof ObjectWrite.Replace replace
        ? replace.object().findValidatorBundle()
        : null;
  }

  void abortAttempt(long attemptId, Collection<Integer> participants) {
    participants.forEach(shard -> links.sendCommand(shard, Apply.createAbort(attemptId)));
  }

  /** Installs the effects of {@code decision}, and ends its {@code claim}, if it has one. */
  void applyDecision(Decision decision, @Nullable Claim claim) {
    Apply apply = decision.apply();
    if (apply.bundle() != null) {
      state.bundles.installBundle(apply.bundle().id(), apply.bundle().content());
    }
    if (claim == null || !claim.hasPosition()) {
      applyUnordered(apply.effects(), claim);
    } else {
      applyWrites(apply.effects());
      groupPuts(apply.effects())
          .forEach(
              (name, values) -> {
                LegacyReservation reservation = claim.findOpenReservation(name);
                if (reservation != null) {
                  claim.reservations.remove(reservation);
                  claims.holdPuts(new Puts(claim.key, decision.position(), reservation, values));
                }
              });
    }
    recordPosition(decision.position());
    if (claim != null) {
      claims.removeClaim(claim);
    }
  }

  private void recordPosition(long position) {
    claims.highestPosition = Math.max(claims.highestPosition, position);
  }

  void applyUnordered(Effects effects, @Nullable Claim claim) {
    applyWrites(effects);
    for (Effects.Put put : effects.puts()) {
      channels.putValue(
          put.channel(),
          put.value(),
          claim == null ? null : claim.findOpenReservation(put.channel()));
    }
  }

  private void applyWrites(Effects effects) {
    effects.writes().forEach(state.objects::applyWrite);
    effects.acknowledgements().forEach(channels::acknowledgeDelivery);
  }

  private static Map<ObjectName, List<byte[]>> groupPuts(Effects effects) {
    return effects.puts().stream()
        .collect(
            groupingBy(
                Effects.Put::channel, LinkedHashMap::new, mapping(Effects.Put::value, toList())));
  }

  void capture(SnapshotWriter snapshot) {
    List<WithheldImage> images = new ArrayList<>();
    awaitingOrigins.forEach(
        (id, origin) ->
            images.add(
                new WithheldImage(
                    id, new RequestId(origin, 0, 0), new LegacyResult.Done(), List.of())));
    snapshot.addAll(Codec.of(WithheldImage.class), images);
  }

  void restore(SnapshotReader snapshot) throws IOException {
    for (WithheldImage image : snapshot.readAll(Codec.of(WithheldImage.class))) {
      recordOrigin(image.attemptId(), image.request());
    }
  }
}
