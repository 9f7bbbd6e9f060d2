package lockstep.shard.transaction;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import lockstep.invariant.Invariants;
import lockstep.protocol.BundleId;
import lockstep.protocol.RecordedValues;
import lockstep.protocol.Result;
import lockstep.shard.link.Effects;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.link.LinkPosition;
import lockstep.shard.link.LinkTable;
import lockstep.shard.link.RequestId;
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
 * The replicated side of the transactions that this shard coordinates. An attempt has no state here
 * before it executes, so one that the leader does not know has been aborted or has executed.
 */
public final class Coordinator {
  /**
   * The result of an executed attempt, withheld until its puts are in their channels.
   *
   * @param putPositions for each shard with a put, the link command that carries it
   */
  public record WithheldResult(
      long attemptId, RequestId request, Result result, List<LinkPosition> putPositions) {}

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

  private static final Codec<WithheldResult> RESULT_CODEC = Codec.of(WithheldResult.class);

  private final int shard;
  private final SessionTable sessions;
  private final ObjectTable objects;
  private final ClaimTable claims;
  private final LinkTable links;
  private final BundleStore bundles;
  private final EffectApplier applier;
  private final Long2ObjectLinkedOpenHashMap<WithheldResult> withheldResults =
      new Long2ObjectLinkedOpenHashMap<>();

  public Coordinator(
      int shard,
      SessionTable sessions,
      ObjectTable objects,
      ClaimTable claims,
      LinkTable links,
      BundleStore bundles,
      EffectApplier applier) {
    this.shard = shard;
    this.sessions = sessions;
    this.objects = objects;
    this.claims = claims;
    this.links = links;
    this.bundles = bundles;
    this.applier = applier;
  }

  public Collection<WithheldResult> getWithheldResults() {
    return withheldResults.values();
  }

  public @Nullable WithheldResult findWithheldResult(long attemptId) {
    return withheldResults.isEmpty() ? null : withheldResults.get(attemptId);
  }

  /** Commits a transaction that needs no position, and so has no puts. */
  public void commitLocally(Session session, long sequence, Outcome outcome) {
    applier.applyWrites(outcome.effects());
    sessions.completeRequest(session, sequence, outcome.createResult(objects));
  }

  /** The commit point of an attempt, which each of its participants has granted. */
  public void executeAttempt(
      long attemptId, long position, RequestId request, Execution execution) {
    Invariants.check(
        position > claims.getHighestPosition(),
        "position %d does not follow position %d",
        position,
        claims.getHighestPosition());
    Effects localEffects = execution.localEffects();
    claims.recordPosition(position);
    applier.applyExecuted(localEffects, shard, attemptId, position);
    Result result = execution.createResult(objects);

    List<Execution.Part> parts = execution.parts();
    boolean isHeldHere = localEffects.hasChannelPuts() && applier.hasHeldPuts(shard, attemptId);
    boolean isWithheld = isHeldHere || hasRemotePuts(parts);
    List<LinkPosition> putPositions = isWithheld ? new ArrayList<>(1) : List.of();
    if (isHeldHere) {
      putPositions.add(new LinkPosition(shard, 0));
    }
    for (int index = 0; index < parts.size(); index++) {
      Execution.Part part = parts.get(index);
      int participant = part.owner();
      if (participant == request.origin()) {
        links.sendCommand(
            participant,
            new LinkCommand.Complete(
                createApply(attemptId, part, execution), position, isWithheld ? null : result));
      } else if (execution.validatorBundle() != null) {
        links.sendCommand(
            participant, new LinkCommand.Commit(createApply(attemptId, part, execution), position));
      } else {
        links.sendCommit(participant, attemptId, part.effects(), position);
      }
      if (part.hasChannelPuts()) {
        putPositions.add(new LinkPosition(participant, links.getLink(participant).getSentCount()));
      }
    }

    if (isWithheld) {
      withholdResult(new WithheldResult(attemptId, request, result, putPositions));
    } else if (request.origin() == shard) {
      completeRequest(request, result);
    }
  }

  private static boolean hasRemotePuts(List<Execution.Part> parts) {
    for (int index = 0; index < parts.size(); index++) {
      if (parts.get(index).hasChannelPuts()) {
        return true;
      }
    }
    return false;
  }

  /** Ends the claims of an attempt, unless an earlier command of their link does. */
  public void abortAttempt(
      long attemptId, List<Integer> participants, @Nullable RecordedValues values) {
    LinkCommand.Apply abort = LinkCommand.Apply.createAbort(attemptId);
    for (int participant : participants) {
      links.sendCommand(
          participant, values == null ? abort : new LinkCommand.AbortAfterRun(abort, values));
    }
  }

  /** Completes the request of an attempt whose puts are all in their channels. */
  public void completeWithheldRequest(long attemptId) {
    WithheldResult withheld = requireNonNull(withheldResults.remove(attemptId), "withheld result");
    RequestId request = withheld.request();
    if (request.origin() == shard) {
      completeRequest(request, withheld.result());
    } else {
      links.sendCommand(
          request.origin(),
          new LinkCommand.Complete(LinkCommand.Apply.createAbort(attemptId), 0, withheld.result()));
    }
  }

  private void completeRequest(RequestId request, Result result) {
    sessions.completeRequest(sessions.getSession(request.sessionId()), request.sequence(), result);
  }

  /** Returns the effects of {@code part}, with the code of a validator that they install. */
  private LinkCommand.Apply createApply(long attemptId, Execution.Part part, Execution execution) {
    Effects effects = part.decodeEffects();
    return new LinkCommand.Apply(
        attemptId, effects, findBundle(effects, execution.validatorBundle()));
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

  private void withholdResult(WithheldResult withheld) {
    withheldResults.put(withheld.attemptId(), withheld);
    RequestId request = withheld.request();
    if (request.origin() == shard) {
      sessions
          .getSession(request.sessionId())
          .setPending(request.sequence(), new WithheldRequest(withheld.attemptId()));
    }
  }

  public void capture(SnapshotWriter snapshot) {
    snapshot.addAll(RESULT_CODEC, new ArrayList<>(withheldResults.values()));
  }

  public void restore(SnapshotReader snapshot) throws IOException {

    snapshot.readAll(RESULT_CODEC).forEach(this::withholdResult);
  }
}
