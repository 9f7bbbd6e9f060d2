package lockstep.shard.transaction;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import lockstep.protocol.BundleId;
import lockstep.protocol.Result;
import lockstep.shard.collection.IdTable;
import lockstep.shard.link.Effects;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.link.LinkPosition;
import lockstep.shard.link.LinkTable;
import lockstep.shard.object.BundleStore;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.object.ObjectWrite;
import lockstep.shard.session.PendingRequest;
import lockstep.shard.session.Session;
import lockstep.shard.session.SessionTable;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * The replicated side of the transactions that this shard coordinates. It holds no call: a new
 * leader cancels the attempts that it finds, and starts again from the client's next copy.
 */
public final class Coordinator {
  private final class Attempt extends IdTable.Entry implements PendingRequest {
    final Session session;
    final long sequence;
    final Claim claim;
    final IntArrayList participants = new IntArrayList(2);

    Attempt(Session session, long sequence, Claim claim) {
      super(claim.getAttemptId());
      this.session = session;
      this.sequence = sequence;
      this.claim = claim;
    }

    @Override
    public void cancel() {
      attempts.removeEntry(getId());
      for (int index = 0; index < participants.size(); index++) {
        links.sendCommand(
            participants.getInt(index),
            new LinkCommand.Apply(claim.getAttemptId(), Effects.NONE, null));
      }
      claims.removeClaim(claim);
    }
  }

  /** The result of a committed attempt, withheld until {@code putPositions} have been applied. */
  public record WithheldResult(
      long attemptId,
      long sessionId,
      long sequence,
      Result result,
      List<LinkPosition> putPositions) {}

  private final class WithheldRequest implements PendingRequest {
    final long attemptId;

    WithheldRequest(long attemptId) {
      this.attemptId = attemptId;
    }

    @Override
    public void cancel() {
      withheldResults.remove(attemptId);
    }

    @Override
    public boolean isAbandonable() {
      return false;
    }
  }

  private record AttemptImage(
      long attemptId, long sessionId, long sequence, List<Integer> participants) {}

  private static final Codec<Long> ID_CODEC = Codec.of(Long.class);
  private static final Codec<AttemptImage> ATTEMPT_CODEC = Codec.of(AttemptImage.class);
  private static final Codec<WithheldResult> RESULT_CODEC = Codec.of(WithheldResult.class);

  private final int shard;
  private final int shardCount;
  private final SessionTable sessions;
  private final ObjectTable objects;
  private final ClaimTable claims;
  private final LinkTable links;
  private final BundleStore bundles;
  private final IdTable<Attempt> attempts = new IdTable<>();
  private final Long2ObjectLinkedOpenHashMap<WithheldResult> withheldResults =
      new Long2ObjectLinkedOpenHashMap<>();
  private long lastAttemptId;

  public Coordinator(
      int shard,
      int shardCount,
      SessionTable sessions,
      ObjectTable objects,
      ClaimTable claims,
      LinkTable links,
      BundleStore bundles) {
    this.shard = shard;
    this.shardCount = shardCount;
    this.sessions = sessions;
    this.objects = objects;
    this.claims = claims;
    this.links = links;
    this.bundles = bundles;
  }

  /** Skips the attempt ids up to {@code id}. */
  public void advanceIds(long id) {
    lastAttemptId = Math.max(lastAttemptId, id);
  }

  public long[] copyAttemptIds() {
    return attempts.copyEntries().stream().mapToLong(Attempt::getId).sorted().toArray();
  }

  /** Returns the local claim of the attempt that began last, which must not have ended. */
  public Claim getLastClaim() {
    return getAttempt(lastAttemptId).claim;
  }

  public Collection<WithheldResult> getWithheldResults() {
    return withheldResults.values();
  }

  public @Nullable WithheldResult findWithheldResult(long attemptId) {
    return withheldResults.get(attemptId);
  }

  /** Commits a transaction that used only free keys of this shard. */
  public void commitLocally(Session session, long sequence, Outcome outcome) {
    claims.applyEffects(outcome.effects(), null);
    sessions.completeRequest(session, sequence, outcome.createResult(objects));
  }

  public void beginAttempt(
      Session session, long sequence, long timestamp, Footprint footprint, boolean canOverflow) {
    long attemptId = ++lastAttemptId;
    Int2ObjectMap<Footprint> parts = footprint.splitByShard(shardCount);
    Claim claim =
        claims.addClaim(
            shard, attemptId, timestamp, parts.getOrDefault(shard, Footprint.EMPTY), canOverflow);
    Attempt attempt = new Attempt(session, sequence, claim);
    addAttempt(attempt);
    for (Int2ObjectMap.Entry<Footprint> part : parts.int2ObjectEntrySet()) {
      if (part.getIntKey() != shard) {
        attempt.participants.add(part.getIntKey());
        links.sendCommand(
            part.getIntKey(),
            new LinkCommand.Propose(attemptId, timestamp, part.getValue(), canOverflow));
      }
    }
  }

  public void yieldKeys(long attemptId, int participant) {
    links.sendCommand(participant, new LinkCommand.Yield(attemptId));
  }

  public void extendAttempt(long attemptId, Footprint footprint) {
    Attempt attempt = getAttempt(attemptId);
    for (Int2ObjectMap.Entry<Footprint> part :
        footprint.splitByShard(shardCount).int2ObjectEntrySet()) {
      int partShard = part.getIntKey();
      if (partShard == shard) {
        claims.extendClaim(attempt.claim, part.getValue());
        continue;
      }
      if (!attempt.participants.contains(partShard)) {
        attempt.participants.add(partShard);
      }
      links.sendCommand(
          partShard,
          new LinkCommand.Extend(attemptId, attempt.claim.getTimestamp(), part.getValue()));
    }
  }

  /** Ends an attempt with no effect, and leaves its request deferred. */
  public void cancelAttempt(long attemptId) {
    Attempt attempt = getAttempt(attemptId);
    attempt.cancel();
    attempt.session.setPending(attempt.sequence, PendingRequest.DEFERRED);
  }

  /** The commit point of an attempt. */
  public void executeAttempt(long attemptId, Outcome outcome) {
    Attempt attempt = getAttempt(attemptId);
    claims.checkUnlocked(attempt.claim);
    attempts.removeEntry(attemptId);
    Int2ObjectMap<Effects> parts = outcome.effects().splitByShard(shardCount);
    List<LinkPosition> putPositions = new ArrayList<>(0);
    for (int index = 0; index < attempt.participants.size(); index++) {
      int participant = attempt.participants.getInt(index);
      Effects effects = parts.getOrDefault(participant, Effects.NONE);
      links.sendCommand(
          participant,
          new LinkCommand.Apply(
              attemptId, effects, findBundle(effects, outcome.validatorBundle())));
      if (!effects.puts().isEmpty()) {
        putPositions.add(new LinkPosition(participant, links.getLink(participant).getSentCount()));
      }
    }
    claims.applyEffects(parts.getOrDefault(shard, Effects.NONE), attempt.claim);
    claims.removeClaim(attempt.claim);
    if (putPositions.isEmpty()) {
      sessions.completeRequest(attempt.session, attempt.sequence, outcome.createResult(objects));
    } else {
      withholdResult(
          new WithheldResult(
              attemptId,
              attempt.session.getId(),
              attempt.sequence,
              outcome.createResult(objects),
              putPositions));
    }
  }

  /** Completes the request of an attempt whose puts have all been applied. */
  public void revealResult(long attemptId) {
    WithheldResult withheld = requireNonNull(withheldResults.remove(attemptId), "withheld result");
    sessions.completeRequest(
        sessions.getSession(withheld.sessionId()), withheld.sequence(), withheld.result());
  }

  private LinkCommand.@Nullable Bundle findBundle(Effects effects, @Nullable BundleId id) {
    if (id == null) {
      return null;
    }
    for (ObjectWrite write : effects.writes()) {
      if (write instanceof ObjectWrite.Replace replace
          && id.equals(replace.object().findValidatorBundle())) {
        return new LinkCommand.Bundle(id, bundles.getContent(id));
      }
    }
    return null;
  }

  private void addAttempt(Attempt attempt) {
    attempts.addEntry(attempt);
    attempt.session.setPending(attempt.sequence, attempt);
  }

  private void withholdResult(WithheldResult withheld) {
    withheldResults.put(withheld.attemptId(), withheld);
    sessions
        .getSession(withheld.sessionId())
        .setPending(withheld.sequence(), new WithheldRequest(withheld.attemptId()));
  }

  private Attempt getAttempt(long attemptId) {
    Attempt attempt = attempts.findEntry(attemptId);
    if (attempt == null) {
      throw new IllegalStateException("attempt " + attemptId + " does not exist");
    }
    return attempt;
  }

  public void capture(SnapshotWriter snapshot) {
    List<AttemptImage> images = new ArrayList<>();
    for (long attemptId : copyAttemptIds()) {
      Attempt attempt = getAttempt(attemptId);
      images.add(
          new AttemptImage(
              attempt.claim.getAttemptId(),
              attempt.session.getId(),
              attempt.sequence,
              attempt.participants.clone()));
    }
    snapshot.add(ID_CODEC, lastAttemptId);
    snapshot.addAll(ATTEMPT_CODEC, images);
    snapshot.addAll(RESULT_CODEC, new ArrayList<>(withheldResults.values()));
  }

  public void restore(SnapshotReader snapshot) throws IOException {
    lastAttemptId = snapshot.read(ID_CODEC);
    for (AttemptImage image : snapshot.readAll(ATTEMPT_CODEC)) {
      Claim claim = requireNonNull(claims.findClaim(shard, image.attemptId()));
      Attempt attempt =
          new Attempt(sessions.getSession(image.sessionId()), image.sequence(), claim);
      attempt.participants.addAll(image.participants());
      addAttempt(attempt);
    }
    snapshot.readAll(RESULT_CODEC).forEach(this::withholdResult);
  }
}
