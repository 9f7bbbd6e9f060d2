package lockstep.shard.ordering;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lockstep.evaluation.Evaluation;
import lockstep.protocol.BundleId;
import lockstep.protocol.ObjectName;
import lockstep.shard.link.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the keys and channels that each piece of code has needed beyond its prediction. A name
 * is predicted once two calls have discovered it, and for as long as calls keep using it.
 */
public final class DiscoveryCache {
  private static final int MAX_BUNDLES = 256;
  private static final int MAX_NAMES_PER_BUNDLE = 8;
  private static final long LIFETIME_NANOS = Duration.ofSeconds(10).toNanos();

  /** A needless key also delays reads, and a needless channel only other transactions. */
  private static final int MAX_KEY_MISSES = 2;

  private static final int MAX_CHANNEL_MISSES = 16;

  private static final class Discovery {
    final ObjectName name;
    final boolean isChannel;

    /** How many further calls may leave the name unused. It is predicted while this is positive. */
    int credit;

    long lastUseNanos;

    Discovery(ObjectName name, boolean isChannel) {
      this.name = name;
      this.isChannel = isChannel;
    }

    void recordUse(long nowNanos) {
      credit = isChannel ? MAX_CHANNEL_MISSES : MAX_KEY_MISSES;
      lastUseNanos = nowNanos;
    }
  }

  private final Map<BundleId, List<Discovery>> discoveries = new LinkedHashMap<>();

  /** Returns {@code footprint} with the names that calls of {@code bundleId} have lately needed. */
  public Footprint addPredictions(@Nullable BundleId bundleId, Footprint footprint, long nowNanos) {
    List<Discovery> known = discoveries.isEmpty() ? null : discoveries.get(bundleId);
    if (known == null) {
      return footprint;
    }
    List<ObjectName> keys = new ArrayList<>(0);
    List<ObjectName> channels = new ArrayList<>(0);
    for (Discovery discovery : known) {
      if (discovery.credit > 0 && nowNanos - discovery.lastUseNanos < LIFETIME_NANOS) {
        (discovery.isChannel ? channels : keys).add(discovery.name);
      }
    }
    return footprint.merge(footprint.findAddition(keys, channels));
  }

  /** Records that a call needed {@code addition}. A loop over many names is not remembered. */
  public void recordDiscovery(@Nullable BundleId bundleId, Footprint addition, long nowNanos) {
    if (bundleId == null
        || addition.keys().size() + addition.putChannels().size() > MAX_NAMES_PER_BUNDLE) {
      return;
    }
    if (discoveries.size() >= MAX_BUNDLES && !discoveries.containsKey(bundleId)) {
      discoveries.remove(discoveries.keySet().iterator().next());
    }
    List<Discovery> known = discoveries.computeIfAbsent(bundleId, unused -> new ArrayList<>());
    addition.keys().forEach(name -> recordName(known, name, false, nowNanos));
    addition.putChannels().forEach(name -> recordName(known, name, true, nowNanos));
  }

  private static void recordName(
      List<Discovery> known, ObjectName name, boolean isChannel, long nowNanos) {
    for (Discovery discovery : known) {
      if (discovery.isChannel == isChannel && discovery.name.equals(name)) {
        discovery.recordUse(nowNanos);
        return;
      }
    }
    if (known.size() == MAX_NAMES_PER_BUNDLE) {
      known.remove(
          Collections.min(known, Comparator.comparingLong(old -> old.lastUseNanos - nowNanos)));
    }
    Discovery discovery = new Discovery(name, isChannel);
    discovery.lastUseNanos = nowNanos;
    known.add(discovery);
  }

  /** Records that a call of {@code bundleId} has completed with these keys and puts. */
  public void recordCompletion(
      @Nullable BundleId bundleId,
      List<ObjectName> usedKeys,
      List<Evaluation.Put> puts,
      long nowNanos) {
    List<Discovery> known = discoveries.isEmpty() ? null : discoveries.get(bundleId);
    for (int index = 0; known != null && index < known.size(); index++) {
      Discovery discovery = known.get(index);
      if (discovery.credit == 0) {
        continue;
      }
      boolean isUsed =
          discovery.isChannel
              ? puts.stream().anyMatch(put -> put.channel().equals(discovery.name))
              : usedKeys.contains(discovery.name);
      if (isUsed) {
        discovery.recordUse(nowNanos);
      } else {
        discovery.credit--;
      }
    }
  }
}
