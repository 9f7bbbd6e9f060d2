package lockstep.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import lockstep.sandbox.SandboxEvaluator;
import lockstep.sandbox.guard.JdkMethodAborter;
import lockstep.server.CompilerPriority;
import lockstep.server.ConfigurationFile;
import lockstep.server.Server;
import lockstep.server.ServerConfiguration;
import lockstep.server.Setting;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "server", description = "Run one server in the foreground.")
final class ServerCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The server's properties file.")
  Path configurationPath = Path.of("");

  @Option(
      names = "--allow-insecure-network",
      description = "Listen on an address other than loopback without TLS.")
  boolean allowsInsecureNetwork;

  @Option(
      names = "--check",
      description =
          "Validate the configuration and exit. Also refuses a max-state-size above the heap and a disk-quota that leaves no room for data, about which a start only warns.")
  boolean isCheckOnly;

  /** Ties the server's lifetime to the process that started it. */
  @Option(names = "--exit-on-stdin-close", hidden = true)
  boolean exitsOnStdinClose;

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The second call waits for the sandbox.
  public Integer call() throws IOException, InterruptedException {
    if (!isCheckOnly) {
      SandboxEvaluator.startInitialization();
      JdkMethodAborter.startWarmUp();
      CompilerPriority.lowerOptimizingCompiler();
    }
    ConfigurationFile file = ConfigurationFile.read(configurationPath);
    if (allowsInsecureNetwork) {
      file.setValue(Setting.ALLOW_INSECURE_NETWORK.getKey(), "true");
    }
    ServerConfiguration configuration = ServerConfiguration.parse(file);
    List<String> conflicts = configuration.findLimitConflicts();
    if (isCheckOnly) {
      configuration.createNetwork();
      if (!conflicts.isEmpty()) {
        throw file.createError(String.join("; ", conflicts));
      }
      return ExitCode.OK;
    }
    conflicts.forEach(LoggerFactory.getLogger(Server.class)::warn);
    Server server =
        Server.start(
            configuration, SandboxEvaluator.startInitialization(), ServerCommand::haltProcess);
    // The hook only saves time: the server is built to be killed at any moment.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopServer(server), "lockstep-exit"));
    try (server) {
      if (exitsOnStdinClose) {
        System.in.transferTo(OutputStream.nullOutputStream());
      } else {
        new CountDownLatch(1).await();
      }
    }
    return ExitCode.OK;
  }

  private static void stopServer(Server server) {
    try {
      if (!server.tryShutDown(Server.SHUTDOWN_TIMEOUT)) {
        LoggerFactory.getLogger(Server.class)
            .warn(
                "The server has not closed within {} s, as when its disk hangs; exiting anyway",
                Server.SHUTDOWN_TIMEOUT.toSeconds());
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  @SuppressWarnings("Finally") // Logging can fail too, when the heap is exhausted.
  private static void haltProcess(Throwable cause) {
    try {
      LoggerFactory.getLogger(Server.class).error("The server stops after a failure", cause);
    } finally {
      Runtime.getRuntime().halt(ExitCode.SOFTWARE);
    }
  }
}
