package lockstep.local;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ClusterStatus;
import lockstep.admin.client.NodeAdmin;
import lockstep.admin.client.Polling;
import lockstep.recovery.ClusterRestore;
import lockstep.sandbox.SandboxEvaluator;
import lockstep.server.ConfigurationFile;
import lockstep.server.ServerConfiguration;
import lockstep.transport.Address;
import lockstep.transport.CredentialRole;
import lockstep.transport.NettyNetwork;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Servers on this machine, with node ids from 0, that can be killed, frozen and restarted. They
 * stop when the cluster is closed or this JVM ends. Thread-safe.
 */
public class LocalCluster implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalCluster.class);
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);

  private final LocalClusterOptions options;
  private final ClusterDirectory directory;
  private final List<Address> addresses = new CopyOnWriteArrayList<>();
  private final ClusterAdmin admin;
  private final Map<Integer, ServerInstance> servers = new ConcurrentSkipListMap<>();
  private final Thread shutdownHook = new Thread(this::closeAtShutdown, "lockstep-cluster-stop");
  private boolean isClosed;

  /** Writes the configuration files. {@link #startServers} must follow. */
  protected LocalCluster(LocalClusterOptions options) throws IOException {
    this.options = options;
    directory = new ClusterDirectory(options.directory);
    for (Address listenAddress : directory.prepareServers(options)) {
      addresses.add(options.addressMapper.mapAddress(addresses.size(), listenAddress));
    }
    admin =
        new ClusterAdmin(
            addresses,
            NettyNetwork.create(
                directory.findCredentialFile(CredentialRole.ADMINISTRATOR),
                CredentialRole.ADMINISTRATOR));
  }

  /** Creates or reopens a cluster, and returns once every shard has a leader. */
  public static LocalCluster start(LocalClusterOptions options) throws IOException {
    LocalCluster cluster = new LocalCluster(options);
    cluster.startServers();
    return cluster;
  }

  /** Starts all servers and waits for leaders. Closes the cluster if that fails. */
  protected final void startServers() throws IOException {
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    // The sandbox loads while the servers start and elect.
    CompletableFuture<?> sandbox =
        options.isInProcess
            ? SandboxEvaluator.startInitialization()
            : CompletableFuture.completedFuture(null);
    try {
      for (int nodeId = 0; nodeId < addresses.size(); nodeId++) {
        launchServer(nodeId);
      }
      for (int nodeId = 0; nodeId < addresses.size(); nodeId++) {
        awaitListening(nodeId);
      }
      createCluster();
      admin.awaitStatus(
          "a leader on every shard",
          WAIT_TIMEOUT,
          status -> status.hasAllLeaders() || hasFailedServer());
      sandbox.join();
      for (int nodeId = 0; nodeId < addresses.size(); nodeId++) {
        requireNoFailure(nodeId);
      }
    } catch (IOException | RuntimeException failure) {
      try {
        close();
      } catch (IOException closeFailure) {
        failure.addSuppressed(closeFailure);
      }
      throw failure;
    }
  }

  private void createCluster() throws IOException {
    if (options.backup != null) {
      ClusterRestore.restoreCluster(admin, options.backup, options.layout);
    } else if (Files.exists(directory.getRestoreMarker()) && !admin.hasCluster()) {
      throw new IOException(
          directory.path()
              + " holds an incomplete restore: repeat the command with --restore, or delete the directory");
    } else {
      admin.createCluster(options.layout);
    }
    Files.deleteIfExists(directory.getRestoreMarker());
  }

  private synchronized void launchServer(int nodeId) throws IOException {
    if (isClosed) {
      throw new IOException("the cluster is closed");
    }
    servers.put(
        nodeId,
        options.isInProcess
            ? new EmbeddedServer(directory.getConfigurationFile(nodeId))
            : new ServerProcess(directory, options, nodeId, addresses.size()));
  }

  private void awaitListening(int nodeId) throws IOException {
    Polling.waitUntil(
        "node " + nodeId + " to start",
        WAIT_TIMEOUT,
        () -> {
          requireNoFailure(nodeId);
          return admin.isReachable(addresses.get(nodeId)) ? null : "it does not answer yet";
        });
  }

  private boolean hasFailedServer() {
    return servers.values().stream().anyMatch(server -> server.describeFailure() != null);
  }

  /** Throws if the server has stopped without {@link #kill}. */
  public final void requireNoFailure(int nodeId) throws IOException {
    String failure = describeFailure(nodeId);
    if (failure != null) {
      throw new IOException(failure);
    }
  }

  /** Returns why the server stopped without {@link #kill}, or null if it has not. */
  public final @Nullable String describeFailure(int nodeId) {
    ServerInstance server = servers.get(nodeId);
    String failure = server == null ? null : server.describeFailure();
    return failure == null ? null : "node " + nodeId + " " + failure;
  }

  private ServerInstance getServer(int nodeId) {
    ServerInstance server = servers.get(nodeId);
    if (server == null) {
      throw new IllegalArgumentException(
          "node id " + nodeId + " is not in 0.." + (addresses.size() - 1));
    }
    return server;
  }

  public final int getNodeCount() {
    return addresses.size();
  }

  /** Returns the servers' addresses, indexed by node id. */
  public final List<Address> getAddresses() {
    return List.copyOf(addresses);
  }

  /** Returns the addresses as a client takes them: {@code HOST:PORT,...}. */
  public final String getServerList() {
    return addresses.stream().map(Address::toString).collect(Collectors.joining(","));
  }

  public final Path getDataDirectory(int nodeId) {
    return directory.getDataDirectory(nodeId);
  }

  /** Returns the server's HTTP address, or null if it has none. */
  public final @Nullable Address findHttpAddress(int nodeId) throws IOException {
    return ServerConfiguration.parse(ConfigurationFile.read(getConfigurationFile(nodeId)))
        .httpAddress();
  }

  /** Returns a credential of this cluster, or null if it does not use TLS. */
  public final @Nullable Path getCredentialFile(CredentialRole role) {
    return directory.findCredentialFile(role);
  }

  public final Path getConfigurationFile(int nodeId) {
    return directory.getConfigurationFile(nodeId);
  }

  /** Returns the file to which a server process logs. Servers in this JVM log to SLF4J. */
  public final Path getLogFile(int nodeId) {
    return directory.getLogFile(nodeId);
  }

  /** Returns the id of the process in which the server was last started. */
  public final long getProcessId(int nodeId) {
    return getServer(nodeId).getProcessId();
  }

  public final boolean isRunning(int nodeId) {
    return getServer(nodeId).isRunning();
  }

  /** Stops a server abruptly (SIGKILL for a process), and waits until it has ended. */
  public final void kill(int nodeId) throws IOException {
    getServer(nodeId).kill();
  }

  /** Lets a server hand its shards over and stop (SIGTERM for a process), and waits for that. */
  public final void terminate(int nodeId) throws IOException {
    getServer(nodeId).terminate();
  }

  /** Deletes the host marker of a stopped server, as a reboot of its host does. */
  public final void deleteMarker(int nodeId) throws IOException {
    ServerConfiguration.parse(ConfigurationFile.read(getConfigurationFile(nodeId)))
        .createMarkerStore()
        .delete();
  }

  /** Starts a further server, adds it to the cluster, and returns its node id. */
  public final int addServer() throws IOException {
    int nodeId;
    synchronized (this) {
      nodeId = addresses.size();
      Address listenAddress = directory.prepareAddedServer(options, nodeId);
      addresses.add(options.addressMapper.mapAddress(nodeId, listenAddress));
      launchServer(nodeId);
    }
    awaitListening(nodeId);
    new NodeAdmin(admin).addNode(addresses.get(nodeId));
    admin.addSeedAddress(addresses.get(nodeId));
    return nodeId;
  }

  /** Suspends a server (SIGSTOP for a process). Its connections stay open and silent. */
  public final void freeze(int nodeId) throws IOException {
    getServer(nodeId).freeze();
  }

  public final void resume(int nodeId) throws IOException {
    getServer(nodeId).resume();
  }

  /** Kills a server if it runs, starts it on its data directory, and waits until it listens. */
  public final void restart(int nodeId) throws IOException {
    kill(nodeId);
    launchServer(nodeId);
    awaitListening(nodeId);
  }

  /** Returns a client of this cluster, which {@link #close} closes. */
  public final ClusterAdmin getAdmin() {
    return admin;
  }

  public final ClusterStatus getStatus() throws IOException {
    return admin.getStatus();
  }

  /** Waits until every replica is a caught-up voter. */
  public final ClusterStatus awaitHealthy() throws IOException {
    return admin.awaitStatus("a healthy cluster", WAIT_TIMEOUT, ClusterStatus::isHealthy);
  }

  /** Returns the node that leads the shard of {@code objectName}, waiting for one if necessary. */
  public final int findLeader(String objectName) throws IOException {
    ClusterStatus status =
        admin.awaitStatus(
            "a leader of the object's shard",
            WAIT_TIMEOUT,
            candidate -> candidate.locateObject(objectName).leader() != null);
    return Objects.requireNonNull(status.locateObject(objectName).leader());
  }

  /** Kills all servers, which loses nothing that was acknowledged. Keeps the files. Idempotent. */
  @Override
  public final synchronized void close() throws IOException {
    if (isClosed) {
      return;
    }
    isClosed = true;
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException shutdownInProgress) {
      // The hook has started, and finds the cluster closed.
    }
    admin.close();
    IOException firstFailure = null;
    for (ServerInstance server : servers.values()) {
      try {
        server.kill();
      } catch (IOException failure) {
        firstFailure = Objects.requireNonNullElse(firstFailure, failure);
      }
    }
    if (firstFailure != null) {
      throw firstFailure;
    }
    handleClosed();
  }

  /** Called once, after all servers have stopped. */
  protected void handleClosed() throws IOException {}

  private void closeAtShutdown() {
    try {
      close();
    } catch (IOException failure) {
      LOGGER.error("The local cluster did not stop cleanly", failure);
    }
  }
}
