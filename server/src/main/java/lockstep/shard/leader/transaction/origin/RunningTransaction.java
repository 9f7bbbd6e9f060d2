package lockstep.shard.leader.transaction.origin;

import java.util.List;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.RecordedValues;
import lockstep.shard.LinkMessage;
import lockstep.shard.leader.session.RequestSizes;
import lockstep.shard.leader.session.RunningRequest;
import lockstep.shard.leader.term.Term;
import lockstep.shard.leader.transaction.coordinator.LocalRequest;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.RequestId;
import lockstep.shard.routing.SpeculationPolicy;
import org.jspecify.annotations.Nullable;

/** A transaction that could not commit in one step, in the memory of its origin's leader. */
final class RunningTransaction extends RunningRequest implements LocalRequest {
  final long id;
  final RequestId request;
  final String principal;
  final Operation.Transact operation;
  final boolean failsFast;

  /** The code of the call, which the shard may evict while the transaction waits. */
  final byte @Nullable [] bundle;

  /** See {@code LeaderMemory.estimateExchangedBytes}. */
  final long exchangedBytes;

  private final OriginLeader origin;

  /** Only {@link WaitQueue#changeState} assigns it. */
  TransactionState state = TransactionState.Unassigned.INSTANCE;

  /** Whether {@link #exchangedBytes} count against their pool. */
  boolean isCharged;

  /** The neighbours of an ordered call in {@link OrderedCalls}. */
  @Nullable RunningTransaction predecessor;

  @Nullable RunningTransaction successor;

  /** The part of the client's prediction that the first run acquires. */
  private final Footprint prediction;

  /** The {@link #prediction}, and what runs of this call have discovered. */
  Footprint footprint;

  /** The part of {@link #footprint} that the last run certainly needed, or null before a run. */
  private @Nullable Footprint needed;

  /** What the executed run has used, if that differs from {@link #footprint}. */
  private @Nullable Footprint usedNames;

  /** What a speculative run has added to {@link #prediction}, or null if there was none. */
  @Nullable Footprint speculatedNames;

  /** Whether a run has used a delivery that {@link #dropUnreachableDeliveries} had dropped. */
  private boolean needsAllDeliveries;

  /** Halves whenever guesses had to be dropped, so that the call ends up using none. */
  private int maxGuessCount = Limits.MAX_TRANSACTION_KEYS;

  /** Null until a run, of any submission, has used random numbers or the clock. */
  @Nullable RecordedValues recordedValues;

  /** Whether a coordinator must no longer reroute the transaction for a busy key. */
  boolean isRetry;

  /** Whether a coordinator has returned a retry, which it does only for a large result. */
  boolean hasLargeResult;

  /** How often the transaction has been given to a coordinator. */
  int forwardCount;

  /** How often it has parked for another reason than a full channel. */
  int parkCount;

  /** How often an attempt has asked a shard for a key that had moved. */
  int moveCount;

  /** The channel that this transaction last waited for room in. */
  @Nullable ObjectName fullChannel;

  /** The channels on which it has waited for the earlier parked writes. Immutable. */
  List<ObjectName> turnChannels = List.of();

  /** See {@link LinkMessage.Probe#waitRank}. */
  long waitRank = Long.MAX_VALUE;

  RunningTransaction(
      OriginLeader origin,
      long id,
      RequestId request,
      String principal,
      Operation.Transact operation,
      Footprint prediction,
      boolean failsFast,
      byte @Nullable [] bundle,
      long exchangedBytes) {
    super(RequestSizes.estimateBytes(operation));
    this.origin = origin;
    this.id = id;
    this.request = request;
    this.principal = principal;
    this.operation = operation;
    this.prediction = prediction;
    footprint = prediction;
    recordedValues = operation.recordedValues();
    this.failsFast = failsFast;
    this.bundle = bundle;
    this.exchangedBytes = exchangedBytes;
  }

  /** Returns the message that gives the transaction to its next coordinator, on {@code names}. */
  LinkMessage.Forward createJob(Footprint names, @Nullable RecordedValues values) {
    List<DeliveryId> deliveries = operation.listAllDeliveries();
    return new LinkMessage.Forward(
        request,
        principal,
        ++forwardCount,
        operation.call(),
        names,
        turnChannels,
        operation.unadmittedPuts(),
        isRetry || operation.isOrdered(),
        !failsFast && !operation.areKeysPredicted(),
        maxGuessCount,
        names.deliveries().size() < deliveries.size() ? deliveries : List.of(),
        values);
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

  /** Drops the names that are only predicted or guessed, and returns whether there were any. */
  boolean dropUnneededNames() {
    Footprint remaining = createNeededFootprint();
    int droppedCount = footprint.countNames() - remaining.countNames();
    if (droppedCount > 0 && needed != null) {
      maxGuessCount = Math.min(maxGuessCount, droppedCount) / 2;
    }
    footprint = remaining;
    return droppedCount > 0;
  }

  /**
   * Before the first run, drops the predicted keys of unreachable shards, and returns whether there
   * were any. With the others, one run shows whether the call needs them.
   */
  boolean dropUnreachableKeys(Term term) {
    if (needed != null || operation.isOrdered()) {
      return false;
    }
    List<ObjectName> remaining =
        footprint.keys().stream()
            .filter(key -> term.context.isShardReachable(term.findOwner(key)))
            .toList();
    boolean hasDropped = remaining.size() < footprint.keys().size();
    footprint = new Footprint(remaining, footprint.deliveries(), footprint.putChannels());
    return hasDropped;
  }

  /** Returns whether it has dropped a delivery. The call may capture one and not use it. */
  boolean dropUnreachableDeliveries(Term term) {
    List<DeliveryId> remaining =
        footprint.deliveries().stream()
            .filter(
                delivery ->
                    term.context.isShardReachable(term.shardMap.getOwner(delivery.channel())))
            .toList();
    if (needsAllDeliveries || remaining.size() == footprint.deliveries().size()) {
      return false;
    }
    footprint = new Footprint(footprint.keys(), remaining, footprint.putChannels());
    return true;
  }

  /**
   * Returns whether only deliveries remain of a prediction with keys. In an outage, the shard of
   * their channel would otherwise coordinate the discoveries of all such transactions.
   */
  boolean hasOnlyDroppedKeys() {
    return footprint.keys().isEmpty()
        && footprint.putChannels().isEmpty()
        && !operation.keys().isEmpty();
  }

  void restoreDeliveries() {
    needsAllDeliveries = true;
    footprint =
        new Footprint(List.of(), operation.listAllDeliveries(), List.of()).addNames(footprint);
  }

  /** Undoes {@link #dropUnneededNames} for the client's prediction. */
  void restorePrediction() {
    footprint = footprint.addNames(prediction);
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
  public @Nullable LocalRequest getPredecessor() {
    return predecessor;
  }

  @Override
  public long getLocalAttemptId() {
    return state instanceof TransactionState.Local local ? local.attemptId() : 0;
  }

  /** A delayed proposal can carry a prefix of the samples that have already arrived. */
  @Override
  public void setRecordedValues(RecordedValues values) {
    if (recordedValues == null
        || values.clockSamples().size() > recordedValues.clockSamples().size()) {
      recordedValues = values;
    }
  }

  @Override
  public void recordUsedNames(Footprint names) {
    usedNames = names;
  }

  /** Returns the keys and channels that the call has used, as far as its coordinator has told. */
  Footprint getUsedNames() {
    return usedNames == null ? footprint : usedNames;
  }

  /** Tells {@code policy} whether a speculative run has saved a round, or might have. */
  void reportDiscoveries(SpeculationPolicy policy) {
    boolean hasMissedNames =
        needed != null
            || (usedNames != null
                && !footprint.findAddition(usedNames.keys(), usedNames.putChannels()).isEmpty());
    if (speculatedNames == null) {
      policy.recordAttempt(operation, hasMissedNames);
      return;
    }
    Footprint used = getUsedNames();
    policy.recordSpeculation(
        operation,
        !hasMissedNames
            && !speculatedNames.isEmpty()
            && used.findAddition(speculatedNames.keys(), speculatedNames.putChannels()).isEmpty());
  }

  @Override
  public void handleDeclined(LinkMessage.AbortCause cause) {
    origin.restartTransaction(this, cause);
  }

  @Override
  protected void stop() {
    origin.forgetTransaction(this);
  }
}
