package lockstep.shard.leader;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import lockstep.evaluation.Evaluation;
import lockstep.protocol.BundleId;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.ServerMessage.KeyLoad;
import lockstep.shard.LinkMessage;
import lockstep.shard.link.Footprint;
import lockstep.shard.state.ShardState;
import lockstep.shard.transaction.Claim;
import org.jspecify.annotations.Nullable;

/**
 * A transaction that could not commit in one command, in the memory of its coordinator's leader.
 */
final class RunningTransaction implements RunningRequest {
  /** What one participant has reported about the current attempt. */
  static final class Part {
    /** A report counts only if the participant had applied this many commands of the link. */
    long commandCount;

    /**
     * The entry with the last of those commands. It has not been sent before that entry commits, so
     * an earlier report answers a successor of this leader that reused the attempt id.
     */
    long entryIndex;

    LinkMessage.@Nullable ReleasedValues values;

    /** The number of commands of the link that {@link #values} reflect. */
    long valuesReceivedCount;

    /** Whether the participant has reported that the attempt waits for a key. */
    boolean isBlocked;

    boolean isRecalled;
    boolean hasReported;
  }

  final long id;
  final LeaderSession session;
  final long sequence;
  final Operation.Transact operation;

  /** The code of the call, which the shard may evict while the transaction waits. */
  final byte @Nullable [] bundle;

  private final int shardCount;
  private final Consumer<RunningTransaction> onStopped;
  private Footprint footprint;
  private Int2ObjectMap<Footprint> footprintsByShard;
  private List<KeyLoad> busyKeys = List.of();

  /** The local claim of the current attempt, or null if there is no attempt. */
  @Nullable Claim claim;

  final Int2ObjectMap<Part> parts = new Int2ObjectArrayMap<>(2);

  /** The keys of the current attempt on other shards. */
  final List<RemoteWrites.Entry> remoteKeys = new ArrayList<>(0);

  /** Whether the call has run, so that the attempt keeps younger ones from its local keys. */
  boolean hasRun;

  boolean isAwaitingBundle;
  boolean isScheduled;
  boolean canOverflow;

  /** When the timer of the attempt, or of the parked transaction, last fired. */
  long lastCheckNanos;

  /** The shards that have not answered the probe of this parked transaction. */
  final IntSet unansweredShards = new IntArraySet();

  /** The channel that this parked transaction needs room in. */
  @Nullable ObjectName fullChannel;

  RunningTransaction(
      long id,
      LeaderSession session,
      long sequence,
      Operation.Transact operation,
      ShardState state,
      Consumer<RunningTransaction> onStopped) {
    this.id = id;
    this.session = session;
    this.sequence = sequence;
    this.operation = operation;
    this.onStopped = onStopped;
    BundleId bundleId = operation.call().bundleId();
    bundle = bundleId == null ? null : state.bundles.getContent(bundleId);
    shardCount = state.shardCount;
    footprint = new Footprint(operation.keys(), operation.deliveries(), operation.putChannels());
    footprintsByShard = footprint.splitByShard(shardCount);
  }

  Footprint getFootprint() {
    return footprint;
  }

  Int2ObjectMap<Footprint> getFootprintsByShard() {
    return footprintsByShard;
  }

  /**
   * Adds what {@code needs} lists beyond the footprint, in order and up to the limits, and returns
   * the addition.
   */
  Footprint growFootprint(Evaluation.NeedsKeys needs) {
    int keyRoom =
        Limits.MAX_TRANSACTION_KEYS - footprint.keys().size() - footprint.deliveries().size();
    int channelRoom = Limits.MAX_TRANSACTION_PUTS - footprint.putChannels().size();
    Footprint addition =
        new Footprint(
            findNewNames(needs.keys(), footprint.keys(), keyRoom),
            List.of(),
            findNewNames(needs.putChannels(), footprint.putChannels(), channelRoom));
    footprint = footprint.merge(addition);
    footprintsByShard = footprint.splitByShard(shardCount);
    return addition;
  }

  private static List<ObjectName> findNewNames(
      List<ObjectName> names, List<ObjectName> knownNames, int limit) {
    Set<ObjectName> seenNames = new HashSet<>(knownNames);
    List<ObjectName> newNames = new ArrayList<>();
    for (ObjectName name : names) {
      if (newNames.size() < limit && seenNames.add(name)) {
        newNames.add(name);
      }
    }
    return newNames;
  }

  /** Returns whether waiting in a queue delays no one outside that queue. */
  boolean hasSingleKey() {
    return footprint.keys().size() + footprint.deliveries().size() + footprint.putChannels().size()
        == 1;
  }

  /** Returns whether a participant has reported that the attempt waits for a key. */
  boolean isBlockedRemotely() {
    for (Part part : parts.values()) {
      if (part.isBlocked) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether every participant has reported the loads of its keys. */
  boolean hasAllLoads() {
    return parts.values().stream().allMatch(part -> part.hasReported);
  }

  /** Returns the values of all participants, or null if one has not released them. */
  @Nullable List<LinkMessage.ReleasedValues> findRemoteValues() {
    List<LinkMessage.ReleasedValues> remoteValues = new ArrayList<>(parts.size());
    for (Part part : parts.values()) {
      if (part.values == null) {
        return null;
      }
      remoteValues.add(part.values);
    }
    return remoteValues;
  }

  /** Records loads for the reply, in place of earlier ones of the same keys. */
  void addBusyKeys(List<KeyLoad> loads) {
    if (loads.isEmpty()) {
      return;
    } else if (busyKeys.isEmpty()) {
      busyKeys = loads;
    } else {
      busyKeys = new ArrayList<>(busyKeys);
      busyKeys.removeIf(old -> loads.stream().anyMatch(load -> load.name().equals(old.name())));
      busyKeys.addAll(loads);
    }
  }

  /** Forgets the current attempt. */
  void resetAttempt() {
    claim = null;
    parts.clear();
    remoteKeys.clear();
    hasRun = false;
    isAwaitingBundle = false;
  }

  void clearBusyKeys() {
    busyKeys = List.of();
  }

  @Override
  public List<KeyLoad> getBusyKeys() {
    return busyKeys;
  }

  @Override
  public int getBytes() {
    return OperationChecks.estimateBytes(operation);
  }

  @Override
  public void stop() {
    onStopped.accept(this);
  }
}
