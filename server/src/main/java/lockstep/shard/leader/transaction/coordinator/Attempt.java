package lockstep.shard.leader.transaction.coordinator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.StoredObject;
import lockstep.shard.LinkMessage;
import lockstep.shard.link.Footprint;
import lockstep.shard.ordering.Ticket;
import lockstep.shard.routing.RouteBasis;
import org.jspecify.annotations.Nullable;

/** A transaction that this leader coordinates, from its first proposal until it ends. */
final class Attempt extends Ticket {
  /** The state of the attempt on one participant. */
  static final class Part {
    final int shard;
    Footprint footprint = Footprint.EMPTY;

    /** One per key of {@link #footprint}. */
    final List<RemoteObjects.Entry> objects = new ArrayList<>(2);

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
      for (int index = 0; index < objects.size(); index++) {
        byteCount += objects.get(index).reservedBytes;
      }
      return byteCount;
    }
  }

  /** The request, also if this shard is its origin. */
  final LinkMessage.Forward job;

  final List<Part> parts = new ArrayList<>(2);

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

  int step;
  int discoveryCount;
  int fetchCount;

  /** The attempt of the next ordered call, to advance when this one ends or changes its rank. */
  @Nullable Attempt waitingSuccessor;

  /** Whether the call has run before its predecessor, only to discover its keys. */
  boolean hasRunEarly;

  /** Whether the call waits for a bundle, or for the share of the thread that slow calls have. */
  boolean isSuspended;

  boolean hasEnded;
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

  List<DeliveryId> getCallDeliveries() {
    return job.allDeliveries().isEmpty() ? footprint.deliveries() : job.allDeliveries();
  }

  @Nullable Part findPart(int shard) {
    for (int index = 0; index < parts.size(); index++) {
      if (parts.get(index).shard == shard) {
        return parts.get(index);
      }
    }
    return null;
  }

  List<Integer> listParticipants() {
    List<Integer> shards = new ArrayList<>(parts.size());
    for (int index = 0; index < parts.size(); index++) {
      shards.add(parts.get(index).shard);
    }
    return shards;
  }

  /**
   * Returns the highest of the lower bounds on the position. Every participant must have granted.
   */
  long findLowestPosition() {
    long position = getRank();
    for (int index = 0; index < parts.size(); index++) {
      position = Math.max(position, requireNonNull(parts.get(index).values).lowestPosition());
    }
    return position;
  }

  boolean isGranted() {
    for (int index = 0; index < parts.size(); index++) {
      if (parts.get(index).values == null) {
        return false;
      }
    }
    return true;
  }

  long countReservedBytes() {
    long byteCount = 0;
    for (int index = 0; index < parts.size(); index++) {
      byteCount += parts.get(index).countReservedBytes();
    }
    return byteCount;
  }

  /** Returns whether every participant has granted, but some have sent only sizes. */
  boolean needsReservation() {
    boolean hasSizes = false;
    for (int index = 0; index < parts.size(); index++) {
      Part part = parts.get(index);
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
    for (int partIndex = 0; partIndex < parts.size(); partIndex++) {
      List<RemoteObjects.Entry> objects = parts.get(partIndex).objects;
      List<Integer> sizes = parts.get(partIndex).objectSizes;
      for (int index = 0; index < objects.size(); index++) {
        StoredObject object = objects.get(index).object;
        byteCount += sizes != null ? sizes.get(index) : object == null ? 0 : object.countBytes();
      }
    }
    return byteCount;
  }
}
