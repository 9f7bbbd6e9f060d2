package lockstep.client.core;

import java.util.List;
import lockstep.client.session.CommandQueue;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ServerMessage;

/** A linearizable read. */
final class Read extends Query {
  private final ReadHandler handler;
  final ObjectName name;

  Read(CommandQueue commands, ObjectName name, long timeoutNanos, ReadHandler handler) {
    super(commands, timeoutNanos, handler);
    this.name = name;
    this.handler = handler;
  }

  @Override
  List<ObjectName> listKeys(Router router) {
    return List.of(name);
  }

  @Override
  ShardClient selectShard(Router router) {
    return router.selectReadShard(name);
  }

  @Override
  ClientMessage.Query createMessage(int shard, long readId, CommitReceipt receipt, long now) {
    long sentMillis = computeSentMillis(now);
    return new ClientMessage.Read(
        shard, readId, receipt, sentMillis, computeRemainingMillis(now), failsFast, name);
  }

  @Override
  void complete(ServerMessage reply) {
    commands.complete(this, () -> handler.handleObject(((ServerMessage.ReadReply) reply).object()));
  }
}
