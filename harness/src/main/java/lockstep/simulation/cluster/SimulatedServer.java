package lockstep.simulation.cluster;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;
import static lockstep.simulation.environment.Scheduler.MILLISECOND;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import lockstep.checker.ViolationException;
import lockstep.environment.NodeEnvironment;
import lockstep.environment.NodeOptions;
import lockstep.environment.ResourceLimits;
import lockstep.evaluation.StalledCalls;
import lockstep.memory.MemoryBudget;
import lockstep.memory.QueueLimits;
import lockstep.node.Node;
import lockstep.node.PendingStop;
import lockstep.shard.StateMachine;
import lockstep.shard.StateMachineFactory;
import lockstep.shard.machine.ShardStateMachineFactory;
import lockstep.simulation.environment.Host;
import lockstep.simulation.environment.ProcessKilledError;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedDisk;
import lockstep.simulation.environment.SimulatedLoop;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.SimulatedProcess;
import lockstep.simulation.environment.SimulatedTmpfs;
import lockstep.simulation.environment.SimulationFailure;
import lockstep.simulation.workload.ProgramEvaluator;
import lockstep.transport.EventLoop;
import lockstep.wire.FormatVersion;
import lockstep.wire.VersionRange;
import org.jspecify.annotations.Nullable;

/** A machine that runs a production {@link Node}, and restarts it after a failed disk call. */
public final class SimulatedServer {
  /** The machines on which the disk can run, all at the same address. */
  public static final int MACHINE_COUNT = 3;

  private static final long MAX_RESTART_DELAY = 500 * MILLISECOND;

  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final ClusterProfile profile;
  private final ReplicaComparator comparator;
  private NodeOptions options;
  private @Nullable MemoryBudget memory;
  private final SimulatedCluster.@Nullable CustomMachines customMachines;
  private final Host host;
  private final SimulatedDisk disk;
  private final Map<Integer, CheckedStateMachine> stateMachines = new TreeMap<>();
  private final List<SimulatedTmpfs> machines =
      Stream.generate(SimulatedTmpfs::new).limit(MACHINE_COUNT).toList();
  private int machineIndex;
  private @Nullable SimulatedProcess process;
  private @Nullable Node node;

  /** The number of faults that keep this server stopped. */
  private int outageCount = 1;

  private List<EventLoop> shardLoops = List.of();
  private @Nullable SimulatedLoop networkLoop;
  private StalledCalls stalledCalls = new StalledCalls();
  private LongSupplier freeDiskBytes = () -> 1L << 40;
  private long startTime;
  private long incarnation;
  private boolean isDamaged;
  private @Nullable List<Runnable> heldBackgroundTasks;

  SimulatedServer(
      Scheduler scheduler,
      SimulatedNetwork network,
      ClusterProfile profile,
      ReplicaComparator comparator,
      NodeOptions options,
      SimulatedCluster.@Nullable CustomMachines customMachines) {
    this.customMachines = customMachines;
    this.scheduler = scheduler;
    this.network = network;
    this.profile = profile;
    this.comparator = comparator;
    this.options = options;
    host = network.addHost(options.listenAddress().host());
    disk = new SimulatedDisk(scheduler, profile.maxSyncLatency());
  }

  public NodeOptions getOptions() {
    return options;
  }

  public Host getHost() {
    return host;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public StalledCalls getStalledCalls() {
    return stalledCalls;
  }

  public void executeOnShardLoops(Runnable task) {
    shardLoops.forEach(loop -> loop.execute(task));
  }

  /** Makes the cycles of the running process last at least {@code nanos}, as load would. */
  public void setCycleNanos(long nanos) {
    Objects.requireNonNull(networkLoop).setCycleNanos(nanos);
  }

  /** Sets the maximum heap of later starts. */
  public void setHeapBytes(long bytes) {
    setLimits(ResourceLimits.createDefaults(bytes));
  }

  /** Sets the maximum heap and {@code max-state-size} of later starts. */
  public void setHeapBytes(long heapBytes, long maxStateBytes) {
    changeSizes(heapBytes, maxStateBytes, options.limits().maxTopicBytes());
  }

  /** Sets {@code max-topic-size} for later starts. */
  public void setMaxTopicBytes(long bytes) {
    changeSizes(options.limits().heapBytes(), options.limits().maxStateBytes(), bytes);
  }

  private void changeSizes(long heapBytes, long maxStateBytes, long maxTopicBytes) {
    ResourceLimits limits = options.limits();
    setLimits(
        new ResourceLimits(
            limits.diskReserveBytes(),
            heapBytes,
            maxStateBytes,
            maxTopicBytes,
            limits.maxClientConnections(),
            limits.maxConnectionsPerHost()));
  }

  /** Sets the limits of the next process. */
  public void setLimits(ResourceLimits limits) {
    changeOptions(limits, options.versions());
  }

  /** Sets the release of the next process. */
  public void setNewestVersion(int version) {
    changeOptions(options.limits(), new VersionRange(options.versions().oldest(), version));
  }

  private void changeOptions(ResourceLimits limits, VersionRange versions) {
    options =
        new NodeOptions(
            options.clusterName(),
            options.nodeId(),
            options.zone(),
            options.listenAddress(),
            options.timeouts(),
            options.replacementDelay(),
            options.walSegmentBytes(),
            options.minWalBytes(),
            options.logCacheBytes(),
            options.maxDirectClients(),
            limits,
            versions);
  }

  /** Returns the estimated heap of all replicas at the last tick. */
  public long getStateHeapBytes() {
    return memory == null ? 0 : memory.getPool(MemoryBudget.Use.STATE).getUsedBytes();
  }

  public void setFreeDiskBytes(long bytes) {
    freeDiskBytes = () -> bytes;
  }

  /** Makes the reported free space follow the files. No write fails because of it. */
  public void setDiskCapacity(long bytes) {
    freeDiskBytes = () -> bytes - disk.countFileBytes();
  }

  /** Returns the running process, or null. */
  public @Nullable SimulatedProcess getProcess() {
    return process;
  }

  /** Returns when the current process started. */
  public long getStartTime() {
    return startTime;
  }

  /** Returns whether this server believes that it leads {@code shard}. */
  public boolean isLeading(int shard) {
    CheckedStateMachine stateMachine = stateMachines.get(shard);
    return stateMachine != null && stateMachine.isLeading();
  }

  @Nullable CheckedStateMachine getStateMachine(int shard) {
    return stateMachines.get(shard);
  }

  public Duration getSyncStall() {
    return Objects.requireNonNull(node).getSyncStall();
  }

  /** Makes the running node hand its shards over, as SIGTERM does. */
  public void startShutdown() {
    Objects.requireNonNull(node).startShutdown();
  }

  /** Takes the first step of SIGTERM, which precedes {@link #startShutdown}. */
  public PendingStop requestStop() {
    return Objects.requireNonNull(Objects.requireNonNull(node).requestStop());
  }

  /** Kills the process, if any, and keeps it stopped until {@link #endOutage}. */
  public void startOutage(boolean isPowerLoss) {
    outageCount++;
    if (isPowerLoss) {
      network.powerOff(host);
    }
    killProcess();
    if (isPowerLoss) {
      disk.losePower();
      rebootMachine();
    }
  }

  /** As {@link #startOutage}, but the process ends as after SIGTERM, and may write a stop token. */
  public void startCleanOutage() {
    SimulatedProcess stopping = process;
    if (stopping != null && !stopping.isPaused()) {
      // No other task runs before the kill, as if the threads had stopped.
      Node running = Objects.requireNonNull(node);
      try {
        running.startShutdown();
        running.prepareClose();
        running.close();
      } catch (IOException | ProcessKilledError failure) {
        scheduler.trace(host, "writes no stop token:", failure);
      }
    }
    startOutage(/* isPowerLoss= */ false);
  }

  /** Empties the tmpfs of the machine of a stopped server. */
  public void rebootMachine() {
    machines.get(machineIndex).clear();
  }

  public int getMachineIndex() {
    return machineIndex;
  }

  /** Attaches the disk of a stopped server to another machine. The previous one stays up. */
  public void moveToMachine(int index) {
    machineIndex = index;
  }

  public void endOutage() {
    if (--outageCount == 0) {
      startProcess();
    }
  }

  /** Keeps new background tasks from starting, and returns what starts them. */
  public Runnable holdBackgroundTasks() {
    List<Runnable> tasks = new ArrayList<>();
    heldBackgroundTasks = tasks;
    return () -> {
      heldBackgroundTasks = null;
      tasks.forEach(Runnable::run);
    };
  }

  /** Allows the node to discard its data directory, which is otherwise a violation. */
  public void recordDamage() {
    isDamaged = true;
  }

  /** Returns the incarnation in the last status that the server reported. */
  public long getIncarnation() {
    return incarnation;
  }

  void checkIncarnation(long reportedIncarnation) {
    if (incarnation != 0 && reportedIncarnation != incarnation && !isDamaged) {
      throw new ViolationException("durability", host + " discarded an undamaged data directory");
    }
    incarnation = reportedIncarnation;
  }

  /** Reports that the cluster has repaired all damage to this server's files. */
  public void recordRepair() {
    isDamaged = false;
  }

  /** Only a server whose disk was damaged may first start, and then find its release too old. */
  private boolean isVersionRefusal(Throwable cause) {
    String message = String.valueOf(cause.getMessage());
    return message.startsWith("`lockstep upgrade finalize` has raised")
        || (isDamaged && message.startsWith("the cluster needs version"));
  }

  /**
   * Returns the format version of each shard's last state, also if its replica has been removed.
   */
  public Map<Integer, Integer> readStateVersions() {
    Map<Integer, Integer> versions = new TreeMap<>();
    stateMachines.forEach(
        (shard, machine) -> versions.put(shard, machine.readVersion(profile.shardCount())));
    return versions;
  }

  private void killProcess() {
    if (process != null) {
      process.kill();
      process = null;
      stateMachines.clear();
    }
  }

  private void restartProcess(long maxDelay) {
    startOutage(false);
    scheduler.schedule(scheduler.drawLogUniform(MILLISECOND, maxDelay), this::endOutage);
  }

  private void startProcess() {
    scheduler.trace(host, "starts");
    SimulatedProcess started =
        new SimulatedProcess(scheduler, host.toString(), profile.maxWakeUpDelay());
    process = started;
    startTime = scheduler.getTime();
    Executor pool =
        started.createThreadPool(
            () ->
                disk.drawLatency() + scheduler.drawLogUniform(10 * MICROSECOND, 30 * MILLISECOND));
    Executor background =
        task -> {
          if (heldBackgroundTasks == null) {
            pool.execute(task);
          } else {
            heldBackgroundTasks.add(() -> pool.execute(task));
          }
        };
    stalledCalls = new StalledCalls();
    shardLoops =
        Stream.<EventLoop>generate(started::createLoop)
            .limit(1 + scheduler.getRandom().nextInt(profile.maxLoopCount()))
            .toList();
    ProcessSupervisor supervisor = new ProcessSupervisor(started);
    memory =
        new MemoryBudget(
            options.limits().heapBytes(),
            options.limits().maxStateBytes(),
            comparator.limits == null ? QueueLimits.DEFAULTS : comparator.limits.queues());
    networkLoop = started.createLoop();
    NodeEnvironment environment =
        new NodeEnvironment(
            started.createLoop(),
            networkLoop,
            shardLoops,
            /* coreCount= */ shardLoops.size(),
            disk.createSyncingThread(started),
            background,
            network.attachProcess(host, started),
            disk.mount(started),
            machines.get(machineIndex).mount(started),
            () -> freeDiskBytes.getAsLong(),
            () -> freeDiskBytes.getAsLong(),
            memory,
            scheduler.getRandom().split(),
            customMachines != null
                ? (customMachines.isChecked()
                    ? new CheckedFactory(customMachines.factory())
                    : customMachines.factory())
                : new CheckedFactory(
                    new ShardStateMachineFactory(
                        profile.shardOptions(), new ProgramEvaluator(scheduler, background))),
            stalledCalls,
            supervisor);
    try {
      node = Node.start(options, environment);
    } catch (IOException | RuntimeException | Error e) {
      supervisor.halt(e);
    }
  }

  @Override
  public String toString() {
    return host.toString();
  }

  private final class ProcessSupervisor implements NodeEnvironment.Supervisor {
    private final SimulatedProcess supervised;

    ProcessSupervisor(SimulatedProcess supervised) {
      this.supervised = supervised;
    }

    @Override
    public void restart(String reason) {
      if (supervised.isAlive()) {
        scheduler.trace(host, "restarts:", reason);
        restartProcess(20 * MILLISECOND);
      }
    }

    @Override
    public void halt(Throwable cause) {
      if (!supervised.isAlive()) {
        return;
      }
      scheduler.trace(host, "halts:", cause);
      if (SimulatedDisk.isInjected(cause)) {
        restartProcess(MAX_RESTART_DELAY);
      } else if (options.versions().newest() < FormatVersion.SUPPORTED.newest()
          && isVersionRefusal(cause)) {
        // The operator rolls the server forward again.
        setNewestVersion(FormatVersion.SUPPORTED.newest());
        restartProcess(MAX_RESTART_DELAY);
      } else {
        scheduler.fail(new SimulationFailure(host + " halted because of " + cause, cause));
      }
    }
  }

  private final class CheckedFactory implements StateMachineFactory {
    private final StateMachineFactory delegate;

    CheckedFactory(StateMachineFactory delegate) {
      this.delegate = delegate;
    }

    @Override
    public StateMachine createEmpty(int shard, int shardCount) {
      return wrap(shard, delegate.createEmpty(shard, shardCount), new LogPosition(0, shard + 1));
    }

    @Override
    public StateMachine restore(int shard, int shardCount, InputStream input) throws IOException {
      PushbackInputStream prefixed = new PushbackInputStream(input, LogPosition.BYTES);
      LogPosition position = LogPosition.readFrom(prefixed);
      InputStream snapshot = prefixed;
      if (position == null) {
        byte[] seed = prefixed.readAllBytes();
        position = comparator.recordSeed(seed);
        snapshot = new ByteArrayInputStream(seed);
      }
      scheduler.trace(host, "restores shard", shard, "at index", position.index());
      CheckedStateMachine restored =
          wrap(shard, delegate.restore(shard, shardCount, snapshot), position);
      comparator.checkCommittedLog(shard, position.index(), position.hash(), host + " (snapshot)");
      restored.checkState("restored");
      return restored;
    }

    private CheckedStateMachine wrap(int shard, StateMachine stateMachine, LogPosition position) {
      // A node may discard what it has loaded, so a state machine counts only once it is used.
      return new CheckedStateMachine(
          scheduler,
          comparator,
          stateMachine,
          shard,
          host.toString(),
          position,
          options.timeouts().getShardTickNanos(),
          used -> stateMachines.put(shard, used));
    }
  }
}
