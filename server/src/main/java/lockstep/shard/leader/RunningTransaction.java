package lockstep.shard.leader;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.Consumer;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.shard.LinkMessage;
import lockstep.shard.collection.IdTable;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.RequestId;
import org.jspecify.annotations.Nullable;

/** A transaction that could not commit in one step, in the memory of its origin's leader. */
final class RunningTransaction extends IdTable.Entry implements RunningRequest {
  static final int NO_COORDINATOR = -1;
  static final long NO_ATTEMPT = 0;

  final RequestId request;
  final Operation.Transact operation;

  /** The code of the call, which the shard may evict while the transaction waits. */
  final byte @Nullable [] bundle;

  private final Consumer<RunningTransaction> onStopped;

  /** The client's prediction, and what runs of this call have discovered. */
  Footprint footprint;

  /** The part of {@link #footprint} that the last run certainly needed, or null before a run. */
  private @Nullable Footprint needed;

  /** Whether a run has used a delivery that {@link #dropUnreachableDeliveries} had dropped. */
  private boolean needsAllDeliveries;

  /** Halves whenever guesses had to be dropped, so that the call ends up using none. */
  int maxGuessCount = Limits.MAX_TRANSACTION_KEYS;

  int coordinator = NO_COORDINATOR;

  /** The one attempt of {@link #coordinator} that may decide the request. */
  long attemptId = NO_ATTEMPT;

  /** How often the transaction has been given to a coordinator. */
  int forwardCount;

  /** What the coordinator has said about an attempt whose claim has not ended yet. */
  LinkMessage.@Nullable AbortCause abortCause;

  /** The {@link LeaderSession#attachCount} before the first attempt. */
  int attachCount;

  /** Whether the client gave up while another shard could decide the request. */
  boolean isAbandoned;

  /** The neighbours of an ordered call in {@link OrderedCalls}. */
  @Nullable RunningTransaction predecessor;

  @Nullable RunningTransaction successor;

  /** Whether the transaction has no coordinator because it waits for its predecessor. */
  boolean isSuspended;

  /** See {@link LeaderMemory#estimateExchangedBytes}. */
  long exchangedBytes;

  /** Whether {@link #exchangedBytes} count against their pool. */
  boolean isCharged;

  int parkCount;
  boolean isRetry;
  boolean failsFast;

  /** The channels on which it has waited for the earlier parked writes. Immutable. */
  List<ObjectName> turnChannels = List.of();

  /** See {@link LinkMessage.Probe#waitRank}. */
  long waitRank = Long.MAX_VALUE;

  /** When the transaction was last forwarded or probed. */
  long lastCheckNanos;

  /** The shards that have not answered the probe of this parked transaction. */
  IntSet unansweredShards = IntSet.of();

  /** The channel that this transaction last waited for room in. */
  @Nullable ObjectName fullChannel;

  RunningTransaction(
      long id,
      RequestId request,
      Operation.Transact operation,
      Footprint footprint,
      byte @Nullable [] bundle,
      Consumer<RunningTransaction> onStopped) {
    super(id);
    this.request = request;
    this.operation = operation;
    this.footprint = footprint;
    this.bundle = bundle;
    this.onStopped = onStopped;
  }

  /** Updates {@link #footprint} from the runs of an aborted attempt. */
  void recordRuns(LinkMessage.AbortCause cause) {
    if (cause.needed() == null) {
      return;
    }
    needed = cause.needed();
    if (cause.reason() == LinkMessage.AbortReason.TOO_MANY_NAMES) {
      dropUnneededNames();
    }
    footprint = createNeededFootprint().addNames(footprint).addNames(cause.discovered());
  }

  /** Returns the channels that the last run certainly put on. */
  List<ObjectName> listNeededChannels() {
    return needed == null ? List.of() : needed.putChannels();
  }

  /** Drops the names that are only predicted or guessed, and returns whether there may be any. */
  boolean dropUnneededNames() {
    Footprint remaining = createNeededFootprint();
    int droppedCount = footprint.countNames() - remaining.countNames();
    if (droppedCount > 0 && needed != null) {
      maxGuessCount = Math.min(maxGuessCount, droppedCount) / 2;
    }
    footprint = remaining;
    boolean usedLeaderPredictions = !isRetry;
    isRetry = true;
    return droppedCount > 0 || usedLeaderPredictions;
  }

  /** Returns whether it has dropped a delivery. The call may capture one and not use it. */
  boolean dropUnreachableDeliveries(LeaderLog log) {
    List<DeliveryId> remaining =
        footprint.deliveries().stream()
            .filter(id -> log.context.isShardReachable(id.channel().getShard(log.state.shardCount)))
            .toList();
    if (needsAllDeliveries || remaining.size() == footprint.deliveries().size()) {
      return false;
    }
    footprint = new Footprint(footprint.keys(), remaining, footprint.putChannels());
    return true;
  }

  void restoreDeliveries() {
    needsAllDeliveries = true;
    footprint =
        new Footprint(List.of(), operation.listAllDeliveries(), List.of()).addNames(footprint);
  }

  /** Undoes {@link #dropUnneededNames} for the client's prediction. */
  void restorePrediction() {
    footprint =
        footprint.addNames(new Footprint(operation.keys(), List.of(), operation.putChannels()));
    maxGuessCount = Limits.MAX_TRANSACTION_KEYS;
  }

  private Footprint createNeededFootprint() {
    Footprint fixed =
        new Footprint(
            operation.isOrdered() ? operation.keys() : List.of(),
            footprint.deliveries(),
            List.of());
    return needed == null ? fixed : fixed.addNames(needed);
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
