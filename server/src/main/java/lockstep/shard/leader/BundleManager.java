package lockstep.shard.leader;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.evaluation.Evaluator;
import lockstep.protocol.BundleId;
import lockstep.shard.LinkMessage;
import lockstep.shard.object.BundleStore;
import lockstep.shard.state.Command;

/** Installs, loads, fetches and evicts the bundles of a shard. */
public final class BundleManager {
  /** Bounds on the bundles that no validator uses; beyond them the least recently used go. */
  public static final int MAX_UNREFERENCED_BUNDLES = 1024;

  static final long MAX_UNREFERENCED_BYTES = 64 << 20;
  public static final Duration IDLE_TIMEOUT = Duration.ofMinutes(30);

  private static final long SWEEP_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

  /** The idle timeout and the sweep interval while memory is low. */
  private static final long SHORT_IDLE_NANOS = Duration.ofSeconds(2).toNanos();

  /** The bound on unreferenced bundles during a shortage. */
  private static final long SHORTAGE_UNREFERENCED_BYTES = 1 << 20;

  private static final long FETCH_TIMEOUT_NANOS = Duration.ofMillis(250).toNanos();

  private static final class Usage {
    long lastUseNanos;

    Usage(long lastUseNanos) {
      this.lastUseNanos = lastUseNanos;
    }
  }

  private record Fetch(long startNanos, List<Runnable> waiters) {}

  private final LeaderLog log;
  private final Evaluator evaluator;
  private final BundleStore store;
  private final Map<BundleId, Usage> usages = new HashMap<>();
  private final Map<BundleId, List<Runnable>> loadWaiters = new HashMap<>();
  private final Map<BundleId, Fetch> fetches = new HashMap<>();
  private long lastSweepNanos;

  BundleManager(LeaderLog log, Evaluator evaluator) {
    this.log = log;
    this.evaluator = evaluator;
    store = log.state.bundles;
    lastSweepNanos = log.context.nanoTime();
  }

  boolean isLoaded(BundleId id) {
    return evaluator.isBundleLoaded(id);
  }

  /** Postpones the eviction of a bundle, and returns whether it is installed. */
  boolean markUsed(BundleId id) {
    Usage usage = usages.get(id);
    if (usage == null && store.findContent(id) == null) {
      return false;
    }
    (usage == null ? getUsage(id) : usage).lastUseNanos = log.context.nanoTime();
    return true;
  }

  private Usage getUsage(BundleId id) {
    return usages.computeIfAbsent(id, unused -> new Usage(log.context.nanoTime()));
  }

  /** Returns false for a large, new bundle while the shard may not grow. */
  boolean canInstall(BundleId id, byte[] content) {
    return content.length < Evaluator.LARGE_BUNDLE_BYTES
        || !hasShortage()
        || store.findContent(id) != null;
  }

  void installBundle(BundleId id, byte[] content) {
    if (!markUsed(id)) {
      evictBundles(1, content.length);
      log.appendCommand(new Command.InstallBundle(id, content));
      markUsed(id);
    }
  }

  /** Loads the installed bundle {@code id}, then runs {@code onLoaded} in a later input. */
  void loadBundle(BundleId id, Runnable onLoaded) {
    List<Runnable> waiters = loadWaiters.computeIfAbsent(id, unused -> new ArrayList<>());
    waiters.add(onLoaded);
    if (waiters.size() == 1) {
      Runnable resumeWaiters = () -> requireNonNull(loadWaiters.remove(id)).forEach(Runnable::run);
      evaluator.loadBundle(id, store.getContent(id), () -> log.executeInput(resumeWaiters));
    }
  }

  /**
   * Asks {@code shard} for bundle {@code id}. Runs {@code onEnded} once it is installed or late.
   */
  void fetchBundle(BundleId id, int shard, Runnable onEnded) {
    Fetch fetch = fetches.get(id);
    if (fetch == null) {
      fetch = new Fetch(log.context.nanoTime(), new ArrayList<>());
      fetches.put(id, fetch);
      log.context.sendToShard(shard, new LinkMessage.FetchBundle(id));
    }
    fetch.waiters().add(onEnded);
  }

  void handleFetch(int source, BundleId id) {
    byte[] content = store.findContent(id);
    if (content != null) {
      log.context.sendToShard(source, new LinkMessage.BundleContent(id, content));
    }
  }

  void handleContent(LinkMessage.BundleContent bundle) {
    installBundle(bundle.id(), bundle.content());
    endFetch(bundle.id());
  }

  private void endFetch(BundleId id) {
    Fetch fetch = fetches.remove(id);
    if (fetch != null) {
      fetch.waiters().forEach(Runnable::run);
    }
  }

  void handleTick() {
    long nowNanos = log.context.nanoTime();
    if (!fetches.isEmpty()) {
      for (Map.Entry<BundleId, Fetch> fetch : List.copyOf(fetches.entrySet())) {
        if (nowNanos - fetch.getValue().startNanos() > FETCH_TIMEOUT_NANOS) {
          endFetch(fetch.getKey());
        }
      }
    }
    if (nowNanos - lastSweepNanos > (isMemoryLow() ? SHORT_IDLE_NANOS : SWEEP_INTERVAL_NANOS)) {
      lastSweepNanos = nowNanos;
      evictBundles(0, 0);
    }
  }

  boolean hasShortage() {
    return log.context.getResourcePressures().containsKey(log.state.shard);
  }

  private boolean isMemoryLow() {
    return hasShortage() || log.memory.isStateMemoryLow();
  }

  /** Evicts the idle bundles, and enough others to leave room for the given additions. */
  private void evictBundles(int addedCount, long addedBytes) {
    long nowNanos = log.context.nanoTime();
    List<BundleId> recentFirst =
        store.getIds().stream()
            .filter(id -> !store.isReferenced(id) && !loadWaiters.containsKey(id))
            .sorted(Comparator.comparingLong(id -> nowNanos - getUsage(id).lastUseNanos))
            .toList();
    long maxBytes = hasShortage() ? SHORTAGE_UNREFERENCED_BYTES : MAX_UNREFERENCED_BYTES;
    long idleNanos = isMemoryLow() ? SHORT_IDLE_NANOS : IDLE_TIMEOUT.toNanos();
    int count = addedCount;
    long byteCount = addedBytes;
    for (BundleId id : recentFirst) {
      count++;
      byteCount += store.getContent(id).length;
      if (count > MAX_UNREFERENCED_BUNDLES
          || byteCount > maxBytes
          || nowNanos - getUsage(id).lastUseNanos > idleNanos) {
        log.appendCommand(new Command.EvictBundle(id));
        usages.remove(id);
      }
    }
  }
}
