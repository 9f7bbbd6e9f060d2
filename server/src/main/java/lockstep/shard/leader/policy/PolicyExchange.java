package lockstep.shard.leader.policy;

import static lockstep.shard.access.AccessPolicy.PRIMARY_SHARD;

import java.util.BitSet;
import lockstep.shard.LinkMessage;
import lockstep.shard.access.AccessPolicy;
import lockstep.shard.access.AccessTable;
import lockstep.shard.leader.term.Term;
import lockstep.shard.link.Epochs;
import lockstep.shard.link.LinkTable;
import lockstep.shard.state.Command;

/**
 * Keeps the shards' copies of the access policy equal. Shard 0 and each other shard send each other
 * theirs until it is confirmed, and the higher revision prevails. So either side regains what a
 * forced recovery has lost.
 *
 * <p>A forced shard serves no principal until its copy is confirmed. A change is on every shard
 * when its command returns, so any confirmed copy confirms another, and so do all copies together.
 */
public final class PolicyExchange {
  private final Term term;
  private final AccessTable table;
  private final LinkTable links;
  private final Revocations revocations;
  private final UsageExchange usage;

  /** By shard, the revision that it has confirmed since its link was last reset. */
  private final long[] confirmedRevisions;

  /** The shards that have answered {@link LinkMessage.RecoverPolicy}. */
  private final BitSet answeredShards = new BitSet();

  private long nextSendNanos;

  public PolicyExchange(
      Term term, AccessTable table, LinkTable links, Revocations revocations, UsageExchange usage) {
    this.term = term;
    this.table = table;
    this.links = links;
    this.revocations = revocations;
    this.usage = usage;
    confirmedRevisions = new long[term.shardMap.shardCount()];
    nextSendNanos = term.context.nanoTime();
  }

  /** See {@link lockstep.shard.ShardLeader#changePolicy}. */
  public void changePolicy(AccessPolicy changed) {
    if (term.shard == PRIMARY_SHARD && changed.revision() >= getRevision()) {
      // A shard that is down may have a later revision, which this one has lost.
      long revision = Math.max(changed.revision() + 1, Epochs.getBase(links.getOwnEpoch()));
      adoptPolicy(changed.withRevision(revision));
      sendPolicies();
    }
  }

  public void handleMessage(int source, LinkMessage.Access message) {
    if (message instanceof LinkMessage.Policy offer) {
      confirmedRevisions[source] = offer.policy().revision();
      adoptIfNewer(offer.policy());
      term.context.sendToShard(source, new LinkMessage.PolicyLogged(getRevision()));
    } else if (message instanceof LinkMessage.PolicyLogged logged) {
      confirmedRevisions[source] = logged.revision();
    } else if (message instanceof LinkMessage.RecoverPolicy request) {
      term.context.sendToShard(
          source,
          new LinkMessage.RecoveredPolicy(request.epoch(), table.getPolicy(), table.isConfirmed()));
    } else if (message instanceof LinkMessage.RecoveredPolicy answer) {
      handleRecoveredPolicy(source, answer);
    } else {
      usage.handleUsage(source, (LinkMessage.QuotaUsage) message);
    }
  }

  private void handleRecoveredPolicy(int source, LinkMessage.RecoveredPolicy answer) {
    if (!table.isConfirmed() && answer.epoch() == links.getOwnEpoch()) {
      adoptIfNewer(answer.policy());
      answeredShards.set(source);
      if (answer.isConfirmed() || hasAllAnswers()) {
        term.appendCommand(new Command.ConfirmAccessPolicy());
      }
    }
  }

  private boolean hasAllAnswers() {
    return answeredShards.cardinality() == confirmedRevisions.length - 1;
  }

  /** {@code shard} has a new leader, which may have lost its copy. */
  public void handleReset(int shard) {
    confirmedRevisions[shard] = 0;
    sendPolicy(shard);
    usage.handleReset(shard);
  }

  public void handleTick() {
    if (getRevision() == 0 && table.isConfirmed()) {
      return;
    } else if (!table.isConfirmed() && hasAllAnswers()) {
      // This is the only shard.
      term.appendCommand(new Command.ConfirmAccessPolicy());
    } else if (term.context.nanoTime() - nextSendNanos >= 0) {
      sendPolicies();
    }
    term.access.handleTick();
    usage.handleTick();
  }

  private long getRevision() {
    return table.getPolicy().revision();
  }

  private void adoptIfNewer(AccessPolicy policy) {
    if (policy.revision() > getRevision()) {
      adoptPolicy(policy);
    }
  }

  private void adoptPolicy(AccessPolicy policy) {
    term.appendCommand(new Command.SetAccessPolicy(policy));
    revocations.endDeniedUses();
    usage.adoptQuotas();
  }

  private void sendPolicies() {
    nextSendNanos = term.context.nanoTime() + term.timeouts.getRetransmissionNanos();
    for (int shard = 0; shard < confirmedRevisions.length; shard++) {
      sendPolicy(shard);
    }
  }

  private void sendPolicy(int shard) {
    if ((term.shard == PRIMARY_SHARD) == (shard == PRIMARY_SHARD)
        || !term.context.isShardReachable(shard)) {
      return;
    }
    if (!table.isConfirmed()) {
      term.context.sendToShard(shard, new LinkMessage.RecoverPolicy(links.getOwnEpoch()));
    }
    if (confirmedRevisions[shard] < getRevision()) {
      term.context.sendToShard(shard, new LinkMessage.Policy(table.getPolicy()));
    }
  }
}
