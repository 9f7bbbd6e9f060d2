package lockstep.server;

import java.util.Locale;

/** The keys of a server's configuration file. {@link ServerConfiguration} has the defaults. */
public enum Setting {
  NODE_ID,
  DATA_DIRECTORY,
  CLUSTER_NAME,
  ZONE,
  LISTEN_ADDRESS,
  HTTP_ADDRESS,
  TLS_CREDENTIAL_FILE,
  ALLOW_INSECURE_NETWORK,
  PID_FILE,
  EVENT_LOOP_COUNT,
  FAILURE_TIMEOUT_MS,
  REPLACEMENT_DELAY_MS,
  SESSION_TIMEOUT_MS,
  TAKER_TIMEOUT_MS,
  RECONNECT_TIMEOUT_MS,
  DISK_RESERVE,
  DISK_QUOTA,
  MAX_STATE_SIZE,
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
