package lockstep.benchmark.usage;

import java.util.List;
import java.util.function.Supplier;
import lockstep.benchmark.measurement.RunClock;

/** Measures the servers, the clients and the host of one machine over an interval. Thread-safe. */
public final class RunUsageMeter {
  private final UsageMeter servers;
  private final UsageMeter clients;
  private volatile boolean isMeasuring;

  /** The suppliers return the processes that currently run. */
  public RunUsageMeter(
      Supplier<List<ProcessHandle>> serverProcesses,
      Supplier<List<ProcessHandle>> clientProcesses) {
    servers = new UsageMeter(serverProcesses);
    clients = new UsageMeter(clientProcesses);
  }

  /** Measures from time 0 of {@code clock}, and returns at {@code durationMicros}. */
  public RunUsage measure(RunClock clock, long durationMicros) throws InterruptedException {
    clock.sleepUntil(0);
    HostTimes startTimes = HostTimes.read();
    servers.sample();
    clients.sample();
    isMeasuring = true;
    clock.sleepUntil(durationMicros);
    isMeasuring = false;
    HostTimes endTimes = HostTimes.read();
    servers.sample();
    clients.sample();
    return new RunUsage(
        servers.getUsage(),
        clients.getUsage(),
        durationMicros,
        endTimes.computeStealPercent(startTimes));
  }

  /** Must precede the end of a process or socket, whose counters disappear with it. */
  public void saveCounters() {
    if (isMeasuring) {
      servers.sample();
      clients.sample();
    }
  }
}
