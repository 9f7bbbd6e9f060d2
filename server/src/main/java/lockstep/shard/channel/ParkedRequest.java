package lockstep.shard.channel;

import java.util.Set;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.shard.session.PendingRequest;
import lockstep.shard.session.Session;

/** A put, a reservation, a wait for a value or a close that waits in a channel. */
final class ParkedRequest implements PendingRequest {
  private static final int OVERHEAD_BYTES = 16;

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
    if (operation.isPut()) {
      return OVERHEAD_BYTES + operation.getPayloadBytes();
    }
    return operation.canPark() ? OVERHEAD_BYTES : 0;
  }

  private void leaveQueue() {
    getQueue().remove(this);
    updateCounts(-1);
  }

  private void updateCounts(int delta) {
    if (operation.isPut()) {
      channel.parkedPutCount += delta;
    } else if (isAwait()) {
      table.getTaker(session.getId()).subscribe(channel).addAwaitCount(delta);
    }
  }

  private boolean isAwait() {
    return operation instanceof Operation.AwaitNotice || operation instanceof Operation.AwaitValue;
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
