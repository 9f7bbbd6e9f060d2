package lockstep.simulation.workload;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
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
import lockstep.checker.ViolationException;
import lockstep.protocol.StoredObject;
import lockstep.shard.link.Link;
import lockstep.shard.machine.ShardStateMachineFactory;
import lockstep.shard.state.BackupDecisions;
import lockstep.shard.state.ShardState;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedLoop;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.SimulatedProcess;
import lockstep.transport.Address;
import lockstep.transport.Network;

/**
 * Takes backups while the faults run. Each complete backup enters the history as a transaction that
 * read every key, so the history checker proves that it is a consistent and current cut.
 */
final class BackupClient {
  private static final int CLIENT_ID = Integer.MAX_VALUE;
  private static final long TIMEOUT = 2 * Scheduler.SECOND;
  private static final int PAUSE_MILLIS = 100;

  /** The size of the log position that the simulator stores in front of each snapshot. */
  private static final int SNAPSHOT_PREFIX_BYTES = 2 * Long.BYTES;

  private final Scheduler scheduler;
  private final SimulatedLoop loop;
  private final Network network;
  private final List<Address> addresses;
  private final List<Key> keys;
  private final HistoryRecorder history;
  private boolean isStopped;
  private List<ShardState> lastStates = List.of();

  BackupClient(
      Scheduler scheduler,
      SimulatedNetwork simulatedNetwork,
      List<Address> addresses,
      List<Key> keys,
      HistoryRecorder history) {
    this.scheduler = scheduler;
    this.addresses = addresses;
    this.keys = keys;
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

  /** Returns the states of the last complete backup, ready for a restore, or an empty list. */
  List<ShardState> getLastStates() {
    return lastStates;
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
              states.add(decodeState(shard, content.toByteArray()));
              content.reset();
            }
            readChunk(content);
          });
    }

    private ShardState decodeState(int shard, byte[] snapshot) {
      try {
        return ShardStateMachineFactory.readState(
            shard,
            shardCount,
            new ByteArrayInputStream(snapshot, SNAPSHOT_PREFIX_BYTES, snapshot.length));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }

    private void recordCut() {
      states.forEach(this::checkOutboxes);
      BackupDecisions decisions = new BackupDecisions();
      states.forEach(decisions::addOutboxes);
      states.forEach(decisions::prepareRestore);
      List<HistoryEvent.Access> accesses = new ArrayList<>();
      for (Key key : keys) {
        StoredObject object =
            states.get(key.name().getShard(shardCount)).objects.findObject(key.name());
        accesses.add(new HistoryEvent.Access(ProgramRun.decodeVersion(key, object), false));
      }
      for (ShardState state : states) {
        if (state.channels.countHeldDeliveries() > 0) {
          throw new ViolationException("backup", "shard " + state.shard + " keeps a delivery");
        }
      }
      if (!isStopped) {
        long id = history.takeId();
        history.addEvent(new HistoryEvent.Invoked(id, CLIENT_ID, startTime, List.of()));
        history.addEvent(new HistoryEvent.Committed(id, captureTime, accesses, List.of()));
        lastStates = states;
      }
    }

    private void checkOutboxes(ShardState source) {
      for (ShardState target : states) {
        Link link = source.links.getLink(target.shard);
        long receivedCount = target.links.getLink(source.shard).getReceivedCount();
        if (receivedCount < link.getFirstOutboxSequence() || receivedCount > link.getSentCount()) {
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
