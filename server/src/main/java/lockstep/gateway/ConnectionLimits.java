package lockstep.gateway;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts a gateway's client connections, in all and by host. */
public final class ConnectionLimits {
  private final int maxCount;
  private final int maxCountPerHost;
  private final Map<String, Integer> countsByHost = new HashMap<>();
  private volatile int count;

  public ConnectionLimits(int maxCount, int maxCountPerHost) {
    this.maxCount = maxCount;
    this.maxCountPerHost = maxCountPerHost;
  }

  /** Thread-safe. */
  public int getCount() {
    return count;
  }

  /** Returns why another connection from {@code host} is refused, or null. */
  public @Nullable String findRefusal(String host) {
    if (count >= maxCount) {
      return "the server has its limit of "
          + count
          + " client connections; raise max-client-connections";
    } else if (countsByHost.getOrDefault(host, 0) >= maxCountPerHost) {
      return "the server has its limit of "
          + maxCountPerHost
          + " connections from "
          + host
          + "; share one client per process, or raise max-connections-per-host";
    }
    return null;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the network loop writes.
  void add(String host) {
    count++;
    countsByHost.merge(host, 1, Integer::sum);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate")
  void remove(String host) {
    count--;
    countsByHost.computeIfPresent(host, (unused, before) -> before == 1 ? null : before - 1);
  }
}
