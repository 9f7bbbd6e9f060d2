package lockstep.client.core;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ServerMessage;

/** What servers said about busy keys. A load halves with age until it is forgotten. */
final class KeyLoads {
  private static final int MAX_KEY_COUNT = 8192;
  private static final long HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A load falls to 0 no faster than this, because a new leader starts counting from 0. */
  private static final long MIN_FALL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** {@code contendedUntil} outlasts reports that the key is not contended. */
  private record Sample(int load, long contendedUntil, long time) {
    long getLoad(long now) {
      return load >> Math.min((now - time) / HALF_LIFE_NANOS, 31);
    }
  }

  /** Least recently reported first. */
  private final Map<ObjectName, Sample> samples = new LinkedHashMap<>();

  void record(List<ServerMessage.KeyLoad> keyLoads, long now) {
    for (ServerMessage.KeyLoad keyLoad : keyLoads) {
      Sample previous = samples.remove(keyLoad.name());
      int load = keyLoad.load();
      long contendedUntil = now;
      if (previous != null) {
        long remainingNanos = Math.max(0, MIN_FALL_NANOS - (now - previous.time()));
        load = Math.max(load, (int) (previous.load() * remainingNanos / MIN_FALL_NANOS));
        contendedUntil = previous.contendedUntil();
      }
      samples.put(
          keyLoad.name(),
          new Sample(load, keyLoad.isContended() ? now + HALF_LIFE_NANOS : contendedUntil, now));
      if (samples.size() > MAX_KEY_COUNT) {
        samples.remove(samples.keySet().iterator().next());
      }
    }
  }

  boolean hasSeveralContendedKeys(List<ObjectName> keys, long now) {
    int contendedCount = 0;
    for (int index = 0; index < keys.size(); index++) {
      Sample sample = samples.get(keys.get(index));
      if (sample != null && now < sample.contendedUntil()) {
        contendedCount++;
      }
    }
    return contendedCount >= 2;
  }

  /** Returns the first of the keys with the highest load. */
  ObjectName findBusiestKey(List<ObjectName> keys, long now) {
    ObjectName busiestKey = keys.get(0);
    long highestLoad = 0;
    for (ObjectName key : keys) {
      Sample sample = samples.get(key);
      long load = sample == null ? 0 : sample.getLoad(now);
      if (load > highestLoad) {
        highestLoad = load;
        busiestKey = key;
      }
    }
    return busiestKey;
  }
}
