package lockstep.shard.legacy;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import lockstep.shard.legacy.LegacyOperation.AwaitClose;
import lockstep.shard.legacy.LegacyOperation.AwaitNotice;
import lockstep.shard.legacy.LegacyOperation.AwaitValue;
import lockstep.shard.legacy.LegacyOperation.BatchPut;
import lockstep.shard.legacy.LegacyOperation.CloseChannel;
import lockstep.shard.legacy.LegacyOperation.Offer;
import lockstep.shard.legacy.LegacyOperation.Reserve;
import lockstep.shard.legacy.LegacySession.Subscription;

/** A request that waits in a channel. */
final class LegacyParkedRequest implements LegacySession.PendingRequest {
  private static final int OVERHEAD_BYTES = 16;
  private static final int FURTHER_VALUE_BYTES = 32;

  final LegacySession session;
  final long sequence;
  final LegacyOperation operation;
  private final LegacyChannel channel;

  LegacyParkedRequest(
      LegacyChannel channel, LegacySession session, long sequence, LegacyOperation operation) {
    this.channel = channel;
    this.session = session;
    this.sequence = sequence;
    this.operation = operation;
  }

  void joinQueue() {
    getQueue().add(this);
    session.pendingRequests.put(sequence, this);
    updateCounts(1);
  }

  void leaveQueue() {
    getQueue().remove(this);
    session.pendingRequests.remove(sequence);
    updateCounts(-1);
  }

  private void updateCounts(int delta) {
    if (hasValue()) {
      channel.parkedOfferCount += operation instanceof Offer ? delta : 0;
      channel.parkedPutCount += delta;
      channel.parkedContinuationCount += isContinuation() ? delta : 0;
    } else if (isAwait()) {
      Subscription subscription = session.subscribe(channel);
      subscription.awaitCount += delta;
      subscription.updateRegistration();
    }
    if (hasValue() || !(operation instanceof CloseChannel || operation instanceof BatchPut)) {
      List<byte[]> values = operation.values();
      long byteCount =
          OVERHEAD_BYTES
              + values.stream().mapToLong(value -> value.length).sum()
              + (long) FURTHER_VALUE_BYTES * Math.max(0, values.size() - 1);
      session.parkedCount += delta;
      session.parkedBytes += delta * byteCount;
    }
  }

  private Set<LegacyParkedRequest> getQueue() {
    if (isAwait()) {
      return channel.parkedAwaits;
    }
    return operation instanceof CloseChannel || operation instanceof AwaitClose
        ? channel.parkedCloses
        : channel.parkedWrites;
  }

  private boolean isAwait() {
    return operation instanceof AwaitNotice || operation instanceof AwaitValue;
  }

  boolean hasValue() {
    return !operation.values().isEmpty();
  }

  boolean isContinuation() {
    return operation instanceof BatchPut put && put.isContinuation();
  }

  boolean isAccumulated() {
    return operation instanceof BatchPut put && put.isAccumulated();
  }

  /** Applies this write and its continuations, unless it has been applied as a continuation. */
  void admitWrite() {
    if (channel.parkedWrites.contains(this)) {
      listWithContinuations().forEach(LegacyParkedRequest::applyWrite);
    }
  }

  private void applyWrite() {
    if (operation instanceof Reserve) {
      session.subscribe(channel).addReservation(sequence);
    } else {
      channel.applyPut(session, sequence, operation, /* wasParked= */ true);
    }
    leaveQueue();
  }

  private List<LegacyParkedRequest> listWithContinuations() {
    if (channel.parkedContinuationCount == 0 || channel.table.version < 3) {
      return List.of(this);
    }
    Stream<LegacyParkedRequest> continuations =
        channel.parkedWrites.stream()
            .filter(request -> request.session.equals(session) && request.operation.isPut())
            .dropWhile(request -> !request.equals(this))
            .skip(1)
            .takeWhile(LegacyParkedRequest::isContinuation);
    return Stream.concat(Stream.of(this), continuations).toList();
  }

  @Override
  public void cancel(boolean isSessionEnding) {
    boolean endsContinuations = isSessionEnding || operation instanceof BatchPut;
    for (LegacyParkedRequest request :
        endsContinuations ? listWithContinuations() : List.of(this)) {
      if (isSessionEnding && channel.table.version > 2 && request.isAccumulated()) {
        request.applyWrite();
      } else {
        request.leaveQueue();
      }
    }
    channel.settle();
  }
}
