package lockstep.shard.leader.routing;

import static lockstep.shard.routing.PoolPlanner.NO_POOL;

import java.util.ArrayList;
import java.util.List;
import lockstep.protocol.ObjectName;
import lockstep.shard.leader.move.KeyMover;
import lockstep.shard.leader.term.Term;
import lockstep.shard.move.MovedKeys;
import lockstep.shard.routing.BusyKey;
import lockstep.shard.routing.KeyLoad;
import lockstep.shard.routing.KeyLoadTracker;
import lockstep.shard.routing.KeyReport;
import lockstep.shard.routing.KeyTable;
import lockstep.shard.routing.PoolPlanner;
import lockstep.shard.routing.PoolStatus;
import org.jspecify.annotations.Nullable;

/**
 * Announces the busy keys of this shard to all servers, moves the shared ones to their pools, and
 * returns the others home. A put key stays with its channel; its pool only coordinates.
 */
public final class KeyPlacer implements KeyMover.Listener {
  /** Bounds the keys of all homes that are busy there, and separately those that are pooled. */
  private static final int MAX_KEYS_PER_CLUSTER = 2048;

  private static final int MIN_KEY_LIMIT = 16;

  /** A lower utilization decides nothing, so an idle pool announces none. */
  private static final int MIN_ANNOUNCED_PERCENT = 20;

  private final Term term;
  private final KeyTable table;
  private final KeyLoadTracker loads;
  private final KeyMover mover;
  private final PoolPlanner planner;
  private final int poolCount;
  private final int maxKeyCount;
  private final List<BusyKey> changes = new ArrayList<>();

  private long lastDecayNanos;
  private long lastRefreshNanos;
  private long lastBusyNanos;

  /** How many keys of this home are pooled, and how many others it has announced in this round. */
  private int pooledCount;

  private int busyCount;

  public KeyPlacer(Term term, KeyLoadTracker loads, KeyMover mover) {
    this.term = term;
    this.loads = loads;
    this.mover = mover;
    table = term.keyTable;
    poolCount = Math.min(MovedKeys.MAX_POOL_COUNT, term.shardMap.shardCount());
    planner = new PoolPlanner(table, poolCount);
    maxKeyCount = Math.max(MIN_KEY_LIMIT, MAX_KEYS_PER_CLUSTER / term.shardMap.shardCount());
  }

  /** Continues from the announcements of earlier leaders. */
  public void start() {
    lastDecayNanos = term.context.nanoTime();
    lastRefreshNanos = lastDecayNanos;
    lastBusyNanos = term.context.getBusyNanos();
    table.removeExpired(lastDecayNanos);
    for (BusyKey key : table.listKeys(key -> isOwned(key.name(), key.isPutKey()))) {
      if (key.isPutKey() || key.shard() == term.shard) {
        changes.add(loads.inheritKey(key).announceKey(key.shard(), key.isPooled()));
      }
    }
    takeOverAdoptedKeys();
    announceChanges(null);
  }

  /** A key that a forced recovery has suspended returns to service without a move. */
  private void takeOverAdoptedKeys() {
    for (ObjectName name : mover.getAdoptedKeys()) {
      KeyLoad load = loads.findLoad(name, /* isPutKey= */ false);
      if (term.ownsKey(name) && (load == null || !load.isPooled())) {
        takeOverObject(name);
      }
    }
  }

  private boolean isOwned(ObjectName name, boolean isPutKey) {
    return isPutKey ? term.isLocal(name) : term.ownsKey(name);
  }

  @Override
  public void onOwnerChanged(ObjectName key, long position) {
    if (term.ownsKey(key)) {
      takeOverObject(key);
      term.scheduleTask(() -> announceChanges(null));
    }
  }

  private void takeOverObject(ObjectName name) {
    BusyKey known = table.findKey(name, /* isPutKey= */ false);
    KeyLoad load = known == null ? loads.getLoad(name, false) : loads.inheritKey(known);
    changes.add(load.announceKey(term.shard, /* isPooled= */ !term.isLocal(name)));
  }

  public void handleTick() {
    long nowNanos = term.context.nanoTime();
    if (nowNanos - lastDecayNanos < KeyLoadTracker.DECAY_INTERVAL_NANOS) {
      return;
    }
    lastDecayNanos = nowNanos;
    boolean isRefresh = nowNanos - lastRefreshNanos >= KeyTable.REFRESH_INTERVAL_NANOS;
    if (isRefresh) {
      takeOverAdoptedKeys();
    }
    List<KeyLoad> candidates = loads.decayLoads(term.context.getCommitLatencyNanos());
    if (isRefresh
        || candidates.stream().anyMatch(load -> load.isPooled() || loads.isShared(load))) {
      updatePlan();
    }
    busyCount = 0;
    candidates.forEach(load -> placeKey(load, isRefresh));
    announceChanges(isRefresh ? refreshPoolStatus(nowNanos) : null);
  }

  private void updatePlan() {
    table.removeExpired(term.context.nanoTime());
    planner.updatePlan(
        pool ->
            pool == term.shard
                || (term.context.isShardReachable(pool)
                    && !term.context.getResourcePressures().containsKey(pool)));
    pooledCount =
        (int) planner.getPooledKeys().stream().filter(key -> term.isLocal(key.name())).count();
  }

  private void placeKey(KeyLoad load, boolean isRefresh) {
    if (!isOwned(load.name, load.isPutKey)) {
      loads.removeLoad(load);
      return;
    }
    int pool = selectPool(load);
    boolean isAdopted = !term.isLocal(load.name);
    boolean mustMove = !load.isPutKey && pool != term.shard && (isAdopted || pool != NO_POOL);
    if (pool == NO_POOL && !isAdopted && !isRetainedAsBusy(load)) {
      if (load.getAnnounced() != null) {
        changes.add(load.announceRemoval(term.shard));
      }
      return;
    }
    int shard = load.isPutKey && pool != NO_POOL ? pool : term.shard;
    boolean isPooled = isAdopted || pool == shard;
    // The next owner inherits the counts of the last announcement.
    if (isRefresh || mustMove || load.isOutdated(shard, isPooled)) {
      changes.add(load.announceKey(shard, isPooled));
    }
    if (mustMove) {
      mover.requestMove(load.name, isAdopted ? term.shardMap.getOwner(load.name) : pool);
    }
  }

  private int selectPool(KeyLoad load) {
    BusyKey announced = load.getAnnounced();
    if (announced != null && announced.isPooled() && load.isNewInPool()) {
      return announced.shard();
    } else if (!loads.isShared(load)) {
      return NO_POOL;
    } else if (announced != null && announced.isPooled()) {
      return planner.selectPool(load.getCount(), announced.shard());
    }
    return pooledCount++ < 2 * maxKeyCount ? planner.selectPool(load.getCount(), NO_POOL) : NO_POOL;
  }

  /** The loads arrive with the highest first. One that is announced has twice the limit. */
  private boolean isRetainedAsBusy(KeyLoad load) {
    return loads.isBusy(load) && busyCount++ < (load.getAnnounced() == null ? 1 : 2) * maxKeyCount;
  }

  /** Returns the status that this shard must announce as a pool, if any. */
  private @Nullable PoolStatus refreshPoolStatus(long nowNanos) {
    long busyNanos = term.context.getBusyNanos();
    int percent = (int) (100 * (busyNanos - lastBusyNanos) / (nowNanos - lastRefreshNanos));
    lastBusyNanos = busyNanos;
    lastRefreshNanos = nowNanos;
    if (term.shard >= poolCount) {
      return null;
    }
    PoolStatus status =
        planner.computeStatus(term.shard, percent < MIN_ANNOUNCED_PERCENT ? 0 : percent);
    return status.equals(PoolStatus.IDLE) && status.equals(table.getPoolStatus(term.shard))
        ? null
        : status;
  }

  private void announceChanges(@Nullable PoolStatus poolStatus) {
    if (!changes.isEmpty() || poolStatus != null) {
      table.announceReport(
          new KeyReport(term.shard, List.copyOf(changes), poolStatus), term.context.nanoTime());
      changes.clear();
    }
  }
}
