package lockstep.shard.leader.object;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.evaluation.Evaluator;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.shard.LinkMessage;
import lockstep.shard.leader.term.Term;
import lockstep.shard.object.BundleStore;
import lockstep.shard.state.Command;
import lockstep.time.TimerQueue;
import org.jspecify.annotations.Nullable;

/** Installs, loads, fetches and evicts the bundles of a shard. */
public final class BundleManager {
  /** Bounds on the bundles that no validator uses; beyond them the least recently used go. */
  public static final int MAX_UNREFERENCED_BUNDLES = 1024;

  static final long MAX_UNREFERENCED_BYTES = 64 << 20;
  public static final Duration IDLE_TIMEOUT = Duration.ofMinutes(30);

  private static final long SWEEP_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

  /** The idle timeout and the sweep interval while memory is low. */
  private static final long SHORT_IDLE_NANOS = Duration.ofSeconds(2).toNanos();

  /** The bound on unreferenced bundles under resource pressure. */
  private static final long PRESSURE_UNREFERENCED_BYTES = 1 << 20;

  private record Fetch(TimerQueue.Timer timeout, List<Runnable> waiters) {}

  private final Term term;
  private final BundleStore bundleStore;
  private final Evaluator evaluator;

  private final Object2LongMap<BundleId> lastUseNanos = new Object2LongOpenHashMap<>();
  private final Map<BundleId, List<Runnable>> loadWaiters = new HashMap<>();
  private final Map<BundleId, Fetch> fetches = new HashMap<>();

  public BundleManager(Term term, BundleStore bundleStore, Evaluator evaluator) {
    this.term = term;
    this.bundleStore = bundleStore;
    this.evaluator = evaluator;

    term.timers.schedulePeriodically(SWEEP_INTERVAL_NANOS, () -> evictBundles(0, 0));
    term.timers.schedulePeriodically(
        SHORT_IDLE_NANOS,
        () -> {
          if (isMemoryLow()) {
            evictBundles(0, 0);
          }
        });
  }

  public boolean isInstalled(BundleId id) {
    return bundleStore.findContent(id) != null;
  }

  public boolean isLoaded(BundleId id) {
    return evaluator.isBundleLoaded(id);
  }

  /** Returns the code of {@code call}, or null if it has none or that is not installed. */
  public byte @Nullable [] findContent(Call call) {
    return call.bundleId() == null ? null : bundleStore.findContent(call.bundleId());
  }

  /** Postpones the eviction of a bundle, and returns whether it is installed. */
  public boolean markUsed(BundleId id) {
    // A bundle that this term has used needs one lookup. Zero means that the map has no entry.
    if (lastUseNanos.replace(id, term.context.nanoTime()) != 0) {
      return true;
    } else if (isInstalled(id)) {
      lastUseNanos.put(id, term.context.nanoTime());
      return true;
    }
    return false;
  }

  /** A bundle that this term has not used counts as used when it is first examined. */
  private long measureIdleNanos(BundleId id) {
    long nowNanos = term.context.nanoTime();
    return nowNanos - lastUseNanos.computeIfAbsent(id, unused -> nowNanos);
  }

  /** Returns false for a large, new bundle while the shard may not grow. */
  public boolean canInstall(BundleId id, byte[] content) {
    return content.length < Evaluator.LARGE_BUNDLE_BYTES
        || !isUnderPressure()
        || bundleStore.findContent(id) != null;
  }

  public void installBundle(BundleId id, byte[] content) {
    if (!markUsed(id)) {
      term.closeFullEntry();
      evictBundles(1, content.length);
      term.appendCommand(new Command.InstallBundle(id, content));
      markUsed(id);
    }
  }

  /** Loads the installed bundle {@code id}, then runs {@code onLoaded} in a later input. */
  public void loadBundle(BundleId id, Runnable onLoaded) {
    List<Runnable> waiters = loadWaiters.computeIfAbsent(id, unused -> new ArrayList<>());
    waiters.add(onLoaded);
    if (waiters.size() == 1) {
      Runnable resumeWaiters = () -> requireNonNull(loadWaiters.remove(id)).forEach(Runnable::run);
      evaluator.loadBundle(id, bundleStore.getContent(id), () -> term.executeInput(resumeWaiters));
    }
  }

  /**
   * Asks {@code shard} for bundle {@code id}. Runs {@code onEnded} once it is installed or late.
   */
  public void fetchBundle(BundleId id, int shard, Runnable onEnded) {
    Fetch fetch = fetches.get(id);
    if (fetch == null) {
      fetch = new Fetch(term.timers.createTimer(() -> endFetch(id)), new ArrayList<>());
      fetch.timeout().schedule(term.timeouts.getRetransmissionNanos());
      fetches.put(id, fetch);
      term.context.sendToShard(shard, new LinkMessage.FetchBundle(id));
    }
    fetch.waiters().add(onEnded);
  }

  public void handleFetch(int source, BundleId id) {
    byte[] content = bundleStore.findContent(id);
    if (content != null) {
      term.context.sendToShard(source, new LinkMessage.BundleContent(id, content));
    }
  }

  public void handleContent(LinkMessage.BundleContent bundle) {
    installBundle(bundle.id(), bundle.content());
    endFetch(bundle.id());
  }

  private void endFetch(BundleId id) {
    Fetch fetch = fetches.remove(id);
    if (fetch != null) {
      fetch.timeout().cancel();
      fetch.waiters().forEach(Runnable::run);
    }
  }

  public boolean isUnderPressure() {
    return term.findPressure() != null;
  }

  private boolean isMemoryLow() {
    return isUnderPressure() || term.memory.isStateMemoryLow();
  }

  /** Evicts the idle bundles, and enough others to leave room for the given additions. */
  private void evictBundles(int addedCount, long addedBytes) {
    List<BundleId> recentFirst =
        bundleStore.getIds().stream()
            .filter(id -> !bundleStore.isReferenced(id) && !loadWaiters.containsKey(id))
            .sorted(Comparator.comparingLong(this::measureIdleNanos))
            .toList();
    long maxBytes = isUnderPressure() ? PRESSURE_UNREFERENCED_BYTES : MAX_UNREFERENCED_BYTES;
    long idleNanos = isMemoryLow() ? SHORT_IDLE_NANOS : IDLE_TIMEOUT.toNanos();
    int count = addedCount;
    long byteCount = addedBytes;
    for (BundleId id : recentFirst) {
      count++;
      byteCount += bundleStore.getContent(id).length;
      if (count > MAX_UNREFERENCED_BUNDLES
          || byteCount > maxBytes
          || measureIdleNanos(id) > idleNanos) {
        term.appendCommand(new Command.EvictBundle(id));
        lastUseNanos.removeLong(id);
      }
    }
  }
}
