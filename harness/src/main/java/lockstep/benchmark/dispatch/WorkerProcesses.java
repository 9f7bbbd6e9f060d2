package lockstep.benchmark.dispatch;

import com.google.gson.Gson;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import lockstep.benchmark.workload.Machines;
import lockstep.benchmark.workload.RunContext;
import lockstep.local.JavaExecutable;
import lockstep.local.Processes;

/** This machine's worker processes and their logs. */
final class WorkerProcesses implements AutoCloseable {
  private static final int STOP_TIMEOUT_SECONDS = 45;
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-XX:+UseParallelGC",
          "-XX:ParallelGCThreads=4",
          "-Xmn512m",
          "-XX:+PerfDisableSharedMem",
          "-Djdk.virtualThreadScheduler.parallelism=2");

  private final List<Process> processes = new ArrayList<>();
  private final List<AttemptLog> logs = new ArrayList<>();
  private long closedConnectionCount;

  /** Starts the processes, without waiting for them. */
  void start(RunContext context, DispatchPlan plan, List<String> channelNames) throws IOException {
    Machines machines = context.machines();
    int clientCount = context.load().clientCount();
    List<List<String>> channelsByClient =
        assignChannels(
            plan, channelNames, clientCount - DispatchSettings.countProducers(clientCount));
    int totalProcessCount = plan.getSettings().workerProcessCount() * machines.getCount();
    for (int ordinal = 0; ordinal < plan.getSettings().workerProcessCount(); ordinal++) {
      Path logFile = context.directory().resolve("attempts-of-worker-" + ordinal);
      // The file is sparse. In an outage, a task can be refused about ten times.
      long logCapacity = 12L * plan.getTaskCount();
      logs.add(new AttemptLog(logFile, logCapacity));
      List<List<String>> share =
          IntStream.iterate(
                  machines.getGlobalIndex(ordinal),
                  client -> client < channelsByClient.size(),
                  client -> client + totalProcessCount)
              .mapToObj(channelsByClient::get)
              .toList();
      processes.add(
          startProcess(
              new WorkerMain.Assignment(
                  context.access(),
                  context.prefix(),
                  plan.getSettings(),
                  share,
                  logFile.toString(),
                  logCapacity)));
    }
  }

  /**
   * Gives each channel consumers in proportion to its traffic. It gets at least two, on consecutive
   * clients, which are in different processes.
   */
  private static List<List<String>> assignChannels(
      DispatchPlan plan, List<String> channelNames, int clientCount) {
    List<List<String>> channelsByClient = new ArrayList<>();
    while (channelsByClient.size() < clientCount) {
      channelsByClient.add(new ArrayList<>());
    }
    int consumerOrdinal = 0;
    for (int channel = 0; channel < channelNames.size(); channel++) {
      int proportionalCount = (int) Math.ceil(clientCount * plan.getChannelShare(channel));
      int consumerCount = Math.min(clientCount, Math.max(2, proportionalCount));
      for (int consumer = 0; consumer < consumerCount; consumer++) {
        channelsByClient.get(consumerOrdinal++ % clientCount).add(channelNames.get(channel));
      }
    }
    return channelsByClient;
  }

  private static Process startProcess(WorkerMain.Assignment assignment) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(JavaExecutable.PATH);
    List<String> jvmOptions = assignment.settings().workerJvmOptions();
    command.addAll(jvmOptions.isEmpty() ? JVM_OPTIONS : jvmOptions);
    command.add("-XX:+EnableDynamicAgentLoading");
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(WorkerMain.class.getName(), new Gson().toJson(assignment)));
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  void awaitReady() throws IOException {
    for (Process process : processes) {
      if (process.inputReader().lines().noneMatch(WorkerMain.READY_LINE::equals)) {
        throw new IOException("worker process " + process.pid() + " exited during its start");
      }
    }
  }

  List<ProcessHandle> getHandles() {
    return processes.stream().map(Process::toHandle).toList();
  }

  List<AttemptLog> getLogs() {
    return logs;
  }

  /** Tells each process to close its clients' connections, without waiting for it. */
  void closeConnections() {
    for (Process process : processes) {
      PrintStream input = wrapInput(process);
      input.write(0);
      input.flush();
    }
  }

  /** A {@link PrintStream} ignores the broken pipe of a process that a fault has killed. */
  private static PrintStream wrapInput(Process process) {
    return new PrintStream(process.getOutputStream());
  }

  /** Returns the sum that the processes had reported at {@link #stop}. */
  long getClosedConnectionCount() {
    return closedConnectionCount;
  }

  /** Lets the processes finish the tasks that they hold, then kills any that remain. */
  void stop() throws InterruptedException {
    processes.forEach(process -> wrapInput(process).close());
    for (Process process : processes) {
      if (process.waitFor(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        closedConnectionCount +=
            process
                .inputReader()
                .lines()
                .filter(line -> line.startsWith(WorkerMain.CLOSED_PREFIX))
                .mapToLong(
                    line -> Long.parseLong(line.substring(WorkerMain.CLOSED_PREFIX.length())))
                .sum();
      }
    }
    close();
  }

  @Override
  public void close() {
    processes.forEach(Processes::killProcess);
  }
}
