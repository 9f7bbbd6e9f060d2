package lockstep.shard.leader;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.Consumer;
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

  int parkCount;
  boolean isRetry;
  boolean failsFast;
  boolean canOverflow;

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

  @Override
  public int getBytes() {
    return OperationChecks.estimateBytes(operation);
  }

  @Override
  public void stop() {
    onStopped.accept(this);
  }
}
