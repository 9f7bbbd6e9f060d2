package lockstep.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import lockstep.storage.PrivateFiles;
import org.jspecify.annotations.Nullable;

/**
 * A server in a child process. The child exits when its standard input closes, so it ends even if
 * this JVM is killed.
 */
final class ServerProcess implements ServerInstance {
  /** Set by bin/lockstep, so that servers have no benchmark or application classes. */
  private static final String CLASS_PATH_PROPERTY = "lockstep.server.classpath";

  private static final String MAIN_CLASS = "lockstep.cli.Main";
  private static final int TOTAL_HEAP_PERCENT = 50;
  private static final int TOTAL_INITIAL_HEAP_PERCENT = 12;
  private static final long SMALL_INITIAL_HEAP_BYTES = 192 << 20;
  private static final int MAX_LOG_EXCERPT_BYTES = 2000;

  private final Path logFile;
  private final Path pidFile;
  private final long logStartOffset;
  private final Process process;
  private volatile boolean isKilled;

  ServerProcess(ClusterDirectory directory, LocalClusterOptions options, int nodeId, int nodeCount)
      throws IOException {
    List<String> command = new ArrayList<>(options.commandPrefix.apply(nodeId));
    boolean sharesCores = command.isEmpty();
    command.add(JavaExecutable.PATH);
    command.addAll(readDefaultJvmOptions(options.jvmOptions));
    command.add("-XX:MaxRAMPercentage=" + (double) TOTAL_HEAP_PERCENT / nodeCount);
    if (options.preTouchesHeaps) {
      command.add("-XX:InitialRAMPercentage=" + (double) TOTAL_INITIAL_HEAP_PERCENT / nodeCount);
    } else {
      // Unlike -Xms, a percentage cannot conflict with a lower -Xmx in the options.
      long memoryBytes =
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
      double percent = Math.min(100, 100.0 * SMALL_INITIAL_HEAP_BYTES / memoryBytes);
      command.add(String.format(Locale.ROOT, "-XX:InitialRAMPercentage=%.3f", percent));
      command.addAll(List.of("-XX:-AlwaysPreTouch", "-XX:-UseTransparentHugePages"));
    }
    if (sharesCores) {
      int coreCount = Math.max(2, Runtime.getRuntime().availableProcessors() / (nodeCount + 1));
      command.add("-XX:ActiveProcessorCount=" + coreCount);
    }
    command.addAll(options.jvmOptions);
    command.addAll(List.of(MAIN_CLASS, "server", "--exit-on-stdin-close", "--config"));
    command.add(directory.getConfigurationFile(nodeId).toString());
    logFile = directory.getLogFile(nodeId);
    pidFile = directory.getPidFile(nodeId);
    PrivateFiles.openFile(logFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE).close();
    File log = logFile.toFile();
    logStartOffset = log.length();
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log));
    String classPath =
        System.getProperty(CLASS_PATH_PROPERTY, System.getProperty("java.class.path"));
    builder.environment().put("CLASSPATH", classPath);
    process = builder.start();
  }

  /**
   * Leaves out the limit of G1's young generation if {@code addedOptions} select another collector.
   */
  static List<String> readDefaultJvmOptions(List<String> addedOptions) throws IOException {
    boolean usesG1 =
        addedOptions.stream().noneMatch(option -> option.matches("-XX:\\+Use(?!G1)\\w+GC"));
    try (InputStream input = ServerProcess.class.getResourceAsStream("server.jvm-options")) {
      String text = new String(Objects.requireNonNull(input).readAllBytes(), UTF_8);
      return text.lines()
          .filter(line -> line.startsWith("-"))
          .filter(line -> usesG1 || !line.startsWith("-XX:MaxNewSize"))
          .toList();
    }
  }

  @Override
  public long getProcessId() {
    return process.pid();
  }

  @Override
  public boolean isRunning() {
    return process.isAlive();
  }

  @Override
  public @Nullable String describeFailure() {
    if (isKilled || process.isAlive()) {
      return null;
    }
    return "exited with status " + process.exitValue() + ". " + logFile + " ends:\n" + readLogEnd();
  }

  private String readLogEnd() {
    try (RandomAccessFile log = new RandomAccessFile(logFile.toFile(), "r")) {
      long size = log.length();
      long offset = Math.max(Math.min(logStartOffset, size), size - MAX_LOG_EXCERPT_BYTES);
      byte[] excerpt = new byte[(int) (size - offset)];
      log.seek(offset);
      log.readFully(excerpt);
      return new String(excerpt, UTF_8).strip();
    } catch (IOException failure) {
      return "(unreadable: " + failure + ")";
    }
  }

  @Override
  public void freeze() throws IOException {
    sendSignal("STOP");
  }

  @Override
  public void resume() throws IOException {
    sendSignal("CONT");
  }

  @Override
  public void terminate() throws IOException {
    isKilled = true;
    // Process.destroy would also close the standard input, which stops the server at once.
    sendSignal("TERM");
    Processes.awaitExit(process);
    kill();
  }

  private void sendSignal(String signal) throws IOException {
    // The shell's built-in command, because minimal systems have no kill executable.
    ProcessBuilder sender = new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid());
    if (!process.isAlive() || Processes.awaitExit(sender.start()) != 0) {
      throw new IOException("cannot send SIG" + signal + " to server process " + process.pid());
    }
  }

  @Override
  public void kill() throws IOException {
    if (process.isAlive()) {
      isKilled = true;
      Processes.killProcess(process);
    }
    // The file may already belong to a server that was started by hand.
    if (Files.exists(pidFile) && Files.readString(pidFile).strip().equals("" + process.pid())) {
      Files.deleteIfExists(pidFile);
    }
  }
}
