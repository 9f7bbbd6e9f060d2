package lockstep.client.core;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ServerMessage;
import org.jspecify.annotations.Nullable;

/** What servers said about busy keys. A load halves with age until it is forgotten. */
final class KeyLoads {
  private static final int MAX_KEY_COUNT = 8192;
  private static final long HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A load falls to 0 no faster than this, because a new leader starts counting from 0. */
  private static final long MIN_FALL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Sample(int load, boolean isContended, long time) {
    long getLoad(long now) {
      return load >> Math.min((now - time) / HALF_LIFE_NANOS, 31);
    }
  }

  /** Least recently reported first. */
  private final Map<ObjectName, Sample> samples = new LinkedHashMap<>();

  /** The contended key with the highest load, if its sample is still present. */
  private @Nullable ObjectName busiestContendedKey;

  void record(List<ServerMessage.KeyLoad> keyLoads, long now) {
    for (ServerMessage.KeyLoad keyLoad : keyLoads) {
      Sample previous = samples.remove(keyLoad.name());
      long remainingNanos =
          previous == null ? 0 : Math.max(0, MIN_FALL_NANOS - (now - previous.time()));
      int minLoad =
          previous == null ? 0 : (int) (previous.load() * remainingNanos / MIN_FALL_NANOS);
      Sample sample = new Sample(Math.max(keyLoad.load(), minLoad), keyLoad.isContended(), now);
      samples.put(keyLoad.name(), sample);
      if (sample.isContended()) {
        Sample busiest = samples.get(busiestContendedKey);
        if (busiest == null || sample.load() > busiest.getLoad(now)) {
          busiestContendedKey = keyLoad.name();
        }
      }
      if (samples.size() > MAX_KEY_COUNT) {
        samples.remove(samples.keySet().iterator().next());
      }
    }
  }

  /**
   * Returns the busiest of all contended keys if two or more of {@code keys} are contended, and
   * otherwise null. Transactions that one shard coordinates share their locks.
   */
  @Nullable ObjectName findCommonCoordinator(List<ObjectName> keys, long now) {
    int contendedCount = 0;
    for (int index = 0; busiestContendedKey != null && index < keys.size(); index++) {
      Sample sample = samples.get(keys.get(index));
      if (sample != null && sample.isContended() && now - sample.time() < HALF_LIFE_NANOS) {
        contendedCount++;
      }
    }
    return contendedCount >= 2 ? busiestContendedKey : null;
  }

  /** Returns the first of the keys with the highest load. */
  ObjectName findBusiestKey(List<ObjectName> keys, long now) {
    ObjectName busiestKey = keys.get(0);
    long highestLoad = 0;
    for (ObjectName key : keys) {
      Sample sample = samples.get(key);
      if (sample != null) {
        long load = sample.getLoad(now);
        if (load > highestLoad) {
          highestLoad = load;
          busiestKey = key;
        }
      }
    }
    return busiestKey;
  }
}
