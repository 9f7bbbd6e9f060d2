package lockstep.peers.run;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lockstep.benchmark.RunResources;
import lockstep.benchmark.SystemCommands;
import lockstep.local.JavaExecutable;

/** The server processes of one run: pinned, on free loopback ports, and ended with the run. */
public final class Servers {
  public static final String HOST = "127.0.0.1";
  public static final int SERVER_COUNT = 3;

  private static final int START_TIMEOUT_SECONDS = 60;
  private static final int RETRY_INTERVAL_MILLIS = 50;
  private static final List<String> SERVER_JVM_OPTIONS =
      List.of(
          "-Xms6g",
          "-Xmx6g",
          "-XX:+UseG1GC",
          "-XX:+AlwaysPreTouch",
          "-XX:+UseTransparentHugePages",
          // Hazelcast's fast paths need these.
          "--add-modules=java.se",
          "--add-exports=java.base/jdk.internal.ref=ALL-UNNAMED",
          "--add-opens=java.base/java.lang=ALL-UNNAMED",
          "--add-opens=java.base/java.nio=ALL-UNNAMED",
          "--add-opens=java.base/java.util=ALL-UNNAMED",
          "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
          "--add-opens=java.management/sun.management=ALL-UNNAMED",
          "--add-opens=jdk.management/com.sun.management.internal=ALL-UNNAMED");

  private final RunResources resources;
  private final List<String> coreLists;
  private final Path directory;
  private final List<Process> processes = new ArrayList<>();

  public Servers(RunResources resources, RunSettings settings) throws IOException {
    this.resources = resources;
    coreLists = settings.serverCores();
    directory = resources.createDirectory(Path.of(settings.workDirectory()), settings.keepsFiles());
  }

  public static List<Integer> findFreePorts(int count) throws IOException {
    List<ServerSocket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < count) {
        sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
      }
      return sockets.stream().map(ServerSocket::getLocalPort).toList();
    } finally {
      for (ServerSocket socket : sockets) {
        socket.close();
      }
    }
  }

  /** Returns the command that runs {@code mainClass} on this process's JDK. */
  public static List<String> createJavaCommand(
      List<String> jvmOptions, List<String> classPath, Class<?> mainClass, String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(JavaExecutable.PATH);
    command.addAll(jvmOptions);
    command.add("-XX:+PerfDisableSharedMem");
    command.add("-Djava.net.preferIPv4Stack=true");
    command.add("-Dorg.slf4j.simpleLogger.defaultLogLevel=warn");
    command.addAll(List.of("-cp", String.join(File.pathSeparator, classPath), mainClass.getName()));
    command.addAll(List.of(arguments));
    return command;
  }

  public static List<String> getClassPath() {
    return List.of(System.getProperty("java.class.path").split(File.pathSeparator));
  }

  public Path getDirectory() {
    return directory;
  }

  /** Starts three JVMs of {@code mainClass}, each with the arguments of {@link NodeArguments}. */
  public void startJavaNodes(List<String> classPath, Class<?> mainClass, List<Integer> ports)
      throws IOException {
    String portList = ports.stream().map(String::valueOf).collect(Collectors.joining(","));
    for (int node = 0; node < SERVER_COUNT; node++) {
      Path nodeDirectory = Files.createDirectory(directory.resolve("node-" + node));
      List<String> options = new ArrayList<>(SERVER_JVM_OPTIONS);
      options.add("-Djava.io.tmpdir=" + nodeDirectory);
      options.add("-Duser.home=" + nodeDirectory);
      startNode(
          node,
          createJavaCommand(
              options, classPath, mainClass, "" + node, nodeDirectory.toString(), portList));
    }
  }

  /** Starts {@code command} on the cores of {@code node}. */
  public void startNode(int node, List<String> command) throws IOException {
    startProcess(coreLists.get(node), command);
  }

  /** Starts {@code command} on the cores of all three servers. */
  public void startOnAllCores(List<String> command) throws IOException {
    startProcess(String.join(",", coreLists), command);
  }

  private void startProcess(String cores, List<String> command) throws IOException {
    Process process =
        new ProcessBuilder(
                Stream.concat(Stream.of("taskset", "-c", cores), command.stream()).toList())
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(getLogFile(processes.size()).toFile())
            .start();
    processes.add(process);
    resources.add(() -> process.destroyForcibly().waitFor());
  }

  private Path getLogFile(int node) {
    return directory.resolve("server-" + node + ".log");
  }

  /** Runs {@code action} at the end of the run, before the servers started so far are killed. */
  public void runBeforeStop(AutoCloseable action) {
    resources.add(action);
  }

  /** Sends SIGKILL to {@code node}. */
  public void killNode(int node) {
    processes.get(node).destroyForcibly();
  }

  /** Sends SIGSTOP to {@code node}. */
  public void freezeNode(int node) throws IOException, InterruptedException {
    SystemCommands.sendSignal("STOP", processes.get(node).pid());
  }

  public List<ProcessHandle> getProcessTrees() {
    return processes.stream()
        .flatMap(process -> Stream.concat(Stream.of(process.toHandle()), process.descendants()))
        .toList();
  }

  /** Repeats {@code request} until it returns; fails if a server exits or does not start. */
  public <T> T retryDuringStart(Callable<T> request) throws Exception {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return request.call();
      } catch (Exception e) {
        requireRunning();
        if (System.nanoTime() - startNanos > TimeUnit.SECONDS.toNanos(START_TIMEOUT_SECONDS)) {
          throw e;
        }
        Thread.sleep(RETRY_INTERVAL_MILLIS);
      }
    }
  }

  private void requireRunning() throws IOException {
    for (int node = 0; node < processes.size(); node++) {
      if (!processes.get(node).isAlive()) {
        throw new IOException(
            "server " + node + " exited: " + Files.readString(getLogFile(node)).strip());
      }
    }
  }
}
