package lockstep.shard.channel;

import java.util.List;
import java.util.Set;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.shard.session.PendingRequest;
import lockstep.shard.session.Session;

/** A put, an offer, a reservation, a close, or a wait for a value, in a channel. */
final class ParkedRequest implements PendingRequest {
  private static final int OVERHEAD_BYTES = 16;

  /** Increases with each request that parks in the channel. */
  final long number;

  final Session session;
  final long sequence;
  final Operation.ChannelOperation operation;
  private final ChannelTable table;
  private final Channel channel;

  private ParkedRequest(
      ChannelTable table,
      Channel channel,
      Session session,
      long sequence,
      Operation.ChannelOperation operation) {
    this.table = table;
    this.channel = channel;
    this.session = session;
    this.sequence = sequence;
    this.operation = operation;
    number = ++channel.lastParkedNumber;
  }

  static void parkRequest(
      ChannelTable table,
      Channel channel,
      Session session,
      long sequence,
      Operation.ChannelOperation operation) {
    ParkedRequest request = new ParkedRequest(table, channel, session, sequence, operation);
    request.getQueue().add(request);
    request.updateCounts(1);
    session.setPending(sequence, request);
  }

  /** Leaves the channel with {@code result}. */
  void complete(Result result) {
    leaveQueue();
    table.sessions.completeRequest(session, sequence, result);
  }

  @Override
  public void cancel() {
    leaveQueue();
    table.matcher.settleChannel(channel);
  }

  @Override
  public boolean isAbandonable() {
    return !(operation instanceof Operation.CloseChannel);
  }

  @Override
  public int getParkedBytes() {
    if (hasValue()) {
      return OVERHEAD_BYTES + operation.getPayloadBytes();
    }
    return operation.canPark() ? OVERHEAD_BYTES : 0;
  }

  private void leaveQueue() {
    getQueue().remove(this);
    updateCounts(-1);
  }

  private void updateCounts(int delta) {
    channel.parkedOfferCount += isOffer() ? delta : 0;
    if (hasValue()) {
      channel.parkedPutCount += delta;
      channel.parkedValueBytes += (long) delta * operation.getPayloadBytes();
    } else if (isAwait()) {
      table.getTaker(session.getId()).subscribe(channel).addAwaitCount(delta);
    }
  }

  /** Returns whether this is a write that does not wait for room. */
  boolean isOffer() {
    return operation instanceof Operation.Offer
        || (operation instanceof Operation.Reserve reserve && !reserve.canPark());
  }

  boolean hasValue() {
    return operation.isPut() || operation instanceof Operation.Offer;
  }

  /** Returns the values that this request puts. */
  List<byte[]> listValues() {
    if (operation instanceof Operation.Put put) {
      return List.of(put.value());
    } else if (operation instanceof Operation.Offer offer) {
      return List.of(offer.value());
    }
    return operation instanceof Operation.PutAll put ? put.values() : List.of();
  }

  private boolean isAwait() {
    return operation instanceof Operation.AwaitNotice;
  }

  private Set<ParkedRequest> getQueue() {
    if (isAwait()) {
      return channel.parkedAwaits;
    }
    return operation instanceof Operation.CloseChannel
        ? channel.parkedCloses
        : channel.parkedWrites;
  }
}
