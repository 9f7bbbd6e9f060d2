package lockstep.fault.run;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import lockstep.admin.client.Polling;
import lockstep.benchmark.SystemCommands;
import lockstep.checker.HistoryEvent;
import lockstep.checker.HistoryEvent.ClientFault;
import lockstep.fault.client.Activity;
import lockstep.fault.client.ClientCommand;
import lockstep.fault.client.ClientMain;
import lockstep.fault.client.RecordStream;
import lockstep.local.JavaExecutable;
import lockstep.local.LocalCluster;
import lockstep.local.Processes;

/** A running {@link ClientMain}. Not thread-safe. */
public final class ClientProcess implements AutoCloseable {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  /** Long enough to create or read 2,000,000 atoms on a busy machine. */
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(10);

  private static final List<String> JVM_OPTIONS =
      List.of(
          "-XX:+UseSerialGC",
          "-Xmn256m",
          "-XX:ActiveProcessorCount=2",
          "-XX:+PerfDisableSharedMem",
          "-XX:+EnableDynamicAgentLoading",
          "-Xlog:disable");

  private final LocalCluster cluster;
  private final Path historyFile;
  private final Path logFile;
  private final AtomicInteger lastClientId;
  private final Process process;
  private final List<Client> clients = new ArrayList<>();
  private final List<HistoryEvent> faults = new ArrayList<>();
  private long freezeTime;
  private boolean isKilled;

  /** A client in this process. */
  public final class Client {
    private final int id = lastClientId.incrementAndGet();
    private final Activity activity;
    private boolean isFinished;

    private Client(Activity activity) {
      this.activity = activity;
    }

    public int getId() {
      return id;
    }

    Activity getActivity() {
      return activity;
    }

    /** Runs {@code action} and returns its answer. */
    public int runAction(ClientCommand.Action action) throws IOException {
      isFinished |= action == ClientCommand.Action.FINISH;
      return runCommand(new ClientCommand.Control(id, action));
    }
  }

  /** A process that is not {@code isOptimized} starts with less CPU time, and runs slower. */
  ClientProcess(
      LocalCluster cluster, Path pathPrefix, AtomicInteger lastClientId, boolean isOptimized)
      throws IOException {
    historyFile = Files.createFile(Path.of(pathPrefix + ".history"));
    logFile = Path.of(pathPrefix + ".log");
    this.cluster = cluster;
    this.lastClientId = lastClientId;
    List<String> command = new ArrayList<>();
    command.add(JavaExecutable.PATH);
    command.addAll(JVM_OPTIONS);
    command.add("-XX:TieredStopAtLevel=" + (isOptimized ? 4 : 1));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(ClientMain.class.getName(), historyFile.toString()));
    process = new ProcessBuilder(command).redirectError(logFile.toFile()).start();
  }

  public Client startClient(Activity activity) throws IOException {
    return startClient(activity, DEFAULT_TIMEOUT);
  }

  /** Connects a new client whose operations fail after {@code timeout}. */
  public Client startClient(Activity activity, Duration timeout) throws IOException {
    Client client = new Client(activity);
    clients.add(client);
    runCommand(
        new ClientCommand.Start(
            client.id, cluster.getServerList(), (int) timeout.toMillis(), activity));
    return client;
  }

  /** Runs an activity that ends by itself, on a client of its own, and returns that. */
  public Client runBatch(Activity activity) throws IOException {
    Client client = startClient(activity, COMMAND_TIMEOUT);
    client.runAction(ClientCommand.Action.FINISH);
    return client;
  }

  private int runCommand(ClientCommand command) throws IOException {
    requireNoFailure();
    RecordStream.COMMANDS.writeRecord(process.getOutputStream(), command);
    BufferedReader answers = process.inputReader();
    Polling.waitUntil(
        "a client command",
        COMMAND_TIMEOUT,
        () -> {
          requireNoFailure();
          return answers.ready() ? null : "client process " + process.pid() + " has not answered";
        });
    return Integer.parseInt(answers.readLine());
  }

  void requireNoFailure() throws IOException {
    if (!isKilled && !process.isAlive()) {
      throw new IOException("a client process failed: " + Files.readString(logFile));
    }
  }

  List<Client> getRunningClients() {
    return clients.stream().filter(client -> !isKilled && !client.isFinished).toList();
  }

  /** Sends SIGKILL, and records that the clients have failed for good. */
  public void kill() throws IOException {
    requireNoFailure();
    recordFault(System.nanoTime(), Long.MAX_VALUE);
    close();
  }

  public void freeze() throws IOException, InterruptedException {
    freezeTime = System.nanoTime();
    SystemCommands.sendSignal("STOP", process.pid());
  }

  /** Ends a pause that was too short for the servers to consider the clients failed. */
  public void resume() throws IOException, InterruptedException {
    SystemCommands.sendSignal("CONT", process.pid());
  }

  /** Ends a freeze, and records that the clients had failed until they can have reconnected. */
  public void resumeAfterFailure() throws IOException, InterruptedException {
    resume();
    recordFault(freezeTime, System.nanoTime() + TimeUnit.SECONDS.toNanos(2));
  }

  private void recordFault(long startTime, long endTime) {
    getRunningClients()
        .forEach(client -> faults.add(new ClientFault(client.id, startTime, endTime)));
  }

  /** Adds the events of this process and its faults to {@code events}. */
  void collectEvents(List<HistoryEvent> events) throws IOException {
    events.addAll(faults);
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(historyFile)))) {
      for (HistoryEvent event; (event = RecordStream.EVENTS.readRecord(input)) != null; ) {
        events.add(event);
      }
    }
  }

  @Override
  public void close() {
    isKilled = true;
    Processes.killProcess(process);
  }
}
