package lockstep.benchmark.delay;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import lockstep.local.JavaExecutable;
import lockstep.local.Processes;
import lockstep.transport.Address;

/**
 * A {@link DelayProxy} in a child process, where neither the load generator's collector delays it
 * nor its CPU time counts as the clients'. It ends with this JVM.
 */
public final class DelayProxyProcess implements AutoCloseable {
  /** The live heap is only the data in flight, so a young collection takes about a millisecond. */
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-XX:+UseSerialGC",
          "-Xmn64m",
          "-XX:+PerfDisableSharedMem",
          "-XX:+DisplayVMOutputToStderr",
          "-Xlog:disable",
          "-Dio.netty.leakDetection.level=disabled");

  private final Process process;

  /** {@code commandPrefix} precedes the Java command, as {@code taskset} does. */
  public DelayProxyProcess(Duration roundTrip, List<String> commandPrefix) throws IOException {
    List<String> command = new ArrayList<>(commandPrefix);
    command.add(JavaExecutable.PATH);
    command.addAll(JVM_OPTIONS);
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(DelayProxy.class.getName(), Long.toString(roundTrip.toNanos())));
    process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  /** Returns the address that forwards to {@code serverAddress}, which must be on loopback. */
  public synchronized Address addServer(Address serverAddress) throws IOException {
    new PrintWriter(process.outputWriter(), true).println(serverAddress.port());
    String port = process.inputReader().readLine();
    if (port == null) {
      throw new IOException("the delay proxy, process " + process.pid() + ", has exited");
    }
    return new Address(serverAddress.host(), Integer.parseInt(port));
  }

  public ProcessHandle getHandle() {
    return process.toHandle();
  }

  @Override
  public void close() {
    Processes.killProcess(process);
  }
}
