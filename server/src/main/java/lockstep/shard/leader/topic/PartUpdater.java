package lockstep.shard.leader.topic;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.shard.LinkMessage;
import lockstep.shard.leader.session.RunningRequest;
import lockstep.shard.leader.term.Term;
import lockstep.shard.state.Command;
import lockstep.shard.topic.PartChange;
import lockstep.shard.topic.Partition;
import lockstep.shard.topic.TopicCatalog;
import lockstep.shard.topic.TopicCommand;
import lockstep.shard.topic.TopicLayout;
import lockstep.shard.topic.TopicTable;
import org.jspecify.annotations.Nullable;

/**
 * Applies the updates of coordinators to the partitions and feeds of this shard.
 *
 * <p>An update counts only if it names this term, and is the newest from its shard in this term. So
 * a delayed one cannot undo a later one, and a deleted name needs no tombstone.
 */
final class PartUpdater {
  /** The request of a client on a part, which waits for the answer of its coordinator. */
  private static final class Query {
    final long sessionId;
    final long sequence;
    final LinkMessage.QueryPart message;
    long retransmissionTime;

    Query(long sessionId, long sequence, LinkMessage.QueryPart message) {
      this.sessionId = sessionId;
      this.sequence = sequence;
      this.message = message;
    }
  }

  private final Term term;
  private final TopicTable table;
  private final TopicCatalog catalog;
  private final TopicLayout layout;
  private final TopicLinks links;
  private final TopicAdmission admission;
  private final ClaimBarrier barrier;
  private final Feeder feeder;
  private final Map<Integer, LinkMessage.UpdateId> lastIdsByShard = new HashMap<>();

  /** The newest update of each part that waits for claims. */
  private final Map<ObjectName, LinkMessage.UpdatePart> updatesByPart = new HashMap<>();

  private final TopicWaiters<Query> queries = new TopicWaiters<>();
  private long lastQueryId;

  PartUpdater(
      Term term,
      TopicTable table,
      TopicLayout layout,
      TopicLinks links,
      TopicAdmission admission,
      ClaimBarrier barrier,
      Feeder feeder) {
    this.term = term;
    this.table = table;
    this.layout = layout;
    this.links = links;
    this.admission = admission;
    this.barrier = barrier;
    this.feeder = feeder;
    catalog = table.catalog;
  }

  /** Applies {@code request} to {@code part} if its coordinator agrees, and then completes it. */
  RunningRequest startQuery(long sessionId, long sequence, ObjectName part, TopicRequest request) {
    LinkMessage.QueryPart message =
        new LinkMessage.QueryPart(part, request, term.context.getTerm(), ++lastQueryId);
    Query query = new Query(sessionId, sequence, message);
    sendQuery(query);
    return queries.addWaiter(part, query);
  }

  private void sendQuery(Query query) {
    query.retransmissionTime = links.computeRetransmissionTime();
    links.sendMessage(getCoordinatorShard(query.message.part()), query.message);
  }

  private int getCoordinatorShard(ObjectName part) {
    return term.shardMap.getOwner(TopicName.getCoordinatorName(part));
  }

  void handleUpdate(int source, LinkMessage.UpdatePart update) {
    LinkMessage.UpdateId lastId = lastIdsByShard.get(source);
    if (update.targetTerm() != term.context.getTerm()) {
      links.sendMessage(source, new LinkMessage.PartTerm(term.context.getTerm()));
    } else if (lastId == null || update.id().isAfter(lastId)) {
      lastIdsByShard.put(source, update.id());
      if (update.change() == null) {
        completeQueries(update);
      } else if (updatesByPart.put(update.part(), update) == null) {
        applyAfterClaims(update.part());
      }
    }
  }

  private void applyAfterClaims(ObjectName part) {
    LinkMessage.UpdatePart update = requireNonNull(updatesByPart.get(part));
    PartChange change = update.change();
    TopicCommand command = createCommand(part, change);
    boolean createsOrDeletes =
        command instanceof TopicCommand.Delete
            || (change instanceof PartChange.CreatePartition && table.findPartition(part) == null);
    if (command instanceof TopicCommand.Seek seek && seek.startMillis() != TopicRequest.EARLIEST) {
      barrier.awaitPuts(TopicName.getPartitionName(part), () -> applyAfterPuts(part, change));
    } else if (!createsOrDeletes || !barrier.deferChange(part, () -> applyAfterClaims(part))) {
      applyUpdate(part);
    }
  }

  private void applyAfterPuts(ObjectName part, @Nullable PartChange awaitedChange) {
    PartChange change = requireNonNull(requireNonNull(updatesByPart.get(part)).change());
    if (change.equals(awaitedChange)) {
      applyUpdate(part);
    } else {
      applyAfterClaims(part);
    }
  }

  private void applyUpdate(ObjectName part) {
    LinkMessage.UpdatePart update = requireNonNull(updatesByPart.remove(part));
    PartChange change = update.change();
    ObjectName partition = TopicName.getPartitionName(part);
    if (change instanceof PartChange.CreateFeed creation
        && !hasGeneration(partition, creation.generation())
        && catalog.isReserved(partition)) {
      // The partition is about to be created, and the coordinator repeats the update.
      return;
    }
    TopicCommand command = createCommand(part, change);
    Result.Failed refusal =
        command instanceof TopicCommand.ReservePartition ? admission.checkPartition(part) : null;
    if (command != null && refusal == null) {
      term.appendCommand(new Command.ChangeTopic(command));
      if (command instanceof TopicCommand.Seek) {
        feeder.checkFeed(part);
      }
    }
    if (update.queryId() == 0) {
      links.sendMessage(
          getCoordinatorShard(part), new LinkMessage.PartUpdated(part, update.id(), refusal));
    }
    completeQueries(update);
  }

  /** Returns null if {@code change} has no effect on {@code part}. */
  private @Nullable TopicCommand createCommand(ObjectName part, @Nullable PartChange change) {
    ObjectName partitionName = TopicName.getPartitionName(part);
    Partition partition = table.findPartition(partitionName);
    boolean hasFeed = table.findFeed(part) != null;
    if (change instanceof PartChange.ReservePartition && !catalog.isReserved(part)) {
      return new TopicCommand.ReservePartition(part);
    } else if (change instanceof PartChange.ReleasePartition && catalog.isReserved(part)) {
      return new TopicCommand.ReleasePartition(part);
    } else if (change instanceof PartChange.CreatePartition creation) {
      TopicSettings settings =
          partition == null
              ? creation.settings()
              : selectLargerLimits(creation.settings(), partition.getSettings());
      boolean isCurrent =
          partition != null
              && hasGeneration(part, creation.generation())
              && partition.getSettings().equals(settings)
              && !catalog.isReserved(part);
      return isCurrent
          ? null
          : new TopicCommand.SetPartition(
              part, creation.generation(), settings, layout.derivePartitionLayout(settings));
    } else if (change instanceof PartChange.CreateFeed creation) {
      return hasGeneration(partitionName, creation.generation()) && !hasFeed
          ? new TopicCommand.Seek(part, creation.startMillis())
          : null;
    }
    boolean isDeletion =
        change instanceof PartChange.DeleteFeed deletion
            ? hasGeneration(partitionName, deletion.generation()) && hasFeed
            : change instanceof PartChange.DeletePartition && partition != null;
    return isDeletion ? new TopicCommand.Delete(part) : null;
  }

  /** Either the descriptor or the partition may be the stale one, so neither deletes values. */
  private static TopicSettings selectLargerLimits(TopicSettings first, TopicSettings second) {
    return new TopicSettings(
        first.partitionCount(),
        Math.max(first.retentionMillis(), second.retentionMillis()),
        Math.max(first.maxBytes(), second.maxBytes()));
  }

  private boolean hasGeneration(ObjectName partition, long generation) {
    return table.findPartition(partition) != null && catalog.getGeneration(partition) == generation;
  }

  /** Completes the query that {@code update} answers, and those whose request it has fulfilled. */
  private void completeQueries(LinkMessage.UpdatePart update) {
    for (TopicWaiters<Query>.Waiter waiter : queries.listWaiters(update.part())) {
      Query query = waiter.request;
      if (query.message.queryId() == update.queryId()
          || isFulfilled(update.part(), query.message.request())) {
        term.rejectRequest(query.sessionId, query.sequence, new Result.Done());
      }
    }
  }

  /** Returns whether {@code part} already is as {@code request} asks, in any generation. */
  boolean isFulfilled(ObjectName part, TopicRequest request) {
    boolean hasFeed = table.findFeed(part) != null;
    return request instanceof TopicRequest.Delete
        ? !hasFeed && table.findPartition(part) == null
        : hasFeed;
  }

  void handleTick() {
    for (TopicWaiters<Query>.Waiter waiter : queries.listAllWaiters()) {
      if (term.context.nanoTime() - waiter.request.retransmissionTime >= 0) {
        sendQuery(waiter.request);
      }
    }
  }
}
