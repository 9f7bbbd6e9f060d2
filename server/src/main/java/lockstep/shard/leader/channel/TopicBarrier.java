package lockstep.shard.leader.channel;

import java.util.Iterator;
import java.util.List;
import java.util.function.IntConsumer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.shard.channel.Channel;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.leader.ordering.GrantedKeys;
import lockstep.shard.leader.session.LeaderSession;
import lockstep.shard.leader.session.RequestSizes;
import lockstep.shard.leader.session.SessionGateway;
import lockstep.shard.leader.term.Term;
import lockstep.shard.leader.topic.ClaimBarrier;
import lockstep.shard.ordering.PutKey;
import lockstep.shard.transaction.ClaimTable;

/**
 * Orders the operations on a topic after the transactions that may have put on it and returned.
 * Such a transaction does not wait for its puts, so here it may still have only a claim.
 */
public final class TopicBarrier implements ClaimBarrier {
  private final Term term;
  private final ChannelTable channelTable;
  private final ClaimTable claimTable;
  private final SessionGateway gateway;
  private final GrantedKeys grantedKeys;
  private final ChannelChanges channelChanges;

  public TopicBarrier(
      Term term,
      ChannelTable channelTable,
      ClaimTable claimTable,
      SessionGateway gateway,
      GrantedKeys grantedKeys,
      ChannelChanges channelChanges) {
    this.channelChanges = channelChanges;
    this.term = term;
    this.channelTable = channelTable;
    this.claimTable = claimTable;
    this.gateway = gateway;
    this.grantedKeys = grantedKeys;
  }

  /** Returns the keys whose present holders {@code operation} must follow. */
  List<PutKey> listAwaitedKeys(Operation.ChannelOperation operation) {
    ObjectName name = operation.channel();
    if (operation instanceof Operation.Put) {
      PutKey key = new PutKey(name);
      return grantedKeys.isGranted(key) ? List.of(key) : List.of();
    } else if (!dependsOnPuts(operation) || TopicName.findKind(name) != TopicName.Kind.FEED) {
      return List.of();
    }
    return listClaimedKeys(TopicName.getPartitionName(name));
  }

  @Override
  public boolean deferChange(ObjectName name, Runnable retry) {
    return channelChanges.deferDeletion(name, retry);
  }

  @Override
  public void awaitPuts(ObjectName partition, Runnable task) {
    awaitHolders(listClaimedKeys(partition).iterator(), task);
  }

  private void awaitHolders(Iterator<PutKey> keys, Runnable task) {
    while (keys.hasNext()) {
      PutKey key = keys.next();
      if (grantedKeys.isGranted(key)) {
        var unused = grantedKeys.addWaiter(key, () -> awaitHolders(keys, task));
        return;
      }
    }
    task.run();
  }

  private List<PutKey> listClaimedKeys(ObjectName partition) {
    return claimTable.findClaims(footprint -> !footprint.putChannels().isEmpty()).stream()
        .flatMap(claim -> claim.getFootprint().putChannels().stream())
        .filter(key -> TopicName.findKind(key) == TopicName.Kind.KEY)
        .filter(key -> TopicName.getPartitionName(key).equals(partition))
        .map(PutKey::new)
        .toList();
  }

  private boolean dependsOnPuts(Operation.ChannelOperation operation) {
    if (operation instanceof Operation.Poll) {
      Channel window = channelTable.findChannel(operation.channel());
      return window != null && !window.hasQueuedValue();
    } else if (operation instanceof Operation.UseTopic use) {
      return use.request() instanceof TopicRequest.Seek
          || (use.request() instanceof TopicRequest.Subscribe
              && channelTable.findChannel(use.channel()) == null);
    }
    return operation.isChannelRead();
  }

  /** Runs {@code task} after the holders of {@code keys}. A poll fails if one of them is stuck. */
  void awaitKeys(
      LeaderSession session,
      long sequence,
      Operation.ChannelOperation operation,
      Iterator<PutKey> keys,
      Runnable task) {
    while (keys.hasNext()) {
      PutKey key = keys.next();
      if (grantedKeys.isGranted(key)) {
        Runnable resume =
            () -> {
              session.stopRequest(sequence);
              awaitKeys(session, sequence, operation, keys, task);
            };
        IntConsumer refusal =
            shard ->
                term.rejectRequest(session.getId(), sequence, new Result.ShardUnreachable(shard));
        gateway.deferRequest(
            session,
            sequence,
            grantedKeys.addWaiter(
                key, resume, operation instanceof Operation.Poll ? refusal : null));
        session.countRunningRequest(
            sequence, RequestSizes.estimateBytes(operation), term.context.nanoTime());
        return;
      }
    }
    task.run();
  }
}
