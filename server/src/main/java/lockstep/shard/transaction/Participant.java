package lockstep.shard.transaction;

import java.util.List;
import lockstep.invariant.Invariants;
import lockstep.protocol.BundleId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.link.Proposal;
import lockstep.shard.link.RequestId;
import lockstep.shard.object.BundleStore;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.object.ObjectWrite;
import lockstep.shard.session.PendingRequest;
import lockstep.shard.session.Session;
import lockstep.shard.session.SessionTable;
import org.jspecify.annotations.Nullable;

/** Applies the steps of the transactions that other shards coordinate. */
public final class Participant {
  private final SessionTable sessions;
  private final ClaimTable claims;
  private final ObjectTable objects;
  private final BundleStore bundles;
  private final EffectApplier applier;

  public Participant(
      SessionTable sessions,
      ClaimTable claims,
      ObjectTable objects,
      BundleStore bundles,
      EffectApplier applier) {
    this.sessions = sessions;
    this.claims = claims;
    this.objects = objects;
    this.bundles = bundles;
    this.applier = applier;
  }

  /** Lets {@code coordinator} use the keys of {@code proposal}, and decide its request. */
  public void grantClaim(int coordinator, Proposal proposal, List<ObjectName> turnChannels) {
    Claim claim =
        new Claim(
            coordinator,
            proposal.attemptId(),
            proposal.step(),
            proposal.rank(),
            Math.max(proposal.rank(), claims.getHighestPosition() + 1),
            proposal.footprint());
    claims.addClaim(claim, turnChannels);
    RequestId request = proposal.request();
    if (request != null) {
      Session session = sessions.getSession(request.sessionId());
      // Otherwise the request could take effect twice.
      Invariants.check(
          PendingRequest.DEFERRED.equals(session.findPendingRequest(request.sequence())),
          "request %d of session %d is bound or has ended",
          request.sequence(),
          request.sessionId());
      claim.bindRequest(session, request.sequence());
    }
  }

  /** Drops a claim whose coordinator cannot use it. */
  public void withdrawClaim(int coordinator, long attemptId) {
    Claim claim = claims.findClaim(coordinator, attemptId);
    if (claim == null) {
      throw new IllegalStateException(
          "shard " + coordinator + " has no claim for attempt " + attemptId);
    }
    claims.removeClaim(claim, 0);
  }

  /**
   * Returns whether {@code apply} agrees with this state. It always does on the committed log, but
   * a deposed leader can receive a command that is based on what its successor reported.
   */
  public boolean canApply(int coordinator, LinkCommand.Apply apply) {
    if (apply.effects().isEmpty()) {
      return true;
    }
    Claim claim = claims.findClaim(coordinator, apply.attemptId());
    return claim != null && canApplyWrites(apply);
  }

  private boolean canApplyWrites(LinkCommand.Apply apply) {
    List<ObjectWrite> writes = apply.effects().writes();
    for (int index = 0; index < writes.size(); index++) {
      if (!canApply(writes.get(index), apply.bundle())) {
        return false;
      }
    }
    return true;
  }

  private boolean canApply(ObjectWrite write, LinkCommand.@Nullable Bundle bundle) {
    if (write instanceof ObjectWrite.Replace replace) {
      BundleId id = replace.object().findValidatorBundle();
      return id == null
          || bundles.findContent(id) != null
          || (bundle != null && id.equals(bundle.id()));
    }
    return objects.canApply(write);
  }

  /** Installs the effects of an attempt, if any, and removes its claim. */
  public void applyDecision(int coordinator, LinkCommand.Decision decision) {
    LinkCommand.Apply apply = decision.apply();
    Claim claim = claims.findClaim(coordinator, apply.attemptId());
    if (!apply.effects().isEmpty()) {
      if (claim == null) {
        throw new IllegalStateException(
            "shard " + coordinator + " executed ungranted attempt " + apply.attemptId());
      }
      installBundle(apply.bundle());
      applier.applyClaimed(apply.effects(), claim, decision.position());
    }
    claims.recordPosition(decision.position());
    if (claim == null) {
      return;
    }
    claims.removeClaim(claim, apply.effects().acknowledgements().size());
    if (decision instanceof LinkCommand.Complete complete && claim.binding != null) {
      completeRequest(claim.binding, complete.result());
    }
  }

  private void installBundle(LinkCommand.@Nullable Bundle bundle) {
    if (bundle != null) {
      bundles.installBundle(bundle.id(), bundle.content());
    }
  }

  /** Without a {@code result} the request stays bound, to a claim that has no keys. */
  private void completeRequest(Claim.Binding binding, @Nullable Result result) {
    if (result != null) {
      sessions.completeRequest(binding.session(), binding.sequence(), result);
      return;
    }
    Claim ended = binding.claim();
    Claim claim =
        new Claim(
            ended.getCoordinator(),
            ended.getId(),
            ended.getStep(),
            ended.getRank(),
            ended.getLowestPosition(),
            Footprint.EMPTY);
    claims.addClaim(claim, List.of());
    claim.bindRequest(binding.session(), binding.sequence());
  }
}
