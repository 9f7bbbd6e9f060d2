package lockstep.simulation.cluster;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import lockstep.admin.client.AdminEnvironment;
import lockstep.admin.client.BlockingClock;
import lockstep.admin.client.ClusterAdmin;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.SimulatedProcess;
import lockstep.transport.Address;

/**
 * One run of a production command, such as {@code force}. Its waits run the simulation, so the
 * command must not be called from an event.
 */
public final class CommandProcess implements BlockingClock {
  private static final Instant START_INSTANT = Instant.parse("2027-01-01T00:00:00Z");

  private final Scheduler scheduler;
  private final SimulatedProcess process;
  private final long killTime;

  private CommandProcess(Scheduler scheduler, long maxDuration) {
    this.scheduler = scheduler;
    process = new SimulatedProcess(scheduler, "command", 10 * MICROSECOND);
    killTime = scheduler.getTime() + maxDuration;
  }

  /** Returns the client of a new process, which is killed after {@code maxDuration}. */
  public static ClusterAdmin startAdmin(
      Scheduler scheduler, SimulatedNetwork network, List<Address> seeds, long maxDuration) {
    CommandProcess command = new CommandProcess(scheduler, maxDuration);
    SimulatedProcess process = command.process;
    return new ClusterAdmin(
        seeds,
        new AdminEnvironment(
            network.attachProcess(network.addHost("command"), process),
            process.createLoop(),
            command,
            scheduler.getRandom(),
            process::kill));
  }

  @Override
  public long nanoTime() {
    return scheduler.getTime();
  }

  @Override
  public Instant getInstant() {
    return START_INSTANT.plusNanos(scheduler.getTime());
  }

  @Override
  public <T> CompletableFuture<T> setTimeout(CompletableFuture<T> future, Duration timeout) {
    scheduler.schedule(
        timeout.toNanos(), () -> future.completeExceptionally(new TimeoutException()));
    return future;
  }

  @Override
  public <T> T awaitResult(CompletableFuture<T> future)
      throws ExecutionException, InterruptedIOException {
    runUntil(future::isDone);
    try {
      return future.get();
    } catch (InterruptedException impossible) {
      throw new AssertionError(impossible);
    }
  }

  @Override
  public void sleep(Duration duration) throws InterruptedIOException {
    long endTime = scheduler.getTime() + duration.toNanos();
    scheduler.schedule(duration.toNanos(), () -> {});
    runUntil(() -> scheduler.getTime() >= endTime);
  }

  private void runUntil(BooleanSupplier condition) throws InterruptedIOException {
    if (!scheduler.runUntil(condition, killTime - scheduler.getTime())) {
      process.kill();
      throw new InterruptedIOException("the command was killed");
    }
  }
}
