package lockstep.local;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import lockstep.admin.client.ClusterLayout;
import lockstep.recovery.BackupFile;
import lockstep.transport.Address;
import org.jspecify.annotations.Nullable;

/** How to start a {@link LocalCluster}. What is not set comes from the directory, if it has one. */
public final class LocalClusterOptions {
  public static final int DEFAULT_NODE_COUNT = 3;
  public static final int MAX_NODE_COUNT = 50;
  public static final int HTTP_PORT_OFFSET = MAX_NODE_COUNT;

  /** Selects the address at which peers and clients reach a server. */
  public interface AddressMapper {
    Address mapAddress(int nodeId, Address listenAddress) throws IOException;
  }

  final Path directory;
  boolean preTouchesHeaps;
  final List<String> jvmOptions = new ArrayList<>();
  final Map<String, String> properties = new LinkedHashMap<>();
  ClusterLayout layout = ClusterLayout.DEFAULTS;
  IntFunction<List<String>> commandPrefix = nodeId -> List.of();
  AddressMapper addressMapper = (nodeId, listenAddress) -> listenAddress;
  @Nullable Integer nodeCount;
  @Nullable Integer basePort;
  @Nullable Integer defaultBasePort;
  @Nullable BackupFile backup;
  boolean isInProcess;
  boolean usesTls;
  boolean servesHttp;

  /** {@code directory} holds each server's configuration, data, log and process id. */
  public LocalClusterOptions(Path directory) {
    this.directory = directory.toAbsolutePath();
  }

  public LocalClusterOptions setNodeCount(int count) {
    if (count < 1 || count > MAX_NODE_COUNT) {
      throw new IllegalArgumentException(
          "the node count " + count + " is not in 1.." + MAX_NODE_COUNT);
    }
    nodeCount = count;
    return this;
  }

  public LocalClusterOptions setLayout(ClusterLayout clusterLayout) {
    layout = clusterLayout;
    return this;
  }

  public LocalClusterOptions setShardCount(int count) {
    return setLayout(new ClusterLayout(count, layout.replicaCount()));
  }

  public LocalClusterOptions setReplicaCount(int count) {
    return setLayout(new ClusterLayout(layout.shardCount(), count));
  }

  /** Server {@code i} listens on {@code port + i}. By default a new cluster takes free ports. */
  public LocalClusterOptions setBasePort(int port) {
    basePort = port;
    return this;
  }

  /** Like {@link #setBasePort}, but a cluster that exists keeps its ports. */
  public LocalClusterOptions setDefaultBasePort(int port) {
    defaultBasePort = port;
    return this;
  }

  /**
   * Sets what precedes each server's {@code java} command, such as {@code taskset -c 0-3}; it must
   * exec that command. Without a prefix, each JVM sizes itself to its share of the cores.
   */
  public LocalClusterOptions setCommandPrefix(IntFunction<List<String>> prefixByNodeId) {
    commandPrefix = prefixByNodeId;
    return this;
  }

  /** Puts a proxy in front of each server of a new cluster. */
  public LocalClusterOptions setAddressMapper(AddressMapper mapper) {
    addressMapper = mapper;
    return this;
  }

  /**
   * Makes the initial heaps of child processes resident. That slows the start, and steadies
   * latency.
   */
  public LocalClusterOptions preTouchHeaps() {
    preTouchesHeaps = true;
    return this;
  }

  public LocalClusterOptions addJvmOptions(String... options) {
    return addJvmOptions(List.of(options));
  }

  public LocalClusterOptions addJvmOptions(List<String> options) {
    jvmOptions.addAll(options);
    return this;
  }

  /** Sets a key in every server's configuration file. */
  public LocalClusterOptions setProperty(String key, String value) {
    properties.put(key, value);
    return this;
  }

  /** Creates the cluster from {@code file}. The directory must not hold a cluster yet. */
  public LocalClusterOptions setBackup(BackupFile file) {
    backup = file;
    return this;
  }

  /** Gives each server of a new cluster an HTTP port, {@link #HTTP_PORT_OFFSET} above its own. */
  public LocalClusterOptions enableHttp() {
    servesHttp = true;
    return this;
  }

  /** Turns on mutual TLS for good; see {@link LocalCluster#getCredentialFile}. */
  public LocalClusterOptions enableTls() {
    usesTls = true;
    return this;
  }

  /** Runs the servers in this JVM, which starts faster. They still use sockets and files. */
  public LocalClusterOptions setInProcess(boolean runsInProcess) {
    isInProcess = runsInProcess;
    return this;
  }
}
