package lockstep.shard.transaction;

import lockstep.protocol.BundleId;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.object.BundleStore;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.object.ObjectWrite;
import org.jspecify.annotations.Nullable;

/** Applies the steps of the transactions that other shards coordinate. */
public final class Participant {
  private final ClaimTable claims;
  private final ObjectTable objects;
  private final BundleStore bundles;

  public Participant(ClaimTable claims, ObjectTable objects, BundleStore bundles) {
    this.claims = claims;
    this.objects = objects;
    this.bundles = bundles;
  }

  /**
   * Returns whether {@code command} agrees with this state. It always does on the committed log,
   * but a deposed leader can receive a command that is based on what its successor reported.
   */
  public boolean canApply(int coordinator, LinkCommand command) {
    if (!(command instanceof LinkCommand.Apply apply) || apply.effects().isEmpty()) {
      return true;
    }
    for (ObjectWrite write : apply.effects().writes()) {
      if (!canApply(write, apply)) {
        return false;
      }
    }
    Claim claim = claims.findClaim(coordinator, command.attemptId());
    return claim != null && claim.isReleased();
  }

  private boolean canApply(ObjectWrite write, LinkCommand.Apply apply) {
    if (write instanceof ObjectWrite.Replace replace) {
      BundleId id = replace.object().findValidatorBundle();
      LinkCommand.Bundle bundle = apply.bundle();
      return id == null
          || bundles.findContent(id) != null
          || (bundle != null && id.equals(bundle.id()));
    }
    return objects.canApply(write);
  }

  public void applyCommand(int coordinator, LinkCommand command) {
    if (command instanceof LinkCommand.Propose propose) {
      claims.addClaim(
          coordinator,
          propose.attemptId(),
          propose.timestamp(),
          propose.footprint(),
          propose.canOverflow());
      return;
    }
    Claim claim = claims.findClaim(coordinator, command.attemptId());
    if (command instanceof LinkCommand.Apply apply) {
      finishClaim(coordinator, claim, apply);
    } else if (command instanceof LinkCommand.Extend extend) {
      extendClaim(coordinator, claim, extend);
    } else if (claim != null) {
      claims.endRelease(claim);
    }
  }

  /** Locks the keys of a waiting claim for {@code coordinator}. */
  public void releaseClaim(int coordinator, long attemptId) {
    claims.releaseClaim(getWaitingClaim(coordinator, attemptId));
  }

  /** Drops a claim on this shard's own decision, which is safe only while it is not released. */
  public void withdrawClaim(int coordinator, long attemptId) {
    claims.removeClaim(getWaitingClaim(coordinator, attemptId));
  }

  private Claim getWaitingClaim(int coordinator, long attemptId) {
    Claim claim = claims.findClaim(coordinator, attemptId);
    if (claim == null || claim.isReleased()) {
      throw new IllegalStateException(
          "attempt " + attemptId + " of shard " + coordinator + " is absent or released");
    }
    return claim;
  }

  private void finishClaim(int coordinator, @Nullable Claim claim, LinkCommand.Apply apply) {
    if (!apply.effects().isEmpty()) {
      if (claim == null || !claim.isReleased()) {
        throw new IllegalStateException(
            "shard "
                + coordinator
                + " executed attempt "
                + apply.attemptId()
                + ", which is not released");
      }
      LinkCommand.Bundle bundle = apply.bundle();
      if (bundle != null) {
        bundles.installBundle(bundle.id(), bundle.content());
      }
      claims.applyEffects(apply.effects(), claim);
    }
    if (claim != null) {
      claims.removeClaim(claim);
    }
  }

  /** A coordinator extends only once it has every value, so an absent claim is a new one. */
  private void extendClaim(int coordinator, @Nullable Claim claim, LinkCommand.Extend extend) {
    if (claim == null) {
      claims.addClaim(
          coordinator, extend.attemptId(), extend.timestamp(), extend.footprint(), false);
    } else {
      claims.extendClaim(claim, extend.footprint());
    }
  }
}
