package lockstep.simulation.workload;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import lockstep.checker.TopicChecker;
import lockstep.checker.TopicHistory;
import lockstep.protocol.ChannelStatistics;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulationFailure;
import org.jspecify.annotations.Nullable;

/**
 * Uses three topics beside the other operations of the clients: one that retains everything, one
 * that deletes what is acknowledged, and one with a size limit. They also use one {@link
 * RecreatedTopic} after another.
 */
final class TopicWorkload {
  private static final double PROBABILITY = 0.4;
  private static final int MAX_RECREATED_TOPICS = 12;

  /** A subscription that the clients take from while faults happen. */
  private record Source(SimulatedTopic topic, SimulatedTopic.Subscription subscription) {}

  private final Scheduler scheduler;
  private final long progressTimeout;
  private final SimulatedTopic archive;
  private final List<SimulatedTopic> topics;
  private final List<Source> sources = new ArrayList<>();
  private final Source rewound;

  /** It is drained only at the end, so its topic must keep every value even on a full disk. */
  private final Source stopped;

  /** It takes nothing from the topic with a size limit, so it misses every deleted value. */
  private final Source lagged;

  private final Map<SimulatedClient, TopicActions> actionsByClient = new LinkedHashMap<>();
  private final List<RecreatedTopic> recreatedTopics = new ArrayList<>();
  private final String recreatedPrefix;
  private final long meanInterval;
  private long lastValue;

  private TopicWorkload(Scheduler scheduler, int generation, long progressTimeout) {
    this.scheduler = scheduler;
    this.progressTimeout = progressTimeout;
    // No channel and no other workload has these values.
    lastValue = (1L + generation) << 56;
    recreatedPrefix = "recreated" + generation + "-";
    long unlimited = TopicSettings.UNLIMITED_BYTES;
    long day = TopicSettings.DEFAULT_RETENTION_MILLIS;
    archive = createTopic("archive" + generation, day, unlimited);
    SimulatedTopic queue =
        createTopic("queue" + generation, scheduler.getRandom().nextInt(300), unlimited);
    SimulatedTopic limited =
        createTopic("limited" + generation, day, scheduler.drawLogUniform(200, 4000));
    topics = List.of(archive, queue, limited);
    rewound = addSource(queue, "rewound");
    stopped = new Source(archive, archive.addSubscription("stopped"));
    lagged = new Source(limited, limited.addSubscription("lagged"));
    lagged.subscription().history().includedFromTime = TopicHistory.NEVER;
    topics.forEach(topic -> addSource(topic, "live"));
    meanInterval =
        scheduler.drawLogUniform(20 * Scheduler.MILLISECOND, 300 * Scheduler.MILLISECOND);
  }

  /** Returns null for a seed without topics, and then draws no random number. */
  static @Nullable TopicWorkload drawWorkload(
      Scheduler scheduler, int generation, long progressTimeout) {
    return new SplittableRandom(~scheduler.getSeed()).nextDouble() < PROBABILITY
        ? new TopicWorkload(scheduler, generation, progressTimeout)
        : null;
  }

  private SimulatedTopic createTopic(String name, long retentionMillis, long maxBytes) {
    return new SimulatedTopic(
        name, new TopicSettings(scheduler.getRandom().nextInt(1, 5), retentionMillis, maxBytes));
  }

  private Source addSource(SimulatedTopic topic, String name) {
    Source source = new Source(topic, topic.addSubscription(name));
    sources.add(source);
    return source;
  }

  private TopicActions getActions(SimulatedClient client) {
    return actionsByClient.computeIfAbsent(client, unused -> new TopicActions(client.context));
  }

  void createTopics(SimulatedClient client) {
    for (SimulatedTopic topic : topics) {
      TopicSettings settings = topic.settings;
      runRequest(
          client,
          topic.name.toObjectName(),
          new TopicRequest.Open(
              settings.partitionCount(), settings.retentionMillis(), settings.maxBytes()));
    }
    for (Source source : Stream.concat(sources.stream(), Stream.of(stopped, lagged)).toList()) {
      runRequest(
          client, source.subscription().name(), new TopicRequest.Subscribe(TopicRequest.EARLIEST));
    }
  }

  /** Repeats {@code request} until it succeeds, or its topic turns out to be lost. */
  private void runRequest(SimulatedClient client, ObjectName name, TopicRequest request) {
    long deadline = scheduler.getTime() + progressTimeout;
    AtomicReference<@Nullable Result> result = new AtomicReference<>();
    do {
      if (scheduler.getTime() > deadline) {
        throw new SimulationFailure("progress: " + request + " on " + name + " ends in " + result);
      }
      getActions(client).submitOperation(new Operation.UseTopic(name, request), result::set);
      waitForOperations();
    } while (!TopicActions.isSuccess(result.get()) && !client.context.history.allowsLostWrites);
  }

  void scheduleActions(SimulatedClient client) {
    client.context.loop.schedule(
        scheduler.getRandom().nextLong(2 * meanInterval),
        () -> {
          if (!client.context.isFinishing && !client.context.isClosing) {
            startActions(client);
            scheduleActions(client);
          }
        });
  }

  void startActions(SimulatedClient client) {
    TopicActions actions = getActions(client);
    SimulatedTopic topic = scheduler.drawElement(topics);
    Source source = scheduler.drawElement(sources);
    int choice = scheduler.getRandom().nextInt(20);
    if (choice % 5 == 0 && actions.hasRoom()) {
      actions.peekValues(source.topic(), source.subscription());
    }
    for (int count = choice < 16 ? scheduler.getRandom().nextInt(1, 8) : 1;
        count > 0 && actions.hasRoom();
        count--) {
      switch (choice) {
        case 11, 12, 13, 14 -> actions.takeValue(source.topic(), source.subscription());
        case 15 -> actions.pollValue(source.topic(), source.subscription());
        case 16, 17, 18 -> actions.openWindow(source.topic(), source.subscription());
        case 19 -> actions.rewind(rewound.subscription());
        default -> actions.putValue(topic, ++lastValue);
      }
    }
    if (choice % 2 == 0) {
      useRecreatedTopic(client);
    }
  }

  /** Makes all clients start actions on one topic at about the same time. */
  private void useRecreatedTopic(SimulatedClient initiator) {
    int count = recreatedTopics.size();
    if (count == 0 || recreatedTopics.get(count - 1).remainingActionCount <= 0) {
      boolean isCoordinated = RecreatedTopic.hasCoordinators(initiator.context);
      if (count >= MAX_RECREATED_TOPICS / (isCoordinated ? 1 : 2)) {
        return;
      }
      recreatedTopics.add(new RecreatedTopic(initiator.context, recreatedPrefix + count));
    }
    RecreatedTopic topic = recreatedTopics.get(recreatedTopics.size() - 1);
    actionsByClient.forEach(
        (client, actions) -> {
          if (client.getProcess().isAlive()) {
            client.context.loop.schedule(
                scheduler.drawLogUniform(1, 30 * Scheduler.MILLISECOND),
                () -> {
                  if (!client.context.isFinishing
                      && !client.context.isClosing
                      && actions.hasRoom()) {
                    topic.startAction(client.context, actions, ++lastValue);
                  }
                });
          }
        });
  }

  /**
   * Drains every subscription, checks the histories, and deletes the topics. No fault is active.
   */
  void finishTopics(SimulatedClient client) {
    waitForOperations();
    boolean isComplete = !client.context.history.allowsTopicGaps;
    for (Source source : sources) {
      drainSharedSource(client, source, isComplete);
    }
    drainFromInstant(client);
    drainByPolls(client, stopped);
    if (isComplete) {
      checkGap(client);
      checkRecreatedTopics(client);
    }
    if (!client.context.history.allowsLostWrites) {
      topics.forEach(topic -> TopicChecker.checkHistory(topic.history, !isComplete));
    }
    deleteTopics(client);
  }

  private void checkRecreatedTopics(SimulatedClient client) {
    for (RecreatedTopic topic : recreatedTopics) {
      if (topic.isCheckable() && !client.context.history.allowsLostWrites) {
        topic.checkTopic(
            operation -> runOperation(client, operation),
            (handle, subscription) -> drainByPolls(client, new Source(handle, subscription)));
      }
    }
  }

  /** Repeats {@code operation} until it has a result that is no temporary refusal. */
  private Result runOperation(SimulatedClient client, Operation operation) {
    long deadline = scheduler.getTime() + progressTimeout;
    AtomicReference<@Nullable Result> answer = new AtomicReference<>();
    while (scheduler.getTime() <= deadline) {
      getActions(client).submitOperation(operation, answer::set);
      waitForOperations();
      Result result = answer.get();
      if (result != null && !result.isRefusal()) {
        return result;
      }
    }
    throw new SimulationFailure("progress: " + operation + " ends in " + answer);
  }

  /** Values can be delayed, or held by a client that has failed. */
  private void drainSharedSource(SimulatedClient client, Source source, boolean isComplete) {
    long deadline = scheduler.getTime() + 2 * progressTimeout;
    AtomicReference<@Nullable Result> result = new AtomicReference<>();
    while (true) {
      drainByPolls(client, source);
      getActions(client)
          .submitOperation(new Operation.GetStatistics(source.subscription().name()), result::set);
      waitForOperations();
      if (!isComplete
          || (result.get() instanceof Result.Statistics read && isEmpty(read.statistics()))) {
        return;
      } else if (scheduler.getTime() > deadline) {
        throw new SimulationFailure(
            "progress: " + source.subscription().name() + " keeps " + result);
      }
      scheduler.runFor(200 * Scheduler.MILLISECOND);
    }
  }

  private static boolean isEmpty(ChannelStatistics statistics) {
    return statistics.bufferedCount() + statistics.delayedCount() + statistics.heldCount() == 0;
  }

  private void checkGap(SimulatedClient client) {
    long earlierMissedCount = countMissedValues(client);
    SimulatedTopic.Subscription reader = lagged.topic().addSubscription("after-gap");
    runRequest(client, reader.name(), new TopicRequest.Subscribe(TopicRequest.EARLIEST));
    drainByPolls(client, new Source(lagged.topic(), reader));
    reader.history().missedCount = countMissedValues(client);
    TopicChecker.checkGap(
        lagged.topic().history, reader.history(), earlierMissedCount, reader.history().missedCount);
  }

  private long countMissedValues(SimulatedClient client) {
    Result result = runOperation(client, new Operation.GetStatistics(lagged.subscription().name()));
    return result instanceof Result.Lagged gap ? gap.missedCount() : 0;
  }

  private void drainFromInstant(SimulatedClient client) {
    SimulatedTopic.Subscription timed = archive.addSubscription("timed");
    long ageMillis =
        scheduler.getRandom().nextLong(1 + scheduler.getTime() / Scheduler.MILLISECOND);
    long time = scheduler.getTime() - ageMillis * Scheduler.MILLISECOND;
    timed.history().excludedUntilTime = time - Scheduler.MILLISECOND;
    timed.history().includedFromTime = time + Scheduler.MILLISECOND;
    runRequest(
        client,
        timed.name(),
        new TopicRequest.Subscribe(scheduler.getWallClockMillis() - ageMillis));
    drainByPolls(client, new Source(archive, timed));
  }

  private void drainByPolls(SimulatedClient client, Source source) {
    getActions(client).drainByPolls(source.topic(), source.subscription());
    List<TopicHistory.Delivery> deliveries = source.subscription().history().deliveries;
    int count;
    do {
      count = deliveries.size();
    } while (!scheduler.runUntil(this::areOperationsFinished, progressTimeout)
        && deliveries.size() > count);
    waitForOperations();
  }

  private void deleteTopics(SimulatedClient client) {
    listAllTopics()
        .forEach(topic -> runRequest(client, topic.name.toObjectName(), new TopicRequest.Delete()));
  }

  private List<SimulatedTopic> listAllTopics() {
    return Stream.concat(
            topics.stream(), recreatedTopics.stream().flatMap(topic -> topic.getHandles().stream()))
        .toList();
  }

  /**
   * Checks the stopped subscription of a cluster that was restored from a backup of this workload,
   * and deletes the topics.
   *
   * @param client of the restored cluster, which has a scheduler of its own
   */
  void checkRestore(SimulatedClient client, long startTime, long captureTime, long timeout) {
    TopicActions actions = new TopicActions(client.context);
    SimulatedTopic restored = new SimulatedTopic(archive.name.topic(), archive.settings);
    restored.history.puts.putAll(archive.history.puts);
    SimulatedTopic.Subscription subscription = restored.addSubscription("stopped");
    subscription.history().includedUntilTime = startTime;
    subscription.history().excludedFromTime = captureTime;
    actions.drainByPolls(restored, subscription);
    waitUntilIdle(client, actions, timeout * (1 + archive.history.puts.size() / 100));
    TopicChecker.checkHistory(restored.history);
    for (SimulatedTopic topic : listAllTopics()) {
      actions.submitOperation(
          new Operation.UseTopic(topic.name.toObjectName(), new TopicRequest.Delete()),
          result -> {});
    }
    waitUntilIdle(client, actions, timeout);
  }

  private static void waitUntilIdle(SimulatedClient client, TopicActions actions, long timeout) {
    if (!client.context.scheduler.runUntil(actions::isIdle, timeout)) {
      throw new SimulationFailure("progress: operations on restored topics are still pending");
    }
  }

  private void waitForOperations() {
    if (!scheduler.runUntil(this::areOperationsFinished, progressTimeout)) {
      throw new SimulationFailure(
          "progress: operations on topics are still pending in "
              + actionsByClient.keySet().stream().filter(this::isBusy).toList());
    }
  }

  private boolean areOperationsFinished() {
    for (SimulatedClient client : actionsByClient.keySet()) {
      if (isBusy(client)) {
        return false;
      }
    }
    return true;
  }

  private boolean isBusy(SimulatedClient client) {
    return client.getProcess().isAlive() && !getActions(client).isIdle();
  }
}
