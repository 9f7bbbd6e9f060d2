package lockstep.simulation.workload;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import lockstep.admin.AdminReply;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.admin.AdminRequest;
import lockstep.admin.RecoveryRequest;
import lockstep.admin.client.AdminExchange;
import lockstep.checker.HistoryEvent;
import lockstep.checker.OwnershipChecker;
import lockstep.checker.ViolationException;
import lockstep.protocol.StoredObject;
import lockstep.shard.link.Epochs;
import lockstep.shard.link.Link;
import lockstep.shard.machine.ShardStateMachineFactory;
import lockstep.shard.state.BackupResolver;
import lockstep.shard.state.ShardState;
import lockstep.simulation.cluster.LogPosition;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedLoop;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.SimulatedProcess;
import lockstep.transport.Address;
import lockstep.transport.Network;
import org.jspecify.annotations.Nullable;

/**
 * Takes backups while the faults run. Each complete backup enters the history as a transaction that
 * read every key, so the history checker proves that it is a consistent and current cut.
 */
final class BackupClient {
  private static final int CLIENT_ID = Integer.MAX_VALUE;
  private static final long TIMEOUT = 2 * Scheduler.SECOND;
  private static final int PAUSE_MILLIS = 100;

  private final Scheduler scheduler;
  private final SimulatedLoop loop;
  private final Network network;
  private final List<Address> addresses;
  private final WorkloadProfile profile;
  private final HistoryRecorder history;
  private final @Nullable TopicWorkload topics;
  private boolean isStopped;
  private @Nullable CapturedBackup lastBackup;

  BackupClient(
      Scheduler scheduler,
      SimulatedNetwork simulatedNetwork,
      List<Address> addresses,
      WorkloadProfile profile,
      HistoryRecorder history,
      @Nullable TopicWorkload topics) {
    this.topics = topics;
    this.scheduler = scheduler;
    this.addresses = addresses;
    this.profile = profile;
    this.history = history;
    SimulatedProcess process =
        new SimulatedProcess(scheduler, "backup", 10 * Scheduler.MICROSECOND);
    loop = process.createLoop();
    network = simulatedNetwork.attachProcess(simulatedNetwork.addHost("backup"), process);
  }

  /** Starts a backup, which may overlap the previous one, and schedules the next. */
  void startBackup() {
    if (!isStopped) {
      loop.execute(() -> new Backup().start());
      scheduler.schedule(
          scheduler.drawLogUniform(20 * Scheduler.MILLISECOND, TIMEOUT), this::startBackup);
    }
  }

  @Nullable CapturedBackup findLastBackup() {
    return lastBackup;
  }

  void stop() {
    isStopped = true;
  }

  /** One attempt. It ends without a record at its first failure. */
  private final class Backup {
    private final long startTime = scheduler.takeTimestamp();
    private final List<AdminExchange> connections = new ArrayList<>();

    /** By shard: the first node that claimed to lead it, which may be a deposed leader. */
    private final Map<Integer, AdminExchange> leaders = new TreeMap<>();

    private final List<ShardState> states = new ArrayList<>();
    private final List<byte[]> snapshots = new ArrayList<>();
    private int shardCount;
    private long captureTime;

    void start() {
      for (Address address : addresses) {
        AdminExchange connection = new AdminExchange();
        connections.add(connection);
        network.connect(address, 0, loop, connection);
        sendRequest(
            connection, new AdminRequest.GetStatus(), reply -> addLeaders(connection, reply));
      }
      loop.schedule(
          scheduler.drawLogUniform(Scheduler.MILLISECOND, TIMEOUT / 4), this::pauseShards);
      loop.schedule(
          TIMEOUT, () -> connections.forEach(connection -> connection.handleClose("ended")));
    }

    private void addLeaders(AdminExchange connection, AdminReply reply) {
      AdminReply.NodeStatus status = (AdminReply.NodeStatus) reply;
      if (status.descriptor() == null) {
        return;
      }
      shardCount = status.descriptor().shardCount();
      for (AdminReply.ReplicaStatus replica : status.replicas()) {
        if (replica.role() == ReplicaRole.LEADER) {
          leaders.putIfAbsent(replica.shard(), connection);
        }
      }
    }

    private void pauseShards() {
      if (shardCount > 0 && leaders.size() == shardCount) {
        runStep(
            connection ->
                new RecoveryRequest.Pause(
                    leaders.keySet().stream()
                        .filter(shard -> connection.equals(leaders.get(shard)))
                        .toList(),
                    PAUSE_MILLIS),
            () -> runStep(connection -> new RecoveryRequest.Capture(), this::startReading));
      }
    }

    private void startReading() {
      captureTime = scheduler.takeTimestamp();
      readChunk(new ByteArrayOutputStream());
    }

    private void runStep(Function<AdminExchange, RecoveryRequest> step, Runnable onDone) {
      List<AdminExchange> targets = leaders.values().stream().distinct().toList();
      AtomicInteger pendingCount = new AtomicInteger(targets.size());
      for (AdminExchange target : targets) {
        // The delay lets transactions pass between the nodes' steps.
        loop.schedule(
            scheduler.drawLogUniform(Scheduler.MICROSECOND, PAUSE_MILLIS * Scheduler.MILLISECOND),
            () ->
                sendRequest(
                    target,
                    new AdminRequest.Recover(step.apply(target)),
                    reply -> {
                      if (pendingCount.decrementAndGet() == 0) {
                        onDone.run();
                      }
                    }));
      }
    }

    private void readChunk(ByteArrayOutputStream content) {
      int shard = states.size();
      if (shard == shardCount) {
        recordCut();
        return;
      }
      sendRequest(
          requireNonNull(leaders.get(shard)),
          new AdminRequest.Recover(new RecoveryRequest.ReadCapture(shard)),
          reply -> {
            byte[] data = ((AdminReply.Chunk) reply).data();
            content.writeBytes(data);
            if (data.length == 0) {
              byte[] snapshot =
                  Arrays.copyOfRange(content.toByteArray(), LogPosition.BYTES, content.size());
              snapshots.add(snapshot);
              states.add(decodeState(shard, snapshot));
              content.reset();
            }
            readChunk(content);
          });
    }

    private ShardState decodeState(int shard, byte[] snapshot) {
      try {
        return ShardStateMachineFactory.readState(
            shard, shardCount, new ByteArrayInputStream(snapshot));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }

    private void recordCut() {
      if (history.allowsLostWrites) {
        return;
      }
      states.forEach(this::checkOutboxes);

      BackupResolver.resolveStates(states);

      OwnershipChecker.checkKeysAreHome(states);
      List<HistoryEvent.Access> accesses = new ArrayList<>();
      for (Key key : profile.keys) {
        StoredObject object = OwnershipChecker.findObject(states, key.name());
        accesses.add(new HistoryEvent.Access(ProgramRun.decodeVersion(key, object), false));
      }
      for (ShardState state : states) {
        if (state.channels.countHeldDeliveries() > 0) {
          throw new ViolationException("backup", "shard " + state.shard + " keeps a delivery");
        }
      }
      if (isStopped) {
        return;
      }
      long id = history.takeId();
      history.addEvent(new HistoryEvent.Invoked(id, CLIENT_ID, startTime, List.of()));
      history.addEvent(new HistoryEvent.Committed(id, captureTime, accesses, List.of()));
      lastBackup =
          new CapturedBackup(
              snapshots,
              startTime,
              captureTime,
              accesses.stream().map(HistoryEvent.Access::version).toList(),
              profile,
              history,
              topics);
    }

    private void checkOutboxes(ShardState source) {
      for (ShardState target : states) {
        Link link = source.links.getLink(target.shard);
        long receivedCount = target.links.getLink(source.shard).getReceivedCount();
        // After a forced recovery, the two ends of a link restart one after the other.
        if (Epochs.getEpoch(receivedCount) == Epochs.getEpoch(link.getSentCount())
            && (receivedCount < link.getFirstOutboxSequence()
                || receivedCount > link.getSentCount())) {
          throw new ViolationException(
              "backup",
              "shard %d has received %d commands, but the outbox of shard %d holds %d to %d"
                  .formatted(
                      target.shard,
                      receivedCount,
                      source.shard,
                      link.getFirstOutboxSequence(),
                      link.getSentCount()));
        }
      }
    }

    /** Calls {@code onReply} in a task of its own, so that no future swallows a violation. */
    @SuppressWarnings("FutureReturnValueIgnored") // A failed request ends the attempt.
    private void sendRequest(
        AdminExchange connection, AdminRequest request, Consumer<AdminReply> onReply) {
      CompletableFuture<AdminReply> result = new CompletableFuture<>();
      result.thenAccept(
          reply -> {
            if (!(reply instanceof AdminReply.Refused)) {
              loop.execute(() -> onReply.accept(reply));
            }
          });
      connection.sendRequest(request, result);
    }
  }
}
