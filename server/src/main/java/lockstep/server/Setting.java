package lockstep.server;

import java.util.Locale;

/** The keys of a server's configuration file. {@link ServerConfiguration} has the defaults. */
public enum Setting {
  NODE_ID,
  DATA_DIRECTORY,
  MARKER_DIRECTORY,
  CLUSTER_NAME,
  ZONE,
  LISTEN_ADDRESS,

  /**
   * Serves metrics, probes and the status page. Off, because it opens a second port, which shows
   * object names. Set it in production. See journal/status-page.md.
   */
  HTTP_ADDRESS,

  /**
   * Gives the listed channels and subscriptions metrics of their own. Empty, because each name adds
   * six time series and shows in them. List those that need an alert. See
   * journal/finding-and-repairing.md.
   */
  MONITORED_CHANNELS,

  /**
   * Encrypts and authenticates every connection. Off, because it needs the cluster's own
   * certificates. Set it for any address but loopback. See journal/tls.md.
   */
  TLS_CREDENTIAL_FILE,

  /**
   * Lets servers on several machines run without certificates and encryption. Off, because whoever
   * can connect can then read and change all data. Turn it on only for tests on an isolated
   * network. See journal/tls.md.
   */
  ALLOW_INSECURE_NETWORK,
  PID_FILE,
  EVENT_LOOP_COUNT,
  FAILURE_TIMEOUT_MS,
  REPLACEMENT_DELAY_MS,
  SESSION_TIMEOUT_MS,
  TAKER_TIMEOUT_MS,
  RECONNECT_TIMEOUT_MS,
  DISK_RESERVE,

  /**
   * Refuses growth before the data directory fills its file system. Off, because free space is the
   * right limit on a volume of its own. Set it on a shared volume. See
   * journal/resource-exhaustion.md.
   */
  DISK_QUOTA,
  MAX_STATE_SIZE,
  MAX_TOPIC_SIZE,
  MAX_CLIENT_CONNECTIONS,
  MAX_CONNECTIONS_PER_HOST,
  MAX_DIRECT_CLIENTS,
  WAL_SEGMENT_SIZE,
  MIN_WAL_SIZE,
  LOG_CACHE_SIZE,
  FUNCTION_MAX_STEPS,
  FUNCTION_MAX_CPU_MS,
  FUNCTION_MAX_ALLOCATION,
  MAX_LOADED_BUNDLES;

  /** Returns the spelling in a file, such as {@code node-id}. */
  public String getKey() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
