package lockstep.shard.transaction;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lockstep.protocol.Result;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.link.LinkPosition;
import lockstep.shard.link.LinkTable;
import lockstep.shard.link.RequestId;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.session.PendingRequest;
import lockstep.shard.session.Session;
import lockstep.shard.session.SessionTable;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.wire.Codec;

/**
 * Replays the transaction steps of format 1, which logged an attempt before it executed. No leader
 * starts such an attempt: it cancels those that it finds.
 */
public final class LegacyAttempts {
  private final class Attempt implements PendingRequest {
    final Session session;
    final long sequence;
    final Claim claim;
    final IntArrayList participants = new IntArrayList(2);

    Attempt(Session session, long sequence, Claim claim) {
      this.session = session;
      this.sequence = sequence;
      this.claim = claim;
      attempts.put(claim.getId(), this);
      session.setPending(sequence, this);
    }

    @Override
    public void cancel() {
      attempts.remove(claim.getId());
      coordinator.abortAttempt(claim.getId(), participants);
      claims.removeClaim(claim);
    }
  }

  private record AttemptImage(
      long attemptId, long sessionId, long sequence, List<Integer> participants) {}

  private record ResultImage(
      long attemptId,
      long sessionId,
      long sequence,
      Result result,
      List<LinkPosition> putPositions) {}

  private static final Codec<Long> ID_CODEC = Codec.of(Long.class);
  private static final Codec<AttemptImage> ATTEMPT_CODEC = Codec.of(AttemptImage.class);
  private static final Codec<ResultImage> RESULT_CODEC = Codec.of(ResultImage.class);

  private final int shard;
  private final SessionTable sessions;
  private final ObjectTable objects;
  private final ClaimTable claims;
  private final LinkTable links;
  private final Coordinator coordinator;
  private final EffectApplier applier;
  private final Map<Long, Attempt> attempts = new TreeMap<>();
  private long lastAttemptId;

  public LegacyAttempts(
      int shard,
      SessionTable sessions,
      ObjectTable objects,
      ClaimTable claims,
      LinkTable links,
      Coordinator coordinator,
      EffectApplier applier) {
    this.shard = shard;
    this.sessions = sessions;
    this.objects = objects;
    this.claims = claims;
    this.links = links;
    this.coordinator = coordinator;
    this.applier = applier;
  }

  public List<Long> copyAttemptIds() {
    return List.copyOf(attempts.keySet());
  }

  public void beginAttempt(
      Session session, long sequence, long timestamp, Footprint footprint, boolean canOverflow) {
    long attemptId = ++lastAttemptId;
    Int2ObjectMap<Footprint> parts = footprint.splitByShard(links.getShardCount());
    Claim claim =
        new Claim(shard, attemptId, timestamp, parts.getOrDefault(shard, Footprint.EMPTY));
    claims.addClaim(claim, canOverflow, List.of());
    Attempt attempt = new Attempt(session, sequence, claim);
    for (Int2ObjectMap.Entry<Footprint> part : parts.int2ObjectEntrySet()) {
      if (part.getIntKey() != shard) {
        attempt.participants.add(part.getIntKey());
        links.sendCommand(
            part.getIntKey(),
            new LinkCommand.Propose(attemptId, timestamp, part.getValue(), canOverflow));
      }
    }
  }

  public void extendAttempt(long attemptId, Footprint footprint) {
    Attempt attempt = getAttempt(attemptId);
    for (Int2ObjectMap.Entry<Footprint> part :
        footprint.splitByShard(links.getShardCount()).int2ObjectEntrySet()) {
      int partShard = part.getIntKey();
      if (partShard == shard) {
        extendClaim(attempt.claim, part.getValue());
        continue;
      }
      if (!attempt.participants.contains(partShard)) {
        attempt.participants.add(partShard);
      }
      links.sendCommand(
          partShard, new LinkCommand.Extend(attemptId, attempt.claim.getRank(), part.getValue()));
    }
  }

  /** Ends an attempt with no effect, and leaves its request deferred. */
  public void cancelAttempt(long attemptId) {
    Attempt attempt = getAttempt(attemptId);
    attempt.cancel();
    attempt.session.setPending(attempt.sequence, PendingRequest.DEFERRED);
  }

  public void executeAttempt(long attemptId, Outcome outcome) {
    Attempt attempt = getAttempt(attemptId);
    attempts.remove(attemptId);
    List<LinkPosition> putPositions = new ArrayList<>(0);
    for (int participant : attempt.participants) {
      LinkCommand.Apply apply = coordinator.createApply(attemptId, outcome, participant);
      links.sendCommand(participant, apply);
      if (!apply.effects().puts().isEmpty()) {
        putPositions.add(new LinkPosition(participant, links.getLink(participant).getSentCount()));
      }
    }
    applier.applyUnordered(coordinator.selectEffects(outcome, shard), attempt.claim);
    claims.removeClaim(attempt.claim);
    Result result = outcome.createResult(objects);
    if (putPositions.isEmpty()) {
      sessions.completeRequest(attempt.session, attempt.sequence, result);
    } else {
      withholdResult(
          new ResultImage(
              attemptId, attempt.session.getId(), attempt.sequence, result, putPositions));
    }
  }

  private void withholdResult(ResultImage image) {
    RequestId request = new RequestId(shard, image.sessionId(), image.sequence());
    coordinator.withholdResult(
        new Coordinator.WithheldResult(
            image.attemptId(), request, image.result(), image.putPositions()));
  }

  /** Applies a step of an attempt of shard {@code source}. */
  public void applyCommand(int source, LinkCommand.Legacy command) {
    long attemptId = command.attemptId();
    Claim claim = claims.findClaim(source, attemptId);
    if (command instanceof LinkCommand.Propose propose) {
      claims.addClaim(
          new Claim(source, attemptId, propose.timestamp(), propose.footprint()),
          propose.canOverflow(),
          List.of());
    } else if (command instanceof LinkCommand.Extend extend) {
      if (claim == null) {
        claims.addClaim(
            new Claim(source, attemptId, extend.timestamp(), extend.footprint()), false, List.of());
      } else {
        extendClaim(claim, extend.footprint());
      }
    } else if (claim != null) {
      claims.endGrant(claim);
    }
  }

  public void grantClaim(int source, long attemptId) {
    claims.grantClaim(requireNonNull(claims.findClaim(source, attemptId), "claim"));
  }

  private void extendClaim(Claim claim, Footprint addition) {
    claims.endGrant(claim);
    claim.footprint = claim.footprint.merge(addition);
    claims.reserveRoom(claim, addition.putChannels(), false, List.of());
  }

  private Attempt getAttempt(long attemptId) {
    return requireNonNull(attempts.get(attemptId), "attempt");
  }

  public void capture(SnapshotWriter snapshot) {
    snapshot.add(ID_CODEC, lastAttemptId);
    snapshot.addAll(
        ATTEMPT_CODEC,
        attempts.values().stream()
            .map(
                attempt ->
                    new AttemptImage(
                        attempt.claim.getId(),
                        attempt.session.getId(),
                        attempt.sequence,
                        attempt.participants.clone()))
            .toList());
  }

  public void restore(SnapshotReader snapshot) throws IOException {
    lastAttemptId = snapshot.read(ID_CODEC);
    for (AttemptImage image : snapshot.readAll(ATTEMPT_CODEC)) {
      Claim claim = requireNonNull(claims.findClaim(shard, image.attemptId()));
      new Attempt(sessions.getSession(image.sessionId()), image.sequence(), claim)
          .participants.addAll(image.participants());
    }
    if (snapshot.getFormatVersion() == 1) {
      snapshot.readAll(RESULT_CODEC).forEach(this::withholdResult);
    }
  }
}
