package lockstep.client.core;

import java.util.List;
import lockstep.client.session.CommandQueue;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ServerMessage;

/** A linearizable read, or a read of a snapshot. */
final class Read extends Query {
  private final ReadHandler handler;
  final ObjectName name;
  final long cutId;

  Read(CommandQueue commands, ObjectName name, long timeoutNanos, ReadHandler handler) {
    this(commands, name, ClientMessage.Query.NO_CUT, timeoutNanos, handler);
  }

  Read(CommandQueue commands, ObjectName name, long cutId, long timeoutNanos, ReadHandler handler) {
    super(commands, timeoutNanos, handler);
    this.name = name;
    this.cutId = cutId;
    this.handler = handler;
  }

  boolean isLive() {
    return cutId == ClientMessage.Query.NO_CUT;
  }

  @Override
  List<ObjectName> listKeys(Router router) {
    return isLive() ? List.of(name) : List.of();
  }

  @Override
  ShardClient selectShard(Router router) {
    return isLive() ? router.selectReadShard(name) : router.getShard(name);
  }

  @Override
  ClientMessage.Query createMessage(int shard, long readId, CommitReceipt receipt, long now) {
    long sentMillis = computeSentMillis(now);
    return new ClientMessage.Read(
        shard, readId, receipt, sentMillis, computeRemainingMillis(now), failsFast, name, cutId);
  }

  @Override
  void complete(ServerMessage reply) {
    commands.complete(this, () -> handler.handleObject(((ServerMessage.ReadReply) reply).object()));
  }
}
