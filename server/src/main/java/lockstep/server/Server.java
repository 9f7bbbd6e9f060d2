package lockstep.server;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lockstep.admin.client.Polling;
import lockstep.environment.NodeEnvironment;
import lockstep.memory.MemoryBudget;
import lockstep.memory.QueueLimits;
import lockstep.monitoring.MonitoringServer;
import lockstep.node.Node;
import lockstep.node.PendingStop;
import lockstep.protocol.Limits;
import lockstep.sandbox.SandboxEvaluator;
import lockstep.shard.machine.ShardStateMachineFactory;
import lockstep.storage.FileDisk;
import lockstep.storage.TmpfsMarkerStore;
import lockstep.transport.Address;
import lockstep.transport.CredentialRole;
import lockstep.transport.Network;
import lockstep.transport.TlsCredentials;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Node} on threads, sockets and files, and restarts it when it asks. Thread-safe. */
public final class Server implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Server.class);

  /** Below the 30 s that Kubernetes allows by default. */
  public static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(29);

  /** With {@link #HAND_OVER_TIMEOUT}, below {@link #SHUTDOWN_TIMEOUT}. */
  private static final Duration WARM_UP_TIMEOUT = Duration.ofSeconds(24);

  private static final Duration HAND_OVER_TIMEOUT = Duration.ofSeconds(3);

  private final ServerConfiguration configuration;
  private final Network network;
  private final FileDisk disk;
  private final CompletableFuture<?> readiness;
  private final Consumer<Throwable> failureHandler;

  private final NodeMonitor monitor = new NodeMonitor();
  private @Nullable MonitoringServer httpServer;

  /** Null once the server is closed. */
  private @Nullable NodeRun currentRun;

  private Server(
      ServerConfiguration configuration,
      Network network,
      FileDisk disk,
      CompletableFuture<?> readiness,
      Consumer<Throwable> failureHandler) {
    this.readiness = readiness;
    this.network = network;
    this.configuration = configuration;
    this.disk = disk;
    this.failureHandler = failureHandler;
  }

  /**
   * Returns once the server listens. Before clients can connect, the caller awaits {@link
   * SandboxEvaluator#startInitialization}, or else the first call stalls its event loop.
   *
   * @param failureHandler called on the failing thread when a sync fails or an invariant is
   *     violated. It must halt the process, or have another thread close the server.
   */
  public static Server start(ServerConfiguration configuration, Consumer<Throwable> failureHandler)
      throws IOException {
    return start(configuration, CompletableFuture.allOf(), failureHandler);
  }

  /** Reads the data directory at once, but takes part only after {@code readiness} completes. */
  public static Server start(
      ServerConfiguration configuration,
      CompletableFuture<?> readiness,
      Consumer<Throwable> failureHandler)
      throws IOException {
    Limits.checkRelations();
    QueueLimits.checkRelations();
    Network network = configuration.createNetwork();
    FileDisk disk = FileDisk.open(configuration.dataDirectory());
    Server server = new Server(configuration, network, disk, readiness, failureHandler);
    try {
      requireFreePort(configuration.nodeOptions().listenAddress());
      server.requireJoinablePeers();
      writePidFile(configuration);
      server.startHttpServer();
      server.startNode();
      return server;
    } catch (IOException | RuntimeException failure) {
      server.close();
      throw failure;
    }
  }

  private void requireJoinablePeers() throws IOException {
    try {
      JoinCheck.requireJoinablePeers(configuration.nodeOptions().nodeId(), disk, network);
    } catch (IOException failure) {
      throw describeStartFailure(failure);
    }
  }

  private IOException describeStartFailure(IOException failure) {
    return new IOException(
        "cannot start from " + configuration.dataDirectory() + ": " + failure.getMessage(),
        failure);
  }

  private static void writePidFile(ServerConfiguration configuration) throws IOException {
    Path pidFile = configuration.pidFile();
    if (pidFile != null) {
      try {
        if (!Files.isWritable(pidFile)) {
          // A run under another user id may have left it.
          Files.deleteIfExists(pidFile);
        }
        Files.writeString(pidFile, ProcessHandle.current().pid() + "\n");
      } catch (IOException failure) {
        throw new IOException("cannot write the pid-file " + pidFile + ": " + failure, failure);
      }
      pidFile.toFile().deleteOnExit();
    }
  }

  /** Throws unless a server could listen on {@code address} now. */
  public static void requireFreePort(Address address) throws IOException {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(address.host(), address.port()));
    } catch (IOException failure) {
      throw new IOException(
          "cannot listen on "
              + address
              + " ("
              + failure.getMessage()
              + "): choose a free port and an address of this machine",
          failure);
    }
  }

  private synchronized void startHttpServer() throws IOException {
    Address address = configuration.httpAddress();
    Path credentialFile = configuration.tlsCredentialFile();
    if (address != null) {
      httpServer =
          MonitoringServer.start(
              address,
              credentialFile == null
                  ? null
                  : TlsCredentials.load(credentialFile, CredentialRole.NODE),
              monitor);
    }
  }

  private synchronized void startNode() throws IOException {
    NodeRun run = new NodeRun();
    currentRun = run;
    run.start();
  }

  private synchronized void restartNode(NodeRun run) {
    if (currentRun == run) {
      try {
        run.stop();
        startNode();
      } catch (IOException | RuntimeException failure) {
        failureHandler.accept(failure);
      }
    }
  }

  /**
   * Hands the server's shards to other replicas, so that stopping it costs no election. Gives up
   * after 3 s, because those replicas may be stopping too. A busy server first serves on while a
   * restarted peer warms up.
   */
  public synchronized void handOverShards() {
    Node node = currentRun == null ? null : currentRun.node;
    if (node == null) {
      return;
    }
    PendingStop stop = node.requestStop();
    if (stop != null && stop.shouldWait()) {
      LOGGER.info("Stopping once the restarted servers have warmed up");
      waitBeforeStop(
          "the warm-up", WARM_UP_TIMEOUT, stop::shouldWait, "a peer is cold or has stopped");
    }
    node.startShutdown();
    waitBeforeStop(
        "the hand-over", HAND_OVER_TIMEOUT, node::hasShardToHandOver, "it still leads shards");
  }

  /**
   * Runs {@link #handOverShards} and {@link #close}, and returns whether they have ended within
   * {@code timeout}. They continue on a daemon thread otherwise, as when the disk hangs.
   */
  public boolean tryShutDown(Duration timeout) throws InterruptedException {
    Thread thread = new Thread(this::shutDown, "lockstep-shutdown");
    thread.setDaemon(true);
    thread.start();
    thread.join(timeout.toMillis());
    return !thread.isAlive();
  }

  /** Closes the connections too: an exiting JVM leaves them open and silent for about 300 ms. */
  private void shutDown() {
    try (Server server = this) {
      server.handOverShards();
    } catch (IOException failure) {
      LOGGER.warn("The server did not close cleanly", failure);
    }
  }

  private static void waitBeforeStop(
      String step, Duration timeout, BooleanSupplier isPending, String reason) {
    try {
      Polling.waitUntil(step, timeout, () -> isPending.getAsBoolean() ? reason : null);
    } catch (IOException failure) {
      LOGGER.warn("Stopping anyway: {}", failure.getMessage());
    }
  }

  /** Blocks every event loop until {@code resumption} completes, to test a frozen server. */
  public synchronized void suspendUntil(CompletableFuture<?> resumption) {
    if (currentRun != null) {
      currentRun.threads.executeOnAllLoops(resumption::join);
    }
  }

  /** Stops the server without telling its peers, who see its connections close. Idempotent. */
  @Override
  public synchronized void close() throws IOException {
    if (httpServer != null) {
      httpServer.close();
    }
    NodeRun run = currentRun;
    currentRun = null;
    if (run != null) {
      run.stop();
    }
    disk.close();
  }

  /** One node and its threads, from start to stop. */
  private final class NodeRun implements NodeEnvironment.Supervisor {
    private final AtomicBoolean isEnding = new AtomicBoolean();
    private final NodeThreads threads =
        new NodeThreads(
            configuration.nodeOptions().nodeId(), configuration.eventLoopCount(), this::halt);

    private @Nullable DiskSpaceSampler diskSpace;
    private @Nullable TmpfsMarkerStore markers;
    private @Nullable Node node;

    void start() throws IOException {
      diskSpace =
          new DiskSpaceSampler(configuration.dataDirectory(), configuration.diskQuotaBytes());
      markers = configuration.createMarkerStore();
      MemoryBudget memory = configuration.nodeOptions().limits().createMemoryBudget();
      SandboxEvaluator evaluator =
          new SandboxEvaluator(
              configuration.sandboxLimits(), memory, threads.getBackgroundExecutor());
      NodeEnvironment environment =
          new NodeEnvironment(
              threads.getControlLoop(),
              threads.getNetworkLoop(),
              threads.getShardLoops(),
              configuration.eventLoopCount(),
              configuration.httpAddress() == null
                  ? threads.getWalExecutor()
                  : monitor.measureTasks(threads.getWalExecutor()),
              threads.getBackgroundExecutor(),
              network,
              disk,
              markers,
              diskSpace,
              diskSpace::getFileSystemFreeBytes,
              memory,
              new SecureRandom(),
              new ShardStateMachineFactory(configuration.shardOptions(), evaluator),
              evaluator.getStalledCalls(),
              this);
      try {
        node = Node.start(configuration.nodeOptions(), environment, readiness::join);
      } catch (IOException failure) {
        throw describeStartFailure(failure);
      }
      monitor.attachNode(node, threads.getControlLoop());
    }

    void stop() throws IOException {
      isEnding.set(true);
      monitor.detachNode();
      if (diskSpace != null) {
        diskSpace.close();
      }
      if (node != null) {
        node.prepareClose();
      }
      threads.stop();
      try {
        if (node != null) {
          node.close();
        }
      } finally {
        node = null;
        if (markers != null) {
          markers.close();
        }
      }
    }

    @Override
    public void restart(String reason) {
      if (isEnding.compareAndSet(false, true)) {
        LOGGER.warn("Node {} restarts: {}", configuration.nodeOptions().nodeId(), reason);
        new Thread(() -> restartNode(this), "lockstep-supervisor").start();
      }
    }

    @Override
    public void halt(Throwable cause) {
      if (isEnding.compareAndSet(false, true)) {
        failureHandler.accept(cause);
      } else {
        LOGGER.warn("A task failed while the node was stopping", cause);
      }
    }
  }
}
