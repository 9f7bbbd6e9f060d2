package lockstep.shard;

import java.util.List;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.RecordedValues;
import lockstep.protocol.Result;
import lockstep.protocol.StoredObject;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.UnadmittedPuts;
import lockstep.shard.access.AccessPolicy;
import lockstep.shard.channel.Reservation;
import lockstep.shard.link.EncodedCommand;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.link.Proposal;
import lockstep.shard.link.RequestId;
import lockstep.shard.routing.RouteBasis;
import lockstep.shard.topic.PartChange;
import lockstep.wire.Codec;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/**
 * A message from the leader of one shard to the leader of another. Only {@link Deliver} is applied
 * exactly once; the others are idempotent, and a timer repeats them.
 */
public sealed interface LinkMessage {
  Codec<LinkMessage> CODEC = Codec.of(LinkMessage.class);

  /** A message that also acknowledges the first {@code receivedCount} commands of the link. */
  sealed interface Acknowledgement extends LinkMessage {
    long receivedCount();
  }

  /** Command number {@code sequence} of the sender's outbox, counted from 0. */
  @Tag(0)
  record Deliver(long sequence, EncodedCommand encoded) implements LinkMessage {
    public LinkCommand command() {
      return encoded.decode();
    }
  }

  /** An acknowledgement that no other message carried. */
  @Tag(1)
  record Acknowledge(long receivedCount) implements Acknowledgement {}

  /** The sender saw a gap, and needs every command from {@code receivedCount} again. */
  @Tag(2)
  record Resend(long receivedCount) implements Acknowledgement {}

  /**
   * Asks a participant to queue an attempt. It waits for no commit.
   *
   * @param epoch the epoch of the link
   * @param clock see {@link lockstep.shard.ordering.RankClock}
   * @param turnChannels as in {@link Forward}
   * @param basis why the sender coordinates the attempt
   * @param maxValueBytes the size of the values for which the coordinator has memory
   * @param canOmit whether a repeated grant may omit shared values, as the first does
   * @param recordedValues for the origin, what the runs of the attempt have recorded
   */
  @Tag(30)
  record Propose(
      int epoch,
      long clock,
      Proposal proposal,
      List<ObjectName> turnChannels,
      RouteBasis basis,
      long maxValueBytes,
      boolean canOmit,
      @Nullable RecordedValues recordedValues)
      implements LinkMessage {}

  /**
   * The participant has the attempt at {@code rank}. If that exceeds the proposed one, it needs a
   * new proposal. It waits for no commit.
   */
  @Tag(31)
  record Vote(long attemptId, long rank, long clock) implements LinkMessage {}

  /**
   * The participant has logged proposal {@code step}, and only the coordinator can end the claim.
   *
   * @param values null if they exceed {@link Propose#maxValueBytes}
   * @param objectSizes if {@code values} is null, the size of each key of the proposal
   */
  @Tag(32)
  record Granted(
      long receivedCount,
      long attemptId,
      int step,
      @Nullable GrantedValues values,
      List<Integer> objectSizes)
      implements Acknowledgement {}

  /** The attempt must abort: a key or a channel is stuck, or the request is not pending. */
  @Tag(33)
  record Refused(long attemptId) implements LinkMessage {}

  /**
   * Object {@code key} is not where the receiver has looked for it, and it should ask {@code
   * owner}. It is a hint, and waits for no commit.
   *
   * @param attemptId the receiver's attempt that must abort, or {@link #NO_ATTEMPT}
   */
  @Tag(190)
  record Moved(long attemptId, ObjectName key, int owner) implements LinkMessage {
    public static final long NO_ATTEMPT = 0;
  }

  /**
   * Asks the receiver to coordinate a transaction. It waits for no commit.
   *
   * @param forwardNumber tells this copy from the request's earlier ones
   * @param turnChannels the channels whose parked writes the transaction precedes
   * @param unadmittedPuts see {@link lockstep.protocol.Operation.Transact#unadmittedPuts}
   * @param isRetry whether the transaction must not be rerouted for a busy key
   * @param canQueueOnStuckKey whether an attempt on one key keeps its rank if that is stuck
   * @param maxGuessCount how many names a run may add beyond the first that it misses
   * @param allDeliveries those of the call if {@code footprint} lacks some, and otherwise empty
   * @param recordedValues the seed, and the clock samples of earlier runs. It can be null only if
   *     the origin is the coordinator
   */
  @Tag(34)
  record Forward(
      RequestId request,
      String principal,
      int forwardNumber,
      Call call,
      Footprint footprint,
      List<ObjectName> turnChannels,
      List<UnadmittedPuts> unadmittedPuts,
      boolean isRetry,
      boolean canQueueOnStuckKey,
      int maxGuessCount,
      List<DeliveryId> allDeliveries,
      @Nullable RecordedValues recordedValues)
      implements LinkMessage {}

  /** Answers a {@link Forward} whose attempt has ended with no effect. */
  @Tag(35)
  record Declined(RequestId request, int forwardNumber, AbortCause cause) implements LinkMessage {}

  /** Asks for {@link PutsAppended} on an attempt whose puts are among the first commands. */
  @Tag(36)
  record QueryPuts(long attemptId, long commandCount) implements LinkMessage {}

  /** The puts of the attempt on the sender's shard are in their channels. */
  @Tag(37)
  record PutsAppended(long attemptId) implements LinkMessage {}

  /** The last run of a forwarded call has used other names than it came with. It is a hint. */
  @Tag(191)
  record UsedNames(RequestId request, Footprint names) implements LinkMessage {}

  /**
   * Asks for a {@link ProbeReply} once no key of {@code footprint} is stuck and {@code fullChannel}
   * has room. The transaction keeps its turns on {@code turnChannels}.
   *
   * @param waitRank when the transaction first waited for room, on the clock of ranks
   */
  @Tag(7)
  record Probe(
      long transactionId,
      Footprint footprint,
      @Nullable ObjectName fullChannel,
      List<ObjectName> turnChannels,
      long waitRank,
      boolean failsFast)
      implements LinkMessage {}

  /** A parked transaction may begin again; it precedes the parked writes of {@code turnChannel}. */
  @Tag(8)
  record ProbeReply(long transactionId, @Nullable ObjectName turnChannel) implements LinkMessage {}

  /** Answers a fail-fast {@link Probe} whose {@code footprint} waits for an unreachable shard. */
  @Tag(126)
  record ProbeStuck(long transactionId, Footprint footprint) implements LinkMessage {}

  /** A transaction no longer needs room in {@code channel}. If this is lost, its turn expires. */
  @Tag(100)
  record EndTurn(long transactionId, ObjectName channel) implements LinkMessage {}

  /** Asks for {@link AcceptKey} before {@code key} moves. If it is lost, the key stays. */
  @Tag(161)
  record OfferKey(ObjectName key) implements LinkMessage {}

  /**
   * Shows that the sender had a majority after an offer or a recall of {@code key}. It promises
   * nothing.
   */
  @Tag(162)
  record AcceptKey(ObjectName key) implements LinkMessage {}

  /** Asks the home of {@code key} to take it back for a large write. A hint, from version 5. */
  @Tag(165)
  record RecallKey(ObjectName key) implements LinkMessage {}

  /** Concerns the first {@link #commandCount} link commands from a pool to a home. */
  sealed interface ReplicationCheck extends LinkMessage {
    long commandCount();
  }

  /** Asks for {@link ConfirmReplication} of commands that the home has acknowledged. */
  @Tag(163)
  record QueryReplication(long commandCount) implements ReplicationCheck {}

  /** Every replica of the home has synced the commands. */
  @Tag(164)
  record ConfirmReplication(long commandCount) implements ReplicationCheck {}

  /** The refresh of {@code key} waits for a grant to unreachable {@code shard}. It is a hint. */
  @Tag(160)
  record RefreshStuck(ObjectName key, int shard) implements LinkMessage {}

  /** Asks for the code of a forwarded call, or of a validator that {@link Granted} carried. */
  @Tag(9)
  record FetchBundle(BundleId id) implements LinkMessage {}

  /** Answers {@link FetchBundle}. */
  @Tag(10)
  record BundleContent(BundleId id, byte[] content) implements LinkMessage {}

  /** The sender has started {@code epoch} in a forced recovery, and the link must follow. */
  @Tag(20)
  record Restart(int epoch) implements LinkMessage {}

  /** A step of a cut. */
  @Tag(240)
  record Cut(CutMessage message) implements LinkMessage {}

  /** Asks for a {@link Pong} after the answers to all earlier messages of the sender. */
  @Tag(121)
  record Ping(long term, long sentNanos) implements LinkMessage {}

  /** Returns the fields of a {@link Ping}. */
  @Tag(122)
  record Pong(long term, long sentNanos) implements LinkMessage {}

  /** A message between the coordinator of a topic or a subscription and a part. From version 5. */
  sealed interface Topic extends LinkMessage {}

  /** Orders the updates that the leaders of one shard send. */
  record UpdateId(long term, long number) {
    public boolean isAfter(UpdateId other) {
      return term != other.term ? term > other.term : number > other.number;
    }
  }

  /**
   * Changes a partition or a feed. It is repeated until {@link PartUpdated}, unless it answers a
   * {@link QueryPart}.
   *
   * @param change null if the coordinator does not agree with the query
   * @param targetTerm a leader of another term answers {@link PartTerm}
   * @param queryId 0 unless it answers a query
   */
  @Tag(210)
  record UpdatePart(
      ObjectName part, @Nullable PartChange change, UpdateId id, long targetTerm, long queryId)
      implements Topic {}

  /** The part has applied update {@code id}, unless it has a {@code refusal}. */
  @Tag(211)
  record PartUpdated(ObjectName part, UpdateId id, Result.@Nullable Failed refusal)
      implements Topic {}

  /** The term that an {@link UpdatePart} for the sender must name. */
  @Tag(212)
  record PartTerm(long term) implements Topic {}

  /** Asks whether {@code part} should apply a client's {@code request}. It is repeated. */
  @Tag(213)
  record QueryPart(ObjectName part, TopicRequest request, long term, long queryId)
      implements Topic {}

  /** A message about grants and quotas, between shard 0 and another. */
  sealed interface Access extends LinkMessage {}

  /** The sender's committed copy. It is repeated until {@link PolicyLogged} covers it. */
  @Tag(230)
  record Policy(AccessPolicy policy) implements Access {}

  /** Answers {@link Policy} with the revision that the sender has committed. */
  @Tag(231)
  record PolicyLogged(long revision) implements Access {}

  /** Asks for {@link RecoveredPolicy}, after the sender's forced recovery of {@code epoch}. */
  @Tag(233)
  record RecoverPolicy(int epoch) implements Access {}

  /**
   * Answers the {@link RecoverPolicy} of {@code epoch}.
   *
   * @param isConfirmed false if the sender was forced too, so that {@code policy} may lack changes
   */
  @Tag(234)
  record RecoveredPolicy(int epoch, AccessPolicy policy, boolean isConfirmed) implements Access {}

  /**
   * What is stored under each quota of {@code revision}: on the sender or, if that is shard 0, on
   * all shards but the receiver. It is a hint.
   */
  @Tag(232)
  record QuotaUsage(long revision, List<Long> byteCounts) implements Access {}

  /**
   * What an attempt may read on a participant.
   *
   * @param objects one per key of the proposal, in its order
   */
  record GrantedValues(
      long lowestPosition,
      List<KeyState> objects,
      List<DeliveryId> revokedDeliveries,
      List<Reservation> reservations,
      List<DeliverySize> deliverySizes) {}

  /** The size of the value that acknowledging {@code delivery} would free. */
  record DeliverySize(DeliveryId delivery, int valueBytes) {}

  /**
   * The state of a key.
   *
   * @param object null if the key has no object, or if it is omitted
   * @param isOmitted whether the value is large, and another attempt of the coordinator has it
   */
  record KeyState(@Nullable StoredObject object, boolean isOmitted) {}

  /**
   * Why an attempt ended with no effect.
   *
   * @param failure the result of the request, or null if the transaction must start again
   * @param discovered what its runs needed beyond the prediction
   * @param needed what its last run certainly needed, or null if the call did not run
   * @param fullChannel the channel in which it found no room
   */
  record AbortCause(
      AbortReason reason,
      Result.@Nullable Failed failure,
      Footprint discovered,
      @Nullable Footprint needed,
      @Nullable ObjectName fullChannel) {}

  /** What the origin must change before a transaction starts again. */
  enum AbortReason {
    /** The call failed, or a shard, a key or a channel is not available now. */
    BLOCKED,
    /** The call needs another coordinator: that of a busy key, or the origin for a large result. */
    REROUTED,
    /** Unused names fill the footprint. The cause's {@code discovered} is its replacement. */
    TOO_MANY_NAMES,
    /** The objects of the footprint, whether used or not, exceed the limit in bytes. */
    TOO_MANY_BYTES,
    /** The call uses a delivery that the origin has dropped from the footprint. */
    MISSING_DELIVERY,
    /** A key has another owner than the attempt has asked. */
    MOVED
  }
}
