package lockstep.simulation.fault;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import lockstep.checker.ViolationException;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.cluster.StatusRound;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedDisk;
import org.jspecify.annotations.Nullable;

/**
 * Slow, full and failing disks, and damage to stored data. Damage stays within the fault model: it
 * affects a minority of each shard's replicas until the cluster has repaired it.
 */
final class DiskFaults {
  private static final long REPAIR_POLL_INTERVAL = 150 * MILLISECOND;

  /** Time in which connected peers learn a node's WAL position, or report it to the node. */
  private static final long OBSERVATION_DURATION = 700 * MILLISECOND;

  /** {@code holders} commit writes with {@code target}, which {@code laggingServers} miss. */
  private record RollbackRoles(
      SimulatedServer target,
      List<SimulatedServer> holders,
      List<SimulatedServer> laggingServers) {}

  private final FaultContext context;
  private final NetworkFaults networkFaults;
  private final Scheduler scheduler;
  private final Set<SimulatedServer> damagedServers = new LinkedHashSet<>();
  private final Set<SimulatedServer> serversWithTopicDamage = new HashSet<>();
  private final Map<SimulatedServer, List<SimulatedDisk.Image>> images = new HashMap<>();
  private final long observationDuration;
  private long lastDamageTime;

  DiskFaults(FaultContext context, NetworkFaults networkFaults) {
    this.context = context;
    this.networkFaults = networkFaults;
    this.scheduler = context.scheduler;
    observationDuration = context.cluster.getProfile().scaleDuration(OBSERVATION_DURATION);
    context.cluster.getServers().forEach(this::captureImage);
  }

  void slowDownDisk() {
    SimulatedServer server = context.selectServer();
    long duration = context.drawDuration();
    long delay = scheduler.drawLogUniform(10 * MILLISECOND, 3 * SECOND);
    context.recordServerFault(duration + delay, "disk delay in ms", delay / MILLISECOND, server);
    server.getDisk().setExtraDelay(delay);
    context.scheduleUndo(duration, () -> server.getDisk().setExtraDelay(0));
  }

  void fillDisk() {
    SimulatedServer server = context.selectServer();
    long duration = context.drawDuration();
    context.recordServerFault(duration, "full disk", server);
    server.getDisk().setFull(true);
    context.scheduleUndo(duration, () -> server.getDisk().setFull(false));
  }

  void failSync() {
    SimulatedServer server = context.selectServer();
    context.recordServerFault(SECOND, "failed sync", server);
    server.getDisk().failSync((int) scheduler.drawLogUniform(1, 16));
    context.scheduleUndo(SECOND, () -> server.getDisk().failSync(0));
  }

  /** Keeps a copy of the files of {@code server} for a later fault. */
  void captureImage(SimulatedServer server) {
    images.computeIfAbsent(server, key -> new ArrayList<>()).add(server.getDisk().captureImage());
  }

  private SimulatedDisk.Image selectImage(SimulatedServer server) {
    return scheduler.drawElement(images.getOrDefault(server, List.of()));
  }

  private static String restoreImage(
      SimulatedServer server, SimulatedDisk.Image image, boolean isInPlace) {
    server.getDisk().restoreImage(image, isInPlace);
    return isInPlace ? "rollback in place" : "old copy";
  }

  /** Does damage that a node must detect by itself, whichever of its peers are down. */
  void damageDisk() {
    Function<SimulatedServer, String> damage =
        switch (scheduler.getRandom().nextInt(4)) {
          case 0 ->
              server -> {
                server.getDisk().erase();
                return "empty disk";
              };
          case 1 -> server -> restoreImage(server, selectImage(server), false);
          case 2 -> server -> "flipped bit in " + server.getDisk().flipRandomBit(false);
          default -> server -> "truncated " + server.getDisk().truncateRandomFile();
        };
    applyDamage(context.selectServer(), context.drawDuration(), damage);
  }

  /**
   * Does damage that only the node's peers can detect, and runs the simulation with no other fault
   * before and after it, so that they are up.
   */
  void damageDiskWhilePeersRun() {
    context.endAllFaults();
    context.cluster.waitForStatus("the cluster is healthy", StatusRound::isHealthy);
    SimulatedServer target = context.selectServer();
    SimulatedDisk.Image image = selectImage(target);
    boolean isRollback = scheduler.drawBoolean(0.7);
    boolean isObserved = isRollback && image.getLogSyncCount() < target.getDisk().getLogSyncCount();
    long incarnation = target.getIncarnation();
    scheduler.runFor(observationDuration);
    context.workload.startBursts();
    scheduler.runFor(scheduler.drawLogUniform(MILLISECOND, 20 * MILLISECOND));
    long duration = scheduler.drawLogUniform(MILLISECOND, SECOND);
    boolean isDamaged =
        applyDamage(
            target,
            duration,
            isRollback
                ? server -> restoreImage(server, image, true)
                : server -> "flipped bit in " + server.getDisk().flipRandomBit(true));
    scheduler.runFor(duration + observationDuration);
    if (isDamaged && isObserved) {
      context.cluster.waitForStatus(
          target + " has discarded its rolled-back files",
          status -> target.getIncarnation() != incarnation);
    }
  }

  /**
   * Rolls a disk back in place on a machine that stays up. The server must discard its files while
   * it is cut off from all peers, so that only its host marker can tell it.
   */
  void rollBackDiskOnRunningHost() {
    waitForRepair();
    SimulatedServer target = context.selectServer();
    SimulatedDisk.Image image = target.getDisk().captureImage();
    context.scheduleBursts(observationDuration);
    scheduler.runFor(observationDuration);
    if (image.getLogSyncCount() == target.getDisk().getLogSyncCount()) {
      return;
    }
    scheduler.runFor(observationDuration);
    long incarnation = target.getIncarnation();
    boolean isCrash = scheduler.drawBoolean(0.5);
    if (isCrash) {
      target.startOutage(/* isPowerLoss= */ false);
    } else {
      target.startCleanOutage();
    }
    recordDamage(target);
    long duration = 4 * observationDuration;
    context.recordServerFault(
        duration, isCrash ? "crash" : "clean stop", restoreImage(target, image, true), target);
    networkFaults.isolateServer(target, duration);
    target.endOutage();
    scheduler.runFor(observationDuration);
    long deadline = scheduler.getTime() + duration - observationDuration;
    context.cluster.waitForStatus(
        target + " answers",
        status -> target.getIncarnation() != incarnation || scheduler.getTime() > deadline);
    if (target.getIncarnation() == incarnation) {
      throw new ViolationException(
          "durability", target + " kept a disk that was rolled back while its host stayed up");
    }
    context.endAllFaults();
  }

  /**
   * Rolls a disk back in place, to before writes that only a bare majority has. The other members
   * of that majority lose their memory and start last. The remaining servers missed the writes,
   * because they were stopped, paused or cut off.
   */
  void rollBackDiskUnobserved() {
    RollbackRoles roles = drawRollbackRoles();
    SimulatedServer target = roles.target();
    List<SimulatedServer> holders = roles.holders();
    List<SimulatedServer> laggingServers = roles.laggingServers();
    if (scheduler.drawBoolean(0.3)) {
      // The last thing that the lagging servers hear is that the holders are unreachable.
      // They are cut off from the holders too, or they would relay the target's connections.
      List<SimulatedServer> others = new ArrayList<>(laggingServers);
      others.add(target);
      networkFaults.separateServers(others, holders, /* isOneWay= */ false, observationDuration);
      scheduler.runFor(observationDuration - MILLISECOND);
    }
    SimulatedDisk.Image image =
        scheduler.drawBoolean(0.5) ? selectImage(target) : target.getDisk().captureImage();
    long lagDuration =
        observationDuration + scheduler.drawLogUniform(100 * MILLISECOND, 2 * SECOND);
    laggingServers.forEach(
        server ->
            ServerExclusion.excludeServer(
                context, networkFaults, server, lagDuration + MILLISECOND));
    context.scheduleBursts(lagDuration);
    scheduler.runFor(lagDuration);
    rollBackWithoutHolders(roles, image, target.getMachineIndex());
  }

  /**
   * As {@link #rollBackDiskUnobserved}, but to an image of the stopped server, so that the rollback
   * undoes a whole run on any machine. Either group of peers may miss that stop, and the start.
   */
  void rollBackRestart() {
    RollbackRoles roles = drawRollbackRoles();
    SimulatedServer target = roles.target();
    List<SimulatedServer> absentAtStop =
        scheduler.drawElement(List.of(List.of(), roles.holders(), roles.laggingServers()));
    excludeServers(absentAtStop, observationDuration + MILLISECOND);
    scheduler.runFor(observationDuration);
    int imageMachineIndex = target.getMachineIndex();
    String stopKind = context.stopServerAtRandom(target);
    SimulatedDisk.Image image = target.getDisk().captureImage();
    long startDuration = observationDuration + getProofDuration();
    context.recordServerFault(startDuration, stopKind, target, context.moveServerAtRandom(target));
    // The target cannot write if the start is missed by a peer that it needs for its proof.
    boolean isStartMissed =
        scheduler.drawBoolean(
            absentAtStop.isEmpty() ? 0.5 : absentAtStop.equals(roles.laggingServers()) ? 0.9 : 0.1);
    long lagDuration =
        observationDuration + scheduler.drawLogUniform(100 * MILLISECOND, 2 * SECOND);
    if (isStartMissed) {
      excludeServers(roles.laggingServers(), startDuration + lagDuration + MILLISECOND);
    }
    target.endOutage();
    scheduler.runFor(startDuration);
    if (!isStartMissed && scheduler.drawBoolean(0.6)) {
      restartUnobserved(roles, startDuration, lagDuration + MILLISECOND);
    } else if (!isStartMissed) {
      excludeServers(roles.laggingServers(), lagDuration + MILLISECOND);
    }
    context.scheduleBursts(lagDuration);
    scheduler.runFor(lagDuration);
    rollBackWithoutHolders(roles, image, imageMachineIndex);
  }

  /**
   * Restarts the lagging servers while the target is cut off, and then cuts them off. They end up
   * verified, and with the target's host id but none of its positions.
   */
  private void restartUnobserved(RollbackRoles roles, long startDuration, long lagDuration) {
    networkFaults.isolateServer(roles.target(), startDuration + MILLISECOND);
    for (SimulatedServer server : roles.laggingServers()) {
      context.recordServerFault(startDuration, "crash", server);
      server.startOutage(/* isPowerLoss= */ false);
      server.endOutage();
    }
    scheduler.runFor(startDuration);
    roles
        .laggingServers()
        .forEach(server -> networkFaults.isolateServer(server, observationDuration + lagDuration));
    scheduler.runFor(observationDuration);
  }

  /** Returns the time for which a replica that has a proof still waits for absent peers. */
  private long getProofDuration() {
    return context.cluster.getProfile().shardOptions().timeouts().getElectionNanos();
  }

  /** A crash is the likeliest way, since it keeps a server's proof, but not its observations. */
  private void excludeServers(List<SimulatedServer> servers, long duration) {
    boolean isCrash = scheduler.drawBoolean(0.7);
    for (SimulatedServer server : servers) {
      if (isCrash) {
        context.recordServerFault(duration, "crash", server);
        server.startOutage(/* isPowerLoss= */ false);
        context.scheduleUndo(duration, server::endOutage);
      } else {
        ServerExclusion.excludeServer(context, networkFaults, server, duration);
      }
    }
  }

  /** Ends all faults, and runs the simulation until the cluster has repaired all damage. */
  void waitForRepair() {
    context.endAllFaults();
    context.cluster.waitForStatus(
        "all damage is repaired", status -> status.isHealthy() && damagedServers.isEmpty());
  }

  private RollbackRoles drawRollbackRoles() {
    waitForRepair();
    List<SimulatedServer> holders = new ArrayList<>(context.cluster.getServers());
    SimulatedServer target = holders.remove(scheduler.getRandom().nextInt(holders.size()));
    List<SimulatedServer> laggingServers = new ArrayList<>();
    while (laggingServers.size() < context.cluster.getProfile().replicaCount() / 2) {
      laggingServers.add(holders.remove(scheduler.getRandom().nextInt(holders.size())));
    }
    return new RollbackRoles(target, holders, laggingServers);
  }

  /** Starts the target from {@code image}, half of the time on the machine that it was taken on. */
  private void rollBackWithoutHolders(
      RollbackRoles roles, SimulatedDisk.Image image, int imageMachineIndex) {
    SimulatedServer target = roles.target();
    long absenceDuration =
        context.cluster.getProfile().scaleDuration(scheduler.drawLogUniform(SECOND, 8 * SECOND))
            + getProofDuration();
    for (SimulatedServer holder : roles.holders()) {
      context.recordServerFault(absenceDuration, "outage of a holder", holder);
      holder.startOutage(scheduler.drawBoolean(0.5));
      context.scheduleUndo(absenceDuration, holder::endOutage);
    }
    long downDuration = scheduler.drawLogUniform(MILLISECOND, SECOND);
    applyDamage(
        target,
        downDuration,
        server -> {
          if (scheduler.drawBoolean(0.5)) {
            server.moveToMachine(imageMachineIndex);
            return restoreImage(server, image, true);
          }
          return restoreImage(server, image, true) + " " + context.moveServerAtRandom(server);
        });
    if (scheduler.drawBoolean(0.3)) {
      scheduler.runFor(downDuration + observationDuration);
      context.recordServerFault(0, context.stopServerAtRandom(target), target);
      target.endOutage();
    }
    context.scheduleBursts(absenceDuration);
    scheduler.runFor(absenceDuration);
  }

  /** Returns false, and does nothing, if the damage would exceed the fault model. */
  private boolean applyDamage(
      SimulatedServer server, long duration, Function<SimulatedServer, String> damage) {
    int maxDamagedCount = (context.cluster.getProfile().replicaCount() - 1) / 2;
    if (damagedServers.size() - (damagedServers.contains(server) ? 1 : 0) >= maxDamagedCount) {
      return false;
    }
    String stopKind = context.stopServerAtRandom(server);
    recordDamage(server);
    String description = damage.apply(server);
    if (description.contains(" topic-")) {
      serversWithTopicDamage.add(server);
    }
    context.recordServerFault(duration, stopKind, description, server);
    context.scheduleUndo(duration, server::endOutage);
    return true;
  }

  /** Such damage can outlast a healthy status, because only a read or the scrub finds it. */
  boolean hasHadTopicDamage(SimulatedServer server) {
    return serversWithTopicDamage.contains(server);
  }

  /** Counts {@code server} as damaged until the cluster has repaired it. */
  void recordDamage(SimulatedServer server) {
    if (damagedServers.isEmpty()) {
      scheduleRepairPoll(null);
    }
    damagedServers.add(server);
    lastDamageTime = scheduler.getTime();
    server.recordDamage();
  }

  /** Counts {@code replacement} as damaged instead of {@code lost}, whose node id it has. */
  void transferDamage(SimulatedServer lost, SimulatedServer replacement) {
    recordDamage(replacement);
    damagedServers.remove(lost);
  }

  /** Polls until the cluster is healthy twice in a row, and has committed that membership. */
  private void scheduleRepairPoll(@Nullable StatusRound healthyStatus) {
    long previousPollTime = scheduler.getTime();
    scheduler.schedule(
        REPAIR_POLL_INTERVAL,
        () ->
            context.cluster.requestStatus(
                status -> {
                  if (!status.isHealthy()
                      || lastDamageTime >= previousPollTime
                      || !haveDamagedServersRestarted()) {
                    scheduleRepairPoll(null);
                  } else if (healthyStatus == null || !status.hasCommitted(healthyStatus)) {
                    scheduleRepairPoll(status);
                  } else {
                    scheduler.trace("fault: repaired", damagedServers);
                    damagedServers.forEach(SimulatedServer::recordRepair);
                    damagedServers.clear();
                  }
                }));
  }

  private boolean haveDamagedServersRestarted() {
    return damagedServers.stream()
        .allMatch(server -> server.getStartTime() < scheduler.getTime() - observationDuration);
  }
}
