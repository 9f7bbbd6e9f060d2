package lockstep.shard.leader.topic;

import java.util.function.IntSupplier;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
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
import lockstep.shard.topic.TopicChange;
import lockstep.shard.topic.TopicCommand;
import lockstep.shard.topic.TopicLayout;
import lockstep.shard.topic.TopicTable;
import lockstep.wire.FormatVersion;
import org.jspecify.annotations.Nullable;

/**
 * Runs the requests that create and delete topics and subscriptions, and seeks.
 *
 * <p>From version 5 on, the descriptor coordinates the partitions of a topic, and the feed on
 * partition 0 those of a subscription. A request on a coordinator changes all its parts. A request
 * on another part only makes that part agree with its coordinator. In version 4, each request
 * changes just the name that it has.
 */
public final class TopicRequests {
  private static final Result DONE = new Result.Done();

  /** A request that has been admitted. */
  private record Request(long sessionId, long sequence, ObjectName name, TopicName parsedName) {}

  private final Term term;
  private final IntSupplier version;
  private final TopicTable table;
  private final TopicLayout layout;
  private final Feeder feeder;
  private final TopicAdmission admission;
  private final TopicCoordinator coordinator;
  private final PartUpdater updater;
  private final TopicWaiters<Runnable> versionWaiters = new TopicWaiters<>();

  TopicRequests(
      Term term,
      IntSupplier version,
      TopicTable table,
      TopicLayout layout,
      ClaimBarrier barrier,
      Feeder feeder) {
    this.term = term;
    this.version = version;
    this.table = table;
    this.layout = layout;
    this.feeder = feeder;
    admission = new TopicAdmission(term, table);
    TopicLinks links = new TopicLinks(term, this::handleMessage);
    coordinator = new TopicCoordinator(term, table, links);
    updater = new PartUpdater(term, table, layout, links, admission, barrier, feeder);
  }

  /** Continues the changes of earlier terms. */
  public void start() {
    coordinator.start();
  }

  private boolean isCoordinated() {
    return version.getAsInt() >= FormatVersion.VERSION_5;
  }

  private static boolean isCoordinator(TopicName name) {
    return name.kind() == TopicName.Kind.FEED
        ? name.partition() == 0
        : name.equals(name.toDescriptor());
  }

  /** Returns whether {@code request} is one that a name of {@code kind} accepts. */
  private static boolean isSupported(TopicName.Kind kind, TopicRequest request) {
    return request instanceof TopicRequest.AwaitCoordinator
        || switch (kind) {
          case DESCRIPTOR ->
              request instanceof TopicRequest.Open
                  || request instanceof TopicRequest.DeleteDescriptor;
          case PARTITION ->
              request instanceof TopicRequest.CreatePartition
                  || request instanceof TopicRequest.Delete;
          case FEED ->
              request instanceof TopicRequest.Subscribe
                  || request instanceof TopicRequest.Seek
                  || request instanceof TopicRequest.Delete;
          default -> false;
        };
  }

  /** Returns null unless the name of {@code use} is well-formed and accepts its request. */
  private static @Nullable TopicName parseTarget(Operation.UseTopic use) {
    TopicName name = TopicName.parse(use.channel());
    return name != null
            && isSupported(name.kind(), use.request())
            && (name.kind() != TopicName.Kind.DESCRIPTOR || isCoordinator(name))
        ? name
        : null;
  }

  /**
   * Returns null unless {@code use} must wait. It then either completes by itself, or {@code retry}
   * runs.
   */
  public @Nullable RunningRequest deferRequest(
      long sessionId, long sequence, Operation.UseTopic use, Runnable retry) {
    ObjectName name = use.channel();
    TopicName parsed = parseTarget(use);
    if (use.request() instanceof TopicRequest.AwaitCoordinator) {
      return isCoordinated() ? null : versionWaiters.addWaiter(name, retry);
    } else if (!isCoordinated() || parsed == null || use.request() instanceof TopicRequest.Seek) {
      return null;
    } else if (isCoordinator(parsed)) {
      return coordinator.deferRequest(name, retry);
    }
    ObjectName partition = TopicName.getPartitionName(name);
    boolean isNotFound =
        use.request() instanceof TopicRequest.Subscribe
            && table.findPartition(partition) == null
            && !table.catalog.isReserved(partition);
    return isNotFound || updater.isFulfilled(name, use.request())
        ? null
        : updater.startQuery(sessionId, sequence, name, use.request());
  }

  /** Returns whether {@link #tryRunRequest} would change what the claims on its name have read. */
  public boolean conflictsWithClaims(Operation.UseTopic use) {
    if (use.request() instanceof TopicRequest.Seek) {
      return table.findFeed(use.channel()) != null;
    } else if (isCoordinated() || parseTarget(use) == null) {
      return false;
    }
    return use.request() instanceof TopicRequest.CreatePartition
        ? table.findPartition(use.channel()) == null
        : use.request() instanceof TopicRequest.Delete
            && !updater.isFulfilled(use.channel(), use.request());
  }

  /** Runs {@code use}, which need not wait. Returns false if its name does not support it. */
  boolean tryRunRequest(long sessionId, long sequence, Operation.UseTopic use) {
    TopicName parsed = parseTarget(use);
    if (parsed == null) {
      return false;
    }
    Request request = new Request(sessionId, sequence, use.channel(), parsed);
    if (use.request() instanceof TopicRequest.Open open) {
      openDescriptor(request, open);
    } else if (use.request() instanceof TopicRequest.DeleteDescriptor deletion) {
      deleteDescriptor(request, deletion.partitionCount());
    } else if (use.request() instanceof TopicRequest.CreatePartition creation) {
      createPartition(request, creation.settings());
    } else if (use.request() instanceof TopicRequest.Subscribe subscription) {
      createFeed(request, subscription.startMillis());
    } else if (use.request() instanceof TopicRequest.Seek seek) {
      seekFeed(request, seek.startMillis());
    } else if (use.request() instanceof TopicRequest.Delete) {
      deletePart(request);
    } else {
      completeRequest(request, DONE, null);
    }
    return true;
  }

  private void openDescriptor(Request request, TopicRequest.Open open) {
    TopicSettings existing = table.findDescriptor(request.name());
    if (existing == null) {
      int partitionCount = Math.min(term.shardMap.shardCount(), TopicName.MAX_PARTITIONS);
      createDescriptor(
          request,
          open.overrideSettings(
              new TopicSettings(
                  partitionCount,
                  TopicSettings.DEFAULT_RETENTION_MILLIS,
                  TopicSettings.UNLIMITED_BYTES)));
    } else if (open.overrideSettings(existing).equals(existing)) {
      completeRequest(request, new Result.TopicOpened(existing), null);
    } else {
      String message =
          "%s already exists with %s, so it cannot be opened with %s; omit the options to use it as it is"
              .formatted(
                  request.parsedName().describe(),
                  existing.describe(),
                  open.overrideSettings(existing).describe());
      completeRequest(request, new Result.Failed(FailureKind.FUNCTION_REJECTED, message), null);
    }
  }

  private void createDescriptor(Request request, TopicSettings settings) {
    Result.Failed refusal = admission.checkDescriptor();
    Result opened = new Result.TopicOpened(settings);
    if (refusal != null) {
      completeRequest(request, refusal, null);
    } else if (isCoordinated()) {
      term.appendCommand(
          new Command.ChangeTopic(new TopicCommand.CreateGeneration(request.name(), settings)));
      startChange(request, settings.partitionCount(), new PartChange.ReservePartition(), opened);
    } else {
      completeRequest(request, opened, new TopicCommand.CreateDescriptor(request.name(), settings));
    }
  }

  private void deleteDescriptor(Request request, int partitionCount) {
    TopicSettings settings = table.findDescriptor(request.name());
    if (settings == null || settings.partitionCount() != partitionCount) {
      completeRequest(request, DONE, null);
    } else if (isCoordinated()) {
      startChange(request, partitionCount, new PartChange.DeletePartition(), DONE);
    } else {
      completeRequest(request, DONE, new TopicCommand.Delete(request.name()));
    }
  }

  /** Only version 4 gets here. */
  private void createPartition(Request request, TopicSettings settings) {
    Result.Failed refusal = admission.checkPartition(request.name());
    if (refusal != null || table.findPartition(request.name()) != null) {
      completeRequest(request, refusal == null ? DONE : refusal, null);
    } else {
      TopicLayout partitionLayout = layout.derivePartitionLayout(settings);
      completeRequest(
          request,
          DONE,
          new TopicCommand.CreatePartition(request.name(), settings, partitionLayout));
    }
  }

  private void createFeed(Request request, long startMillis) {
    ObjectName partitionName = TopicName.getPartitionName(request.name());
    Partition partition = table.findPartition(partitionName);
    if (partition == null || table.findFeed(request.name()) != null) {
      completeRequest(request, partition == null ? createNotFound(partitionName) : DONE, null);
      return;
    }
    Result.Failed refusal = admission.checkFeed(request.name(), partition);
    if (refusal != null) {
      completeRequest(request, refusal, null);
    } else if (isCoordinated()) {
      long generation = table.catalog.getGeneration(partitionName);
      startFeedChange(request, new PartChange.CreateFeed(generation, startMillis));
    } else {
      completeRequest(request, DONE, new TopicCommand.Seek(request.name(), startMillis));
      feeder.checkFeed(request.name());
    }
  }

  private void seekFeed(Request request, long startMillis) {
    if (table.findFeed(request.name()) == null) {
      completeRequest(request, createNotFound(request.name()), null);
    } else {
      completeRequest(request, DONE, new TopicCommand.Seek(request.name(), startMillis));
      feeder.checkFeed(request.name());
    }
  }

  private void deletePart(Request request) {
    if (!isCoordinated()) {
      completeRequest(request, DONE, new TopicCommand.Delete(request.name()));
    } else if (table.findFeed(request.name()) == null) {
      completeRequest(request, DONE, null);
    } else {
      long generation = table.catalog.getGeneration(TopicName.getPartitionName(request.name()));
      startFeedChange(request, new PartChange.DeleteFeed(generation));
    }
  }

  private void startFeedChange(Request request, PartChange step) {
    startChange(request, request.parsedName().partitionCount(), step, DONE);
  }

  private void startChange(Request request, int partitionCount, PartChange step, Result result) {
    coordinator.startStep(
        new TopicChange(
            request.name(), partitionCount, step, request.sessionId(), request.sequence(), result));
  }

  private void completeRequest(Request request, Result result, @Nullable TopicCommand change) {
    term.appendCommand(
        new Command.CompleteTopicRequest(request.sessionId(), request.sequence(), result, change));
  }

  static Result createNotFound(ObjectName name) {
    return new Result.Failed(
        FailureKind.NOT_FOUND,
        TopicName.describe(name)
            + " does not exist: it was never created or has been deleted; create it first");
  }

  /** Handles a message from shard {@code source}, which may be this one. */
  public void handleMessage(int source, LinkMessage.Topic message) {
    if (message instanceof LinkMessage.UpdatePart update) {
      updater.handleUpdate(source, update);
    } else if (message instanceof LinkMessage.PartUpdated reply) {
      coordinator.handleUpdated(reply);
    } else if (message instanceof LinkMessage.QueryPart query) {
      coordinator.handleQuery(source, query);
    } else {
      coordinator.handleTerm(source, ((LinkMessage.PartTerm) message).term());
    }
  }

  void handleTick() {
    if (isCoordinated()) {
      versionWaiters.listAllWaiters().forEach(waiter -> waiter.request.run());
    }
    coordinator.handleTick();
    updater.handleTick();
  }
}
