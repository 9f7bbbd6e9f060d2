package lockstep.shard.leader.transaction.coordinator;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.RecordedValues;
import lockstep.protocol.StoredObject;
import lockstep.shard.LinkMessage;
import lockstep.shard.link.Footprint;
import lockstep.shard.ordering.Ticket;
import lockstep.shard.routing.RouteBasis;
import org.jspecify.annotations.Nullable;

/** A transaction that this leader coordinates, from its first proposal until it ends. */
final class Attempt extends Ticket {
  static final Part[] NO_PARTS = {};
  private static final RemoteObjects.Entry[] NO_OBJECTS = {};

  /** The state of the attempt on one participant. */
  static final class Part {
    final int shard;
    Footprint footprint = Footprint.EMPTY;

    /** One per key of {@link #footprint}. */
    RemoteObjects.Entry[] objects = NO_OBJECTS;

    /** The last proposal to this participant. */
    int step;

    /** When that proposal was last sent. */
    long sentNanos;

    /** The last step whose repeated grant was allowed to omit values. */
    int omissionStep;

    /** Present once the participant has granted {@link #step}. */
    LinkMessage.@Nullable GrantedValues values;

    /** Present instead of {@link #values} if those need more memory than is reserved. */
    @Nullable List<Integer> objectSizes;

    Part(int shard) {
      this.shard = shard;
    }

    long countReservedBytes() {
      long byteCount = 0;
      for (RemoteObjects.Entry entry : objects) {
        byteCount += entry.reservedBytes;
      }
      return byteCount;
    }
  }

  /** The request, also if this shard is its origin. */
  final LinkMessage.Forward job;

  Part[] parts = NO_PARTS;

  /** Null if another shard has forwarded the request. */
  final @Nullable LocalRequest localRequest;

  private final CoordinatorLeader coordinatorLeader;
  Footprint footprint = Footprint.EMPTY;
  Footprint localPart = Footprint.EMPTY;

  /** What the runs of the call have needed beyond the prediction. */
  Footprint discovered = Footprint.EMPTY;

  /** What the last run of the call certainly needed. */
  @Nullable Footprint needed;

  RouteBasis basis = RouteBasis.NO_BUSY_KEY;

  /** The code of the call, which the shard may evict while the attempt waits. */
  byte @Nullable [] bundle;

  /** What the runs of this attempt have recorded, which its origin gets before its claim ends. */
  @Nullable RecordedValues recordedValues;

  int step;
  int discoveryCount;
  int fetchCount;

  /** The attempt of the next ordered call, to advance when this one ends or changes its rank. */
  @Nullable Attempt waitingSuccessor;

  /** Whether the call has run before its predecessor, only to discover its keys. */
  boolean hasRunEarly;

  /** Whether the call waits for a bundle, or for the share of the thread that slow calls have. */
  boolean isSuspended;

  /** Whether a participant has queued the attempt instead of granting it at once. */
  boolean hasWaited;

  boolean hasEnded;

  /** What {@link ForwardedResults} had counted for the origin when this attempt began. */
  long precedingResultBytes;

  long proposalNanos;

  Attempt(
      int shard,
      long attemptId,
      LinkMessage.Forward job,
      @Nullable LocalRequest localRequest,
      CoordinatorLeader coordinatorLeader) {
    super(shard, attemptId);
    this.job = job;
    this.localRequest = localRequest;
    this.coordinatorLeader = coordinatorLeader;
  }

  @Override
  protected void advance() {
    coordinatorLeader.advanceAttempt(this, /* hasTurn= */ false);
  }

  @Override
  protected boolean isRemote() {
    return false;
  }

  /** Returns null only for a request of this shard whose runs have recorded nothing. */
  @Nullable RecordedValues findRecordedValues() {
    return recordedValues != null ? recordedValues : job.recordedValues();
  }

  void setRecordedValues(RecordedValues values) {
    recordedValues = values;
    if (localRequest != null) {
      localRequest.setRecordedValues(values);
    }
  }

  List<DeliveryId> getCallDeliveries() {
    return job.allDeliveries().isEmpty() ? footprint.deliveries() : job.allDeliveries();
  }

  @Nullable Part findPart(int shard) {
    for (Part part : parts) {
      if (part.shard == shard) {
        return part;
      }
    }
    return null;
  }

  List<Integer> listParticipants() {
    return Arrays.stream(parts).map(part -> part.shard).toList();
  }

  /**
   * Returns the highest of the lower bounds on the position. Every participant must have granted.
   */
  long findLowestPosition() {
    long position = getRank();
    for (Part part : parts) {
      position = Math.max(position, requireNonNull(part.values).lowestPosition());
    }
    return position;
  }

  boolean isGranted() {
    for (Part part : parts) {
      if (part.values == null) {
        return false;
      }
    }
    return true;
  }

  long countReservedBytes() {
    long byteCount = 0;
    for (Part part : parts) {
      byteCount += part.countReservedBytes();
    }
    return byteCount;
  }

  /** Returns whether every participant has granted, but some have sent only sizes. */
  boolean needsReservation() {
    boolean hasSizes = false;
    for (Part part : parts) {

      if (part.values == null && part.objectSizes == null) {
        return false;
      }
      hasSizes |= part.objectSizes != null;
    }
    return hasSizes;
  }

  /** Returns the size of the objects that the participants have granted. */
  long countRemoteBytes() {
    long byteCount = 0;
    for (Part part : parts) {
      List<Integer> sizes = part.objectSizes;
      for (int index = 0; index < part.objects.length; index++) {
        StoredObject object = part.objects[index].object;
        byteCount += sizes != null ? sizes.get(index) : object == null ? 0 : object.countBytes();
      }
    }
    return byteCount;
  }
}
