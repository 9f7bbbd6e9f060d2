package lockstep.simulation.workload;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import lockstep.checker.Effect;
import lockstep.checker.TopicHistory;
import lockstep.checker.TopicLifecycleHistory;
import lockstep.checker.ViolationException;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.simulation.environment.Scheduler;
import lockstep.wire.FormatVersion;
import org.jspecify.annotations.Nullable;

/**
 * A topic that the clients open, delete, subscribe to and put on for a while, with two partition
 * counts. Version 4 orders only the changes that do not overlap, so there they take turns.
 */
final class RecreatedTopic {
  private static final List<String> SUBSCRIPTION_NAMES = List.of("first", "second");
  private static final byte[] PROBE_VALUE = ProgramRun.encodePut(new Effect.Put(0, 0, false, 0, 0));

  /** The time in which a coordinator finishes a change, without faults. */
  private static final long CHANGE_NANOS = 5 * Scheduler.SECOND;

  private final Scheduler scheduler;
  private final List<SimulatedTopic> handles;
  private final TopicLifecycleHistory history;
  private final Set<SimulatedTopic> createdHandles = new HashSet<>();
  private final boolean isCoordinated;
  private long lastRetentionMillis = TopicSettings.DEFAULT_RETENTION_MILLIS;

  /** The changes that have not ended, or whose outcome is unknown. */
  private int unfinishedChangeCount;

  int remainingActionCount;

  RecreatedTopic(ClientContext context, String name) {
    scheduler = context.scheduler;
    isCoordinated = hasCoordinators(context);
    history = new TopicLifecycleHistory(name);
    int partitionCount = scheduler.getRandom().nextInt(1, 5);
    handles = List.of(createHandle(name, partitionCount), createHandle(name, partitionCount + 1));
    remainingActionCount = scheduler.getRandom().nextInt(5, 60);
  }

  private static SimulatedTopic createHandle(String name, int partitionCount) {
    return new SimulatedTopic(
        name, new TopicSettings(partitionCount, 0, TopicSettings.UNLIMITED_BYTES));
  }

  static boolean hasCoordinators(ClientContext context) {
    return context.core.getClusterVersion() >= FormatVersion.VERSION_5;
  }

  List<SimulatedTopic> getHandles() {
    return handles;
  }

  /** Starts one action. It can put {@code value} and its negation. */
  void startAction(ClientContext context, TopicActions actions, long value) {
    remainingActionCount--;
    SimulatedTopic handle = handles.get(scheduler.drawBoolean(0.8) ? 0 : 1);
    int choice = scheduler.getRandom().nextInt(12);
    // A client that has not learnt of version 5 could still reach a shard with version 4.
    boolean mayChange = isCoordinated ? hasCoordinators(context) : unfinishedChangeCount == 0;
    if (choice == 7 && isCoordinated && createdHandles.contains(handle)) {
      sendLateStep(actions, handle);
    } else if (choice >= 7 || !mayChange) {
      actions.putValue(handle, value, /* key= */ 0, /* isPlain= */ scheduler.drawBoolean(0.3));
    } else if (choice < 2) {
      openTopic(actions, handle, value);
    } else if (choice < 4) {
      deleteTopic(actions, handle, () -> openTopic(actions, handle, value));
    } else if (choice == 4) {
      deleteTopic(actions, handle, () -> {});
    } else {
      submitChange(
          actions,
          handle.name.toSubscription(scheduler.drawElement(SUBSCRIPTION_NAMES)),
          choice == 5 ? new TopicRequest.Subscribe(TopicRequest.LATEST) : new TopicRequest.Delete(),
          result -> {});
    }
  }

  /** Sends a step of a client of release 0.4, to shards that a creation has raised to version 5. */
  private void sendLateStep(TopicActions actions, SimulatedTopic handle) {
    boolean isDeletion = scheduler.drawBoolean(0.5);
    List<ObjectName> feeds =
        handle.name.toSubscription(scheduler.drawElement(SUBSCRIPTION_NAMES)).listFeeds();
    boolean isFeed = feeds.size() > 1 && scheduler.drawBoolean(0.5);
    TopicRequest creation =
        isFeed
            ? new TopicRequest.Subscribe(TopicRequest.EARLIEST)
            : new TopicRequest.CreatePartition(handle.settings);
    ObjectName part =
        scheduler.drawElement(
            isFeed ? feeds.subList(1, feeds.size()) : handle.name.listPartitions());
    actions.submitWithTimeout(
        new Operation.UseTopic(part, isDeletion ? new TopicRequest.Delete() : creation),
        result -> {});
  }

  private void openTopic(TopicActions actions, SimulatedTopic handle, long value) {
    long retentionMillis = ++lastRetentionMillis;
    submitChange(
        actions,
        handle.name,
        new TopicRequest.Open(handle.name.partitionCount(), retentionMillis, null),
        result -> {
          if (result instanceof Result.TopicOpened) {
            history.recordCreation(retentionMillis, scheduler.takeTimestamp());
            createdHandles.add(handle);
            actions.putValue(handle, value, /* key= */ 0, /* isPlain= */ false);
          }
        });
  }

  private void deleteTopic(TopicActions actions, SimulatedTopic handle, Runnable onSuccess) {
    TopicLifecycleHistory.Deletion deletion = history.addDeletion();
    submitChange(
        actions,
        handle.name,
        new TopicRequest.Delete(),
        result -> {
          if (TopicActions.isSuccess(result)) {
            deletion.endTime = scheduler.takeTimestamp();
            onSuccess.run();
          } else {
            deletion.isNotApplied = result != null;
          }
        });
  }

  private void submitChange(
      TopicActions actions,
      TopicName name,
      TopicRequest request,
      Consumer<@Nullable Result> onResult) {
    unfinishedChangeCount++;
    actions.submitWithTimeout(
        new Operation.UseTopic(name.toObjectName(), request),
        result -> {
          unfinishedChangeCount -= result == null ? 0 : 1;
          onResult.accept(result);
        });
  }

  /** Returns false if version 4 may have left a change half done. */
  boolean isCheckable() {
    return isCoordinated || unfinishedChangeCount == 0;
  }

  /**
   * Checks that the partitions agree, and that the last generation has the values that it must.
   *
   * @param runner returns the result of an operation, once it has a definite one
   * @param drainer drains a subscription
   */
  void checkTopic(
      Function<Operation, Result> runner,
      BiConsumer<SimulatedTopic, SimulatedTopic.Subscription> drainer) {
    // A request on a coordinator waits for its unfinished change, and repairs nothing.
    TopicName descriptor = handles.get(0).name.toDescriptor();
    TopicRequest mismatch = new TopicRequest.DeleteDescriptor(TopicName.MAX_PARTITIONS);
    var unused = runner.apply(new Operation.UseTopic(descriptor.toObjectName(), mismatch));
    List<SimulatedTopic> existingHandles =
        handles.stream().filter(handle -> checkAgreement(runner, handle)).toList();
    long retentionMillis = ++lastRetentionMillis;
    Result opened =
        runner.apply(
            new Operation.UseTopic(
                descriptor.toObjectName(), new TopicRequest.Open(null, retentionMillis, null)));
    if (!(opened instanceof Result.TopicOpened)) {
      opened =
          runner.apply(
              new Operation.UseTopic(descriptor.toObjectName(), TopicRequest.Open.DEFAULTS));
    }
    TopicSettings settings = ((Result.TopicOpened) opened).settings();
    List<Integer> partitionCounts =
        existingHandles.stream().map(handle -> handle.name.partitionCount()).toList();
    boolean wasAbsent = settings.retentionMillis() == retentionMillis;
    if (!partitionCounts.equals(wasAbsent ? List.of() : List.of(settings.partitionCount()))) {
      throw new ViolationException(
          "topic",
          "%s has partitions for the counts %s, and %s"
              .formatted(descriptor, partitionCounts, wasAbsent ? "no descriptor" : settings));
    }
    Set<Long> values = new HashSet<>();
    for (SimulatedTopic handle : existingHandles) {
      SimulatedTopic.Subscription audit = handle.addSubscription("audit");
      unused =
          runner.apply(
              new Operation.UseTopic(
                  audit.name(), new TopicRequest.Subscribe(TopicRequest.EARLIEST)));
      drainer.accept(handle, audit);
      audit.history().deliveries.forEach(delivery -> values.add(delivery.value));
    }
    List<TopicHistory.Put> puts = new ArrayList<>();
    handles.forEach(handle -> puts.addAll(handle.history.puts.values()));
    history.checkValues(puts, settings.retentionMillis(), values);
    if (wasAbsent) {
      ObjectName created =
          TopicName.ofTopic(descriptor.topic(), settings.partitionCount()).toObjectName();
      unused = runner.apply(new Operation.UseTopic(created, new TopicRequest.Delete()));
    }
  }

  /** Returns whether the partitions of {@code handle} exist. */
  private boolean checkAgreement(Function<Operation, Result> runner, SimulatedTopic handle) {
    for (String subscription : SUBSCRIPTION_NAMES) {
      List<ObjectName> feeds = handle.name.toSubscription(subscription).listFeeds();
      // The change of a client that has failed can still be under way.
      if (listExistences(runner, feeds, Operation.GetStatistics::new).size() > 1) {
        scheduler.runFor(CHANGE_NANOS);
        requireAgreement(feeds, listExistences(runner, feeds, Operation.GetStatistics::new));
      }
    }
    List<ObjectName> keys = handle.listKeyNames();
    Set<Boolean> existences =
        listExistences(runner, keys, key -> new Operation.Put(key, PROBE_VALUE));
    requireAgreement(keys, existences);
    return existences.contains(true);
  }

  private static Set<Boolean> listExistences(
      Function<Operation, Result> runner,
      List<ObjectName> parts,
      Function<ObjectName, Operation> probe) {
    return parts.stream()
        .map(probe.andThen(runner))
        .map(result -> !(result instanceof Result.Failed f && f.kind() == FailureKind.NOT_FOUND))
        .collect(Collectors.toSet());
  }

  private static void requireAgreement(List<ObjectName> parts, Set<Boolean> existences) {
    if (existences.size() > 1) {
      throw new ViolationException("topic", "only some of " + parts + " exist");
    }
  }
}
