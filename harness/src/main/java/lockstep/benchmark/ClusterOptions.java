package lockstep.benchmark;

import static lockstep.benchmark.BenchCommand.requireOption;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import lockstep.admin.client.ClusterLayout;
import lockstep.benchmark.delay.DelayProxyProcess;
import lockstep.benchmark.workload.ClusterAccess;
import lockstep.local.LocalCluster;
import lockstep.local.LocalClusterOptions;
import lockstep.protocol.Limits;
import lockstep.transport.CredentialRole;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select the cluster, or describe the one to start. */
final class ClusterOptions {
  private static final String CORE_LIST_PATTERN = "\\d+(-\\d+)?(,\\d+(-\\d+)?)*";
  private static final int MAX_ROUND_TRIP_MILLIS = 1000;

  @Option(
      names = "--servers",
      paramLabel = "HOST:PORT,...",
      description = "Use this cluster instead of starting one.")
  @Nullable String servers;

  @Option(
      names = "--credential",
      paramLabel = "FILE",
      description = "The client credential for a cluster at --servers that uses TLS.")
  @Nullable String credentialFile;

  @Option(names = "--tls", description = "Start the cluster with mutual TLS.")
  boolean usesTls;

  @Option(names = "--nodes", paramLabel = "N", description = "Servers to start (default 3).")
  int nodeCount = 3;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Shards to create (default " + ClusterLayout.DEFAULT_SHARD_COUNT + ").")
  int shardCount = ClusterLayout.DEFAULT_SHARD_COUNT;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "Server I listens on PORT + I (default: free ports).")
  @Nullable Integer basePort;

  @Option(
      names = "--server-cores",
      paramLabel = "CORES",
      split = "/",
      description = "Pin the servers with taskset, as in 0-3/4-7/8-11.")
  List<String> serverCores = new ArrayList<>();

  @Option(
      names = "--client-cores",
      paramLabel = "CORES",
      description = "Pin this process and the workers, as in 12-23.")
  @Nullable String clientCores;

  @Option(
      names = "--round-trip-ms",
      paramLabel = "MS",
      description = "Add this round trip to every connection to a server, through a proxy.")
  @Nullable Double roundTripMillis;

  @Option(
      names = "--proxy-cores",
      paramLabel = "CORES",
      description = "Pin the proxy of --round-trip-ms, as in 24-27.")
  @Nullable String proxyCores;

  @Option(names = "--server-jvm-option", paramLabel = "OPTION", description = "Repeatable.")
  List<String> serverJvmOptions = new ArrayList<>();

  @Option(names = "--server-property", paramLabel = "KEY=VALUE", description = "Repeatable.")
  Map<String, String> serverProperties = new LinkedHashMap<>();

  private @Nullable DelayProxyProcess proxy;

  void validate() {
    requireOption(
        servers == null || !usesTls, "--tls cannot be used with --servers: use --credential FILE");
    requireOption(
        servers != null || credentialFile == null,
        "--credential needs --servers: use --tls to start a cluster with TLS");
    requireOption(
        basePort == null || (servers == null && basePort >= 1 && basePort + nodeCount <= 65_536),
        "--base-port must leave a port for each server, and cannot be used with --servers");
    requireOption(nodeCount >= 1, "--nodes must be at least 1");
    requireOption(
        shardCount >= 1 && shardCount <= Limits.MAX_SHARD_COUNT,
        "--shards must be 1 to " + Limits.MAX_SHARD_COUNT);
    requireOption(
        servers == null
            || (serverCores.isEmpty() && serverJvmOptions.isEmpty() && serverProperties.isEmpty()),
        "--server-cores, --server-jvm-option and --server-property cannot be used with --servers");
    requireOption(
        serverCores.isEmpty()
            || (serverCores.size() == nodeCount
                && serverCores.stream().allMatch(cores -> cores.matches(CORE_LIST_PATTERN))),
        "--server-cores needs a list of cores for each of "
            + nodeCount
            + " servers, as in 0-3/4-7/8-11");
    requireOption(
        clientCores == null || clientCores.matches(CORE_LIST_PATTERN),
        "--client-cores needs a list of cores, as in 12-23");
    requireOption(
        roundTripMillis == null
            || (roundTripMillis >= 0 && roundTripMillis <= MAX_ROUND_TRIP_MILLIS),
        "--round-trip-ms must be 0 to " + MAX_ROUND_TRIP_MILLIS);
    requireOption(
        roundTripMillis == null || servers == null,
        "--round-trip-ms cannot be used with --servers");
    requireOption(
        proxyCores == null || (roundTripMillis != null && proxyCores.matches(CORE_LIST_PATTERN)),
        "--proxy-cores needs --round-trip-ms and a list of cores, as in 24-27");
  }

  /** Returns null with {@code --servers}. */
  @Nullable LocalCluster startClusterUnlessGiven(
      Path directory, RunResources resources, PrintWriter log) throws IOException {
    if (servers != null) {
      return null;
    }
    if (roundTripMillis != null) {
      proxy =
          resources.add(
              new DelayProxyProcess(
                  Duration.ofNanos(Math.round(roundTripMillis * 1e6)),
                  proxyCores == null ? List.of() : List.of("taskset", "-c", proxyCores)));
    }
    log.printf("starting %d servers%n", nodeCount);
    return resources.add(startCluster(directory.resolve("cluster")));
  }

  ClusterAccess getAccess(@Nullable LocalCluster startedCluster) {
    return startedCluster == null
        ? new ClusterAccess(Objects.requireNonNull(servers), credentialFile)
        : new ClusterAccess(
            startedCluster.getServerList(),
            Objects.toString(startedCluster.getCredentialFile(CredentialRole.CLIENT), null));
  }

  static List<ProcessHandle> getProcesses(@Nullable LocalCluster startedCluster) {
    if (startedCluster == null) {
      return List.of();
    }
    return IntStream.range(0, startedCluster.getNodeCount())
        .mapToObj(node -> ProcessHandle.of(startedCluster.getProcessId(node)))
        .flatMap(Optional::stream)
        .toList();
  }

  List<ProcessHandle> listServersAndProxy(@Nullable LocalCluster startedCluster) {
    List<ProcessHandle> processes = new ArrayList<>(getProcesses(startedCluster));
    if (proxy != null) {
      processes.add(proxy.getHandle());
    }
    return processes;
  }

  private LocalCluster startCluster(Path directory) throws IOException {
    LocalClusterOptions options =
        new LocalClusterOptions(directory)
            .setNodeCount(nodeCount)
            .setShardCount(shardCount)
            .preTouchHeaps();
    if (!serverCores.isEmpty()) {
      options.setCommandPrefix(node -> List.of("taskset", "-c", serverCores.get(node)));
    }
    if (basePort != null) {
      options.setBasePort(basePort);
    }
    DelayProxyProcess startedProxy = proxy;
    if (startedProxy != null) {
      options.setAddressMapper((nodeId, address) -> startedProxy.addServer(address));
    }
    if (usesTls) {
      options.enableTls();
    }
    serverJvmOptions.forEach(options::addJvmOptions);
    serverProperties.forEach(options::setProperty);
    return LocalCluster.start(options);
  }

  /** Pins every thread of this process; processes started later inherit the cores. */
  void pinClients() throws IOException, InterruptedException {
    if (clientCores != null) {
      String processId = Long.toString(ProcessHandle.current().pid());
      SystemCommands.run("taskset", "-a", "-c", "-p", clientCores, processId);
    }
  }
}
