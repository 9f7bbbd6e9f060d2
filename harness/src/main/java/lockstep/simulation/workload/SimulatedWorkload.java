package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import lockstep.checker.HistoryChecker;
import lockstep.checker.HistoryEvent;
import lockstep.checker.SnapshotLossChecker;
import lockstep.client.session.WindowLimits;
import lockstep.protocol.ObjectName;
import lockstep.shard.object.WatchTable;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.SimulationFailure;
import lockstep.transport.Address;
import org.jspecify.annotations.Nullable;

/** The clients of a simulation, and the history that they record. */
public final class SimulatedWorkload {
  static final int DRAIN_TAKES_PER_CHANNEL = 4;

  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final List<Address> serverAddresses;
  private final long progressTimeout;
  private final WorkloadProfile profile;
  private final HistoryRecorder history;
  private final @Nullable TopicWorkload topics;
  private final @Nullable AccessWorkload access;
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final int generation;
  private @Nullable BackupClient backups;
  private @Nullable BulkWorkload bulk;
  private long commonFaultEndTime;

  /**
   * Creates a workload whose operations must end within {@code progressTimeout} of healing.
   *
   * @param generation the number of workloads whose objects the cluster has already
   */
  public SimulatedWorkload(
      Scheduler scheduler,
      SimulatedNetwork network,
      List<Address> serverAddresses,
      long progressTimeout,
      int generation) {
    this.scheduler = scheduler;
    this.network = network;
    this.serverAddresses = serverAddresses;
    this.progressTimeout = progressTimeout;
    this.generation = generation;
    profile = new WorkloadProfile(scheduler, generation);
    history = new HistoryRecorder(scheduler, generation);
    topics = TopicWorkload.drawWorkload(scheduler, generation, progressTimeout);
    access = AccessWorkload.drawWorkload(scheduler, generation);
    scheduler.trace("workload", profile);
  }

  /** Fits the values to small limits, and enables {@link #startBulkBurst}. */
  public void scaleLimits(
      int maxValueBytes, int maxTransactionBytes, WindowLimits windows, int shardCount) {
    profile.windowLimits = windows;
    profile.limitTransactionBytes(maxTransactionBytes);
    bulk = new BulkWorkload(scheduler, generation, shardCount, maxValueBytes);
  }

  /** Makes a random client start many operations with the largest values. */
  public void startBulkBurst() {
    List<SimulatedClient> activeClients = getActiveClients();
    if (bulk != null && !activeClients.isEmpty()) {
      bulk.startBurst(scheduler.drawElement(activeClients).context);
    }
  }

  public List<HistoryEvent> getHistory() {
    return history.events;
  }

  /** Checks the history so far, unless it may lack writes. */
  public void checkHistory() {
    if (!history.allowsLostWrites) {
      HistoryChecker.checkHistory(history.events, this::allowsWatchSkip);
    }
  }

  public void checkSnapshotLosses(List<SnapshotLossChecker.Term> terms) {
    SnapshotLossChecker.checkLosses(history.snapshotLosses, terms, history.events);
  }

  /** Checks the history for the last time. The clients go on, and must still make progress. */
  public void allowLostWrites() {
    checkHistory();
    history.allowsLostWrites = true;
    allowTopicGaps();
  }

  /** A forced recovery drops a damaged file of a topic from the copy that it continues. */
  public void allowTopicGaps() {
    history.allowsTopicGaps = true;
    stopBackups();
  }

  /** From now on, an unknown outcome is no sign that the client's session has expired. */
  public void allowUnknownOutcomes() {
    history.allowsUnknownOutcomes = true;
  }

  public boolean allowsLostWrites() {
    return history.allowsLostWrites;
  }

  private void stopBackups() {
    if (backups != null) {
      backups.stop();
    }
  }

  /** The {@link lockstep.checker.WatchSkipRule} of this workload. */
  private boolean allowsWatchSkip(long distance, List<Long> writerIds) {
    return writerIds.stream().mapToLong(profile::getPaddingBytes).sum()
        > WatchTable.MAX_BUFFERED_BYTES;
  }

  public List<SimulatedClient> getActiveClients() {
    return clients.stream().filter(SimulatedClient::isActive).toList();
  }

  private SimulatedClient createClient() {
    List<Address> seeds = new ArrayList<>(serverAddresses);
    Collections.rotate(seeds, scheduler.getRandom().nextInt(seeds.size()));
    SimulatedClient client =
        new SimulatedClient(clients.size(), scheduler, network, seeds, profile, history);
    if (access != null) {
      client
          .getHost()
          .setClientName(clients.size() % 2 == 0 ? AccessWorkload.OWNER : AccessWorkload.GUEST);
    }
    clients.add(client);
    if (scheduler.getTime() < commonFaultEndTime) {
      client.recordFault(commonFaultEndTime - scheduler.getTime());
    }
    return client;
  }

  /** Creates the channels and starts the clients. */
  public void startClients() {
    SimulatedClient first = createClient();
    profile.channels.forEach(first.channels::createChannel);
    if (access != null) {
      new AccessActions(first, access).changeChannel(/* isCreation= */ true);
    }
    if (bulk != null) {
      bulk.createObjects(first.context);
    }
    waitForOperations();
    if (topics != null) {
      topics.createTopics(first);
    }
    startActions(first);
    for (int count = 1; count < profile.clientCount; count++) {
      addClient();
    }
    if (scheduler.drawBoolean(0.3)) {
      backups = new BackupClient(scheduler, network, serverAddresses, profile, history, topics);
      backups.startBackup();
      clients.forEach(client -> SimulatedSnapshot.scheduleSnapshots(client.context));
    }
  }

  /** Returns null unless the clients have certificates. */
  public @Nullable AccessWorkload findAccessWorkload() {
    return access;
  }

  /** Returns the last complete backup, or null. */
  public @Nullable CapturedBackup findLastBackup() {
    return backups == null ? null : backups.findLastBackup();
  }

  public SimulatedClient addClient() {
    SimulatedClient client = createClient();
    startActions(client);
    return client;
  }

  private void startActions(SimulatedClient client) {
    client.scheduleBursts();
    client.lifecycle.scheduleActions();
    client.inspection.scheduleActions();
    if (access != null) {
      access.scheduleActions(client);
    }
    if (topics != null) {
      topics.scheduleActions(client);
    }
  }

  /** Records that a clock may run ahead for {@code durationNanos} from now. */
  public void recordClockFault(long durationNanos) {
    long startTime = scheduler.takeTimestamp();
    history.addEvent(new HistoryEvent.ClockFault(startTime, startTime + durationNanos));
  }

  /** Records a fault of every client, also those that start within {@code durationNanos}. */
  public void recordFaultOfAllClients(long durationNanos) {
    commonFaultEndTime = Math.max(commonFaultEndTime, scheduler.getTime() + durationNanos);
    getActiveClients().forEach(client -> client.recordFault(durationNanos));
  }

  /** Makes the clients keep each new delivery until {@code durationNanos} from now. */
  public void holdDeliveries(long durationNanos) {
    getActiveClients()
        .forEach(
            client -> client.channels.holdDeliveriesUntil(scheduler.getTime() + durationNanos));
  }

  /** Makes every client start some operations now, so that a fault finds them in flight. */
  public void startBursts() {
    getActiveClients().forEach(SimulatedClient::startBurst);
    if (topics != null) {
      getActiveClients().stream()
          .filter(client -> !client.context.isFinishing)
          .forEach(topics::startActions);
    }
  }

  /**
   * Runs the simulation until a new client has used {@code liveShards}; see {@link
   * AvailabilityProbe}.
   */
  public void checkAvailability(int shardCount, Set<Integer> liveShards, long timeout) {
    checkAvailability(shardCount, liveShards, timeout, Set::of);
  }

  /** Allows operations on the {@code stuckKeys} to wait. It gets those only after the timeout. */
  public void checkAvailability(
      int shardCount, Set<Integer> liveShards, long timeout, Supplier<Set<ObjectName>> stuckKeys) {
    new AvailabilityProbe(createClient(), shardCount).checkShards(liveShards, timeout, stuckKeys);
  }

  /** Stops new actions, starts a client that empties the channels, and waits for the rest. */
  public void finishOperations() {
    stopBackups();
    SimulatedClient drainer = createClient();
    clients.forEach(client -> client.context.isFinishing = true);
    if (access != null) {
      access.deleteChannel(drainer);
    }
    if (backups != null) {
      SimulatedSnapshot.start(drainer.context);
    }
    for (WorkloadProfile.Channel channel : profile.channels) {
      for (int count = 0; count < DRAIN_TAKES_PER_CHANNEL; count++) {
        drainer.channels.drainChannel(channel);
      }
    }
    waitForOperations();
    if (topics != null) {
      topics.finishTopics(drainer);
    }
    if (history.allowsLostWrites) {
      // A value whose ack was lost with another shard's log stays held until its client closes.
      getActiveClients().stream()
          .filter(client -> !client.equals(drainer))
          .forEach(SimulatedClient::closeClient);
      waitForOperations();
    }
  }

  /** Runs the simulation until every object and channel with a TTL has been deleted. */
  public void waitForExpiry() {
    long deadline = scheduler.getTime() + progressTimeout;
    while (true) {
      List<ObjectName> names = new ArrayList<>();
      scheduler.drawElement(getActiveClients()).lifecycle.findExpiringNames(names::add);
      waitForOperations();
      if (names.isEmpty()) {
        return;
      } else if (scheduler.getTime() > deadline) {
        throw new SimulationFailure("progress: these names have not expired: " + names);
      }
      scheduler.runUntil(() -> false, SECOND);
    }
  }

  /** Reads every key and lets the watches catch up. The shards must have no work left. */
  public void recordFinalState() {
    clients.forEach(client -> client.channels.stopDraining());
    waitForOperations();
    history.addEvent(new HistoryEvent.Quiesced(scheduler.takeTimestamp()));
    profile.channels.stream()
        .filter(WorkloadProfile.Channel::isLossless)
        .forEach(channel -> history.addEvent(new HistoryEvent.ChannelEmptied(channel.id())));
    List<SimulatedClient> activeClients = getActiveClients();
    int firstReadIndex = history.events.size();
    profile.keys.forEach(
        key -> scheduler.drawElement(activeClients).objects.readObject(key, key.name()));
    waitForOperations();

    Map<Long, Long> finalNumbers = new HashMap<>();
    for (HistoryEvent event : history.events.subList(firstReadIndex, history.events.size())) {
      if (event instanceof HistoryEvent.Committed read) {
        read.accesses()
            .forEach(access -> finalNumbers.put(access.version().key(), access.version().number()));
      }
    }
    // A watch that is still behind after the timeout is reported by the history checker.
    scheduler.runUntil(
        () ->
            activeClients.stream()
                .allMatch(client -> client.objects.haveWatchesReached(finalNumbers)),
        5 * SECOND);
    activeClients.forEach(client -> client.objects.recordFinishedWatches());
  }

  public void closeClients() {
    getActiveClients().forEach(SimulatedClient::closeClient);
    if (!scheduler.runUntil(
        () -> clients.stream().noneMatch(client -> client.getProcess().isAlive()),
        progressTimeout)) {
      throw new SimulationFailure("progress: a client did not finish closing");
    }
  }

  private void waitForOperations() {
    if (!scheduler.runUntil(this::areOperationsFinished, progressTimeout)) {
      StringBuilder message = new StringBuilder("progress: operations are still pending:");
      for (SimulatedClient client : clients) {
        if (isBusy(client)) {
          message
              .append("\n  ")
              .append(client)
              .append(client.context.isClosing ? " is closing, " : " ")
              .append(client.context.pendingOperations);
        }
      }
      throw new SimulationFailure(message.toString());
    }
  }

  private boolean areOperationsFinished() {
    for (SimulatedClient client : clients) {
      if (isBusy(client)) {
        return false;
      }
    }
    return true;
  }

  /** A closing client still sends its requests, so they can take effect until its process ends. */
  private static boolean isBusy(SimulatedClient client) {
    return client.getProcess().isAlive()
        && (client.context.isClosing || !client.context.pendingOperations.isEmpty());
  }
}
