package lockstep.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import lockstep.local.LocalCluster;
import lockstep.local.LocalClusterOptions;
import lockstep.recovery.BackupFile;
import lockstep.server.ServerConfiguration;
import lockstep.transport.Address;
import lockstep.transport.CredentialRole;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "dev",
    sortOptions = false,
    description = "Create or reopen a cluster of server processes on this machine.")
final class DevCommand implements Callable<Integer> {
  private static final long MONITOR_INTERVAL_MILLIS = 500;

  @Option(names = "--nodes", paramLabel = "N", description = "Number of servers (default: 3).")
  @Nullable Integer nodeCount;

  @Option(
      names = "--data-dir",
      converter = OutputPathConverter.class,
      paramLabel = "DIRECTORY",
      description = "Holds the servers' files (default: ${DEFAULT-VALUE}).")
  Path directory = Path.of("lockstep-data");

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description =
          "Server i listens on PORT+i (default: " + ServerConfiguration.DEFAULT_PORT + ").")
  @Nullable Integer basePort;

  @Mixin LayoutOptions layoutOptions = new LayoutOptions();

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Save a setting in every server's configuration file.")
  Map<String, String> properties = new LinkedHashMap<>();

  @Option(names = "--jvm-option", paramLabel = "OPTION", description = "Pass to each server's JVM.")
  List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--tls",
      description = "Use mutual TLS, with credentials in DIRECTORY/certificates.")
  boolean usesTls;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalClusterOptions options =
        new LocalClusterOptions(directory)
            .setLayout(layoutOptions.createLayout())
            .setDefaultBasePort(ServerConfiguration.DEFAULT_PORT)
            .enableHttp()
            .addJvmOptions(jvmOptions);
    if (nodeCount != null) {
      options.setNodeCount(nodeCount);
    }
    if (basePort != null) {
      options.setBasePort(basePort);
    }
    if (usesTls) {
      options.enableTls();
    }
    properties.forEach(options::setProperty);
    // The cluster's shutdown hook stops the servers on SIGTERM or SIGINT.
    try (LocalCluster cluster = startCluster(options)) {
      System.err.println("Logs are in " + directory + "/node-*.log. Press Ctrl-C to stop.");
      Address httpAddress = cluster.findHttpAddress(0);
      if (httpAddress != null && cluster.getCredentialFile(CredentialRole.NODE) == null) {
        System.err.println("The status page is at http://" + httpAddress + "/");
      }
      System.out.println("ready " + cluster.getServerList());
      BitSet reportedNodes = new BitSet();
      while (true) {
        Thread.sleep(MONITOR_INTERVAL_MILLIS);
        reportExitedServers(cluster, reportedNodes);
      }
    }
  }

  private LocalCluster startCluster(LocalClusterOptions options) throws IOException {
    try (BackupFile backup = layoutOptions.openBackup()) {
      return LocalCluster.start(backup == null ? options : options.setBackup(backup));
    }
  }

  private static void reportExitedServers(LocalCluster cluster, BitSet reportedNodes) {
    for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
      if (!reportedNodes.get(nodeId) && cluster.describeFailure(nodeId) != null) {
        reportedNodes.set(nodeId);
        System.err.printf(
            "Node %d has exited; see %s. To start it again: lockstep server --config %s%n",
            nodeId, cluster.getLogFile(nodeId), cluster.getConfigurationFile(nodeId));
      }
    }
  }
}
