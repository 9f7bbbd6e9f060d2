package lockstep.shard.leader.topic;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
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
import lockstep.shard.topic.TopicChange;
import lockstep.shard.topic.TopicCommand;
import lockstep.shard.topic.TopicTable;
import org.jspecify.annotations.Nullable;

/** Sends each logged {@link TopicChange} to its parts until all have applied it. */
final class TopicCoordinator {
  /** The parts that have not acknowledged the current step of a change. */
  private static final class Progress {
    final TopicChange change;
    final Set<ObjectName> pendingParts;
    final long firstMessageNumber;
    long retransmissionTime;

    Progress(TopicChange change, long firstMessageNumber) {
      this.change = change;
      this.firstMessageNumber = firstMessageNumber;
      pendingParts = new LinkedHashSet<>(change.listParts());
    }
  }

  private final Term term;
  private final TopicTable table;
  private final TopicLinks links;
  private final Map<ObjectName, Progress> progressByName = new LinkedHashMap<>();
  private final TopicWaiters<Runnable> waiters = new TopicWaiters<>();

  /** The highest known term of each shard. */
  private final long[] shardTerms;

  private long lastMessageNumber;

  TopicCoordinator(Term term, TopicTable table, TopicLinks links) {
    this.term = term;
    this.table = table;
    this.links = links;
    shardTerms = new long[term.shardMap.shardCount()];
  }

  /** Continues the changes of earlier terms. */
  void start() {
    shardTerms[term.shard] = term.context.getTerm();
    table.catalog.getChanges().forEach(this::sendStep);
  }

  /** Returns null unless {@code name} has a change, at whose end {@code retry} then runs. */
  @Nullable RunningRequest deferRequest(ObjectName name, Runnable retry) {
    return table.catalog.findChange(name) == null ? null : waiters.addWaiter(name, retry);
  }

  /** Logs the first or next step of {@code change}, and sends it. */
  void startStep(TopicChange change) {
    term.appendCommand(new Command.ChangeTopic(new TopicCommand.StartStep(change)));
    sendStep(change);
  }

  private void sendStep(TopicChange change) {
    Progress progress = new Progress(change, lastMessageNumber + 1);
    progressByName.put(change.name(), progress);
    sendToPendingParts(progress);
  }

  private void sendToPendingParts(Progress progress) {
    progress.retransmissionTime = links.computeRetransmissionTime();
    progress.pendingParts.forEach(part -> sendUpdate(part, progress.change.step(), 0));
  }

  private void sendUpdate(ObjectName part, @Nullable PartChange change, long queryId) {
    int shard = term.shardMap.getOwner(part);
    LinkMessage.UpdateId id = new LinkMessage.UpdateId(term.context.getTerm(), ++lastMessageNumber);
    links.sendMessage(
        shard, new LinkMessage.UpdatePart(part, change, id, shardTerms[shard], queryId));
  }

  void handleTerm(int source, long sourceTerm) {
    if (sourceTerm <= shardTerms[source]) {
      return;
    }
    shardTerms[source] = sourceTerm;
    for (Progress progress : progressByName.values()) {
      progress.pendingParts.stream()
          .filter(part -> term.shardMap.getOwner(part) == source)
          .forEach(part -> sendUpdate(part, progress.change.step(), 0));
    }
  }

  void handleUpdated(LinkMessage.PartUpdated reply) {
    Progress progress = progressByName.get(TopicName.getCoordinatorName(reply.part()));
    if (progress == null
        || reply.id().term() != term.context.getTerm()
        || reply.id().number() < progress.firstMessageNumber
        || !progress.pendingParts.remove(reply.part())) {
      return;
    }
    TopicChange change = progress.change;
    if (reply.refusal() != null) {
      startStep(change.withStep(new PartChange.ReleasePartition(), reply.refusal()));
    } else if (progress.pendingParts.isEmpty()) {
      finishStep(change);
    }
  }

  private void finishStep(TopicChange change) {
    ObjectName name = change.name();
    if (change.step() instanceof PartChange.ReservePartition) {
      TopicSettings settings = ((Result.TopicOpened) change.result()).settings();
      startStep(change.withStep(createPartitionChange(name, settings), change.result()));
      return;
    }
    progressByName.remove(name);
    term.appendCommand(new Command.ChangeTopic(new TopicCommand.FinishChange(name)));
    for (TopicWaiters<Runnable>.Waiter waiter : waiters.listWaiters(name)) {
      if (waiter.isWaiting() && table.catalog.findChange(name) == null) {
        waiter.request.run();
      }
    }
  }

  private PartChange createPartitionChange(ObjectName descriptor, TopicSettings settings) {
    return new PartChange.CreatePartition(table.catalog.getGeneration(descriptor), settings);
  }

  /** Answers {@code query} unless a change is under way. The sender repeats it. */
  void handleQuery(int source, LinkMessage.QueryPart query) {
    handleTerm(source, query.term());
    ObjectName name = TopicName.getCoordinatorName(query.part());
    if (query.term() == shardTerms[source] && table.catalog.findChange(name) == null) {
      sendUpdate(query.part(), findRepair(name, query), query.queryId());
    }
  }

  /** Returns the change that {@code query} asks for, if that makes its part agree with this one. */
  private @Nullable PartChange findRepair(ObjectName name, LinkMessage.QueryPart query) {
    boolean isDeletion = query.request() instanceof TopicRequest.Delete;
    if (TopicName.findKind(name) == TopicName.Kind.DESCRIPTOR) {
      TopicSettings settings = table.findDescriptor(name);
      int partitionCount = requireNonNull(TopicName.parse(query.part())).partitionCount();
      if (settings == null || settings.partitionCount() != partitionCount) {
        return isDeletion ? new PartChange.DeletePartition() : null;
      }
      return isDeletion ? null : createPartitionChange(name, settings);
    }
    ObjectName partition = TopicName.getPartitionName(name);
    long generation = table.catalog.getGeneration(partition);
    if (table.findFeed(name) == null) {
      return isDeletion && table.findPartition(partition) != null
          ? new PartChange.DeleteFeed(generation)
          : null;
    }
    return query.request() instanceof TopicRequest.Subscribe subscription
        ? new PartChange.CreateFeed(generation, subscription.startMillis())
        : null;
  }

  void handleTick() {
    for (Progress progress : progressByName.values()) {
      if (term.context.nanoTime() - progress.retransmissionTime >= 0) {
        sendToPendingParts(progress);
      }
    }
  }
}
