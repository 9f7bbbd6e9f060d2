package lockstep.shard;

import java.util.List;
import lockstep.protocol.BundleId;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ServerMessage.KeyLoad;
import lockstep.protocol.StoredObject;
import lockstep.shard.channel.Reservation;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.LinkCommand;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/**
 * A message from the leader of one shard to the leader of another. Only {@link Deliver} is logged
 * and applied exactly once; the others describe current state, and their requester repeats them.
 */
public sealed interface LinkMessage {
  /** A message that also acknowledges the first {@code receivedCount} commands of the link. */
  sealed interface Acknowledgement extends LinkMessage {
    long receivedCount();
  }

  /** A participant's report on an attempt, as of {@code receivedCount} commands. */
  sealed interface Report extends Acknowledgement {
    long attemptId();
  }

  /** Command number {@code sequence} of the sender's outbox, counted from 0. */
  @Tag(0)
  record Deliver(long sequence, LinkCommand command) implements LinkMessage {}

  /** An acknowledgement that no other message carried. */
  @Tag(1)
  record Acknowledge(long receivedCount) implements Acknowledgement {}

  /** The sender saw a gap, and needs every command from {@code receivedCount} again. */
  @Tag(2)
  record Resend(long receivedCount) implements Acknowledgement {}

  /** Asks for a {@link Report}. */
  @Tag(3)
  record Query(long attemptId) implements LinkMessage {}

  /**
   * The participant has the attempt.
   *
   * @param clock the highest timestamp that the participant has seen
   * @param values present if the attempt is released; otherwise it waits for a key
   */
  @Tag(4)
  record Status(
      long receivedCount,
      long attemptId,
      long clock,
      @Nullable ReleasedValues values,
      List<KeyLoad> busyKeys)
      implements Report {}

  /** The participant does not hold the attempt. */
  @Tag(5)
  record Refused(long receivedCount, long attemptId) implements Report {}

  /** The released values exceed {@link lockstep.protocol.Limits#MAX_TRANSACTION_BYTES}. */
  @Tag(6)
  record Oversized(long receivedCount, long attemptId) implements Report {}

  /**
   * Asks for a {@link ProbeReply} once no key of {@code footprint} is stuck and {@code fullChannel}
   * has room.
   */
  @Tag(7)
  record Probe(long transactionId, Footprint footprint, @Nullable ObjectName fullChannel)
      implements LinkMessage {}

  /** A parked transaction may begin again; {@code canOverflow} is for its next proposal. */
  @Tag(8)
  record ProbeReply(long transactionId, boolean canOverflow) implements LinkMessage {}

  /** Asks for the code of a validator that a {@link Status} carried. */
  @Tag(9)
  record FetchBundle(BundleId id) implements LinkMessage {}

  /** Answers {@link FetchBundle}. */
  @Tag(10)
  record BundleContent(BundleId id, byte[] content) implements LinkMessage {}

  /** The sender has started {@code epoch} in a forced recovery, and the link must follow. */
  @Tag(20)
  record Restart(int epoch) implements LinkMessage {}

  /** An older attempt waits for a released key, so this one must execute or yield. */
  @Tag(11)
  record Recall(long receivedCount, long attemptId) implements Report {}

  /** What an attempt may read on a participant. Only its coordinator can change the objects. */
  record ReleasedValues(
      List<KeyState> objects,
      List<DeliveryId> revokedDeliveries,
      List<Reservation> reservations,
      List<DeliverySize> deliverySizes) {
    public long countBytes() {
      long byteCount = 0;
      for (KeyState key : objects) {
        byteCount += key.countBytes();
      }
      return byteCount;
    }
  }

  /** The size of the value that acknowledging {@code delivery} would free. */
  record DeliverySize(DeliveryId delivery, int valueBytes) {}

  /** The object called {@code name}, or null if none exists. */
  record KeyState(ObjectName name, @Nullable StoredObject object) {
    public int countBytes() {
      return object == null ? 0 : object.countBytes();
    }
  }
}
