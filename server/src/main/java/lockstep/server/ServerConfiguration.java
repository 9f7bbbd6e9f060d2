package lockstep.server;

import static lockstep.server.ValueParsers.createIntParser;
import static lockstep.server.ValueParsers.createLongParser;
import static lockstep.server.ValueParsers.createMillisParser;
import static lockstep.server.ValueParsers.createSizeParser;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import lockstep.environment.NodeOptions;
import lockstep.environment.ResourceLimits;
import lockstep.sandbox.SandboxLimits;
import lockstep.shard.ShardOptions;
import lockstep.storage.TmpfsMarkerStore;
import lockstep.time.Timeouts;
import lockstep.transport.Address;
import lockstep.transport.CredentialRole;
import lockstep.transport.NettyNetwork;
import lockstep.wire.FormatVersion;
import org.jspecify.annotations.Nullable;

/** The validated settings of one server. docs/configuration.md describes each key. */
public record ServerConfiguration(
    Path dataDirectory,
    Path markerDirectory,
    @Nullable Path pidFile,
    @Nullable Path tlsCredentialFile,
    @Nullable Address httpAddress,
    @Nullable Long diskQuotaBytes,
    int eventLoopCount,
    NodeOptions nodeOptions,
    ShardOptions shardOptions,
    SandboxLimits sandboxLimits) {
  public static final int DEFAULT_PORT = 7400;

  private static final int MAX_NODE_ID = 65_535;
  private static final int MAX_DEFAULT_EVENT_LOOP_COUNT = 16;

  /** Applies the defaults to {@code file}, and checks every value. */
  public static ServerConfiguration parse(ConfigurationFile file) throws ConfigurationException {
    int coreCount = Runtime.getRuntime().availableProcessors();
    return new ServerConfiguration(
        file.getRequiredValue(Setting.DATA_DIRECTORY, file::resolvePath, "/var/lib/lockstep"),
        file.getValue(
            Setting.MARKER_DIRECTORY, file::resolvePath, TmpfsMarkerStore.DEFAULT_DIRECTORY),
        file.findValue(Setting.PID_FILE, file::resolvePath),
        file.findValue(Setting.TLS_CREDENTIAL_FILE, file::resolvePath),
        parseHttpAddress(file),
        file.findValue(Setting.DISK_QUOTA, createSizeParser("1MiB", "1048576GiB")),
        file.getValue(
            Setting.EVENT_LOOP_COUNT,
            createIntParser(1, 128),
            Math.min(coreCount, MAX_DEFAULT_EVENT_LOOP_COUNT)),
        parseNodeOptions(file, Runtime.getRuntime().maxMemory()),
        new ShardOptions(parseTimeouts(file))
            .withMonitoredChannels(
                file.getValue(
                    Setting.MONITORED_CHANNELS, ValueParsers::parseNamePatterns, List.of())),
        parseSandboxLimits(file));
  }

  /** Returns a store for the host marker of the data directory, which must exist. */
  public TmpfsMarkerStore createMarkerStore() throws IOException {
    return new TmpfsMarkerStore(
        markerDirectory, dataDirectory, nodeOptions.clusterName() + "/" + nodeOptions.nodeId());
  }

  /** Returns the server's network. Throws if the credential file cannot be used. */
  public NettyNetwork createNetwork() throws IOException {
    return NettyNetwork.create(tlsCredentialFile, CredentialRole.NODE);
  }

  /**
   * Returns a description of each limit that contradicts another. They do not prevent a start,
   * because a server that has run with them must be able to restart.
   */
  public List<String> findLimitConflicts() {
    ResourceLimits limits = nodeOptions.limits();
    List<String> conflicts = new ArrayList<>();
    if (limits.maxStateBytes() >= limits.heapBytes()) {
      conflicts.add(
          "max-state-size is %d MiB, but the maximum heap is %d MiB: remove the setting, or raise -Xmx in LOCKSTEP_JAVA_OPTS"
              .formatted(limits.maxStateBytes() >> 20, limits.heapBytes() >> 20));
    }
    // The current, a spare and a reusable segment stay, and a node is short of disk without room
    // for two more.
    long minDiskBytes = limits.diskReserveBytes() + 5L * nodeOptions.walSegmentBytes();
    if (diskQuotaBytes != null && diskQuotaBytes <= minDiskBytes) {
      conflicts.add(
          "disk-quota is %d MiB, but disk-reserve and five WAL segments take %d MiB, so no data can be added once the WAL has grown: raise disk-quota"
              .formatted(diskQuotaBytes >> 20, minDiskBytes >> 20));
    }
    return conflicts;
  }

  /** Applies the defaults for a maximum heap of {@code heapBytes}. */
  static NodeOptions parseNodeOptions(ConfigurationFile file, long heapBytes)
      throws ConfigurationException {
    int nodeId = file.getRequiredValue(Setting.NODE_ID, createIntParser(0, MAX_NODE_ID), "0");
    return new NodeOptions(
        file.getValue(Setting.CLUSTER_NAME, ValueParsers::parseName, "lockstep"),
        nodeId,
        file.getValue(Setting.ZONE, ValueParsers::parseName, "node-" + nodeId),
        parseListenAddress(file),
        parseTimeouts(file),
        file.getValue(
            Setting.REPLACEMENT_DELAY_MS,
            createMillisParser(1000),
            NodeOptions.DEFAULT_REPLACEMENT_DELAY),
        file.getValue(
            Setting.WAL_SEGMENT_SIZE,
            createSizeParser("64KiB", "1GiB").andThen(Long::intValue),
            NodeOptions.DEFAULT_WAL_SEGMENT_BYTES),
        file.getValue(
            Setting.MIN_WAL_SIZE,
            createSizeParser("64KiB", "1024GiB"),
            // RaftLog keeps the position of every entry of the WAL in the heap.
            Math.min(NodeOptions.DEFAULT_MIN_WAL_BYTES, heapBytes / 2)),
        file.getValue(
            Setting.LOG_CACHE_SIZE,
            createSizeParser("1KiB", "1GiB").andThen(Long::intValue),
            NodeOptions.DEFAULT_LOG_CACHE_BYTES),
        file.getValue(
            Setting.MAX_DIRECT_CLIENTS,
            createIntParser(0, 1_000_000),
            NodeOptions.DEFAULT_MAX_DIRECT_CLIENTS),
        parseResourceLimits(file, heapBytes),
        FormatVersion.SUPPORTED);
  }

  private static ResourceLimits parseResourceLimits(ConfigurationFile file, long heapBytes)
      throws ConfigurationException {
    ResourceLimits defaults = ResourceLimits.createDefaults(heapBytes);
    return new ResourceLimits(
        file.getValue(
            Setting.DISK_RESERVE,
            createSizeParser("1MiB", "1048576GiB"),
            defaults.diskReserveBytes()),
        defaults.heapBytes(),
        file.getValue(
            Setting.MAX_STATE_SIZE,
            createSizeParser("1MiB", "1048576GiB"),
            defaults.maxStateBytes()),
        file.getValue(
            Setting.MAX_TOPIC_SIZE,
            createSizeParser("1MiB", "1048576GiB"),
            defaults.maxTopicBytes()),
        file.getValue(
            Setting.MAX_CLIENT_CONNECTIONS,
            createIntParser(1, 1_000_000),
            defaults.maxClientConnections()),
        file.getValue(
            Setting.MAX_CONNECTIONS_PER_HOST,
            createIntParser(1, 1_000_000),
            defaults.maxConnectionsPerHost()));
  }

  private static @Nullable Address parseHttpAddress(ConfigurationFile file)
      throws ConfigurationException {
    Address address = file.findValue(Setting.HTTP_ADDRESS, Address::parse);
    return address == null
        ? null
        : requireProtected(file, Setting.HTTP_ADDRESS, address, "read the cluster's status");
  }

  private static Address parseListenAddress(ConfigurationFile file) throws ConfigurationException {
    Address address =
        file.getValue(
            Setting.LISTEN_ADDRESS, Address::parse, new Address("127.0.0.1", DEFAULT_PORT));
    return requireProtected(file, Setting.LISTEN_ADDRESS, address, "change all data");
  }

  /**
   * Returns the address to bind, or throws if it is exposed without TLS or the operator's consent.
   */
  private static Address requireProtected(
      ConfigurationFile file, Setting setting, Address address, String risk)
      throws ConfigurationException {
    if (file.getValue(Setting.ALLOW_INSECURE_NETWORK, ValueParsers::parseBoolean, false)
        || file.findValue(Setting.TLS_CREDENTIAL_FILE, file::resolvePath) != null) {
      return address;
    }
    try {
      InetAddress resolved = InetAddress.getAllByName(address.host())[0];
      if (resolved.isLoopbackAddress()) {
        // The server binds the address that was checked, not the result of a second lookup.
        return new Address(resolved.getHostAddress(), address.port());
      }
    } catch (UnknownHostException unknown) {
      throw file.createError(
          setting.getKey() + " " + address + " cannot be resolved: use an address of this machine");
    }
    throw file.createError(
        setting.getKey()
            + " "
            + address
            + " is not a loopback address, and anyone who can connect to it could "
            + risk
            + ": set tls-credential-file, or allow-insecure-network=true on a trusted network");
  }

  private static Timeouts parseTimeouts(ConfigurationFile file) throws ConfigurationException {
    Timeouts defaults = Timeouts.DEFAULTS;
    Duration sessionTimeout =
        file.getValue(
            Setting.SESSION_TIMEOUT_MS, createMillisParser(1000), defaults.sessionTimeout());
    Duration takerTimeout =
        file.getValue(Setting.TAKER_TIMEOUT_MS, createMillisParser(500), defaults.takerTimeout());
    Duration reconnectTimeout =
        file.getValue(
            Setting.RECONNECT_TIMEOUT_MS, createMillisParser(0), defaults.reconnectTimeout());
    Duration failureTimeout =
        file.getValue(
            Setting.FAILURE_TIMEOUT_MS, createMillisParser(50), defaults.failureTimeout());
    try {
      return new Timeouts(sessionTimeout, takerTimeout, reconnectTimeout, failureTimeout);
    } catch (IllegalArgumentException conflict) {
      throw file.createError(String.valueOf(conflict.getMessage()));
    }
  }

  private static SandboxLimits parseSandboxLimits(ConfigurationFile file)
      throws ConfigurationException {
    SandboxLimits defaults = SandboxLimits.DEFAULTS;
    return new SandboxLimits(
        file.getValue(
            Setting.FUNCTION_MAX_STEPS,
            createLongParser(1000, 1_000_000_000_000L),
            defaults.maxSteps()),
        file.getValue(
            Setting.FUNCTION_MAX_CPU_MS, createLongParser(1, 60_000), defaults.maxCpuMillis()),
        file.getValue(
            Setting.FUNCTION_MAX_ALLOCATION,
            createSizeParser("1MiB", "1024GiB"),
            defaults.maxAllocatedBytes()),
        file.getValue(
            Setting.MAX_LOADED_BUNDLES,
            createIntParser(16, 1_000_000),
            defaults.maxLoadedBundles()));
  }
}
