package lockstep.client.core;

import java.util.List;
import lockstep.client.session.CommandQueue;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ServerMessage;

/** The read of one page of a scan. */
final class PageRead extends Query {
  private final PageRequest request;
  private final PageHandler handler;

  PageRead(CommandQueue commands, PageRequest request, long timeoutNanos, PageHandler handler) {
    super(commands, timeoutNanos, handler);
    this.request = request;
    this.handler = handler;
  }

  @Override
  List<ObjectName> listKeys(Router router) {
    if (request.cutId() != ClientMessage.Query.NO_CUT) {
      return List.of();
    }
    return router.unfinishedCalls.listKeys(
        name -> name.hasPrefix(request.prefix()) && router.getShard(name).index == request.shard());
  }

  @Override
  ShardClient selectShard(Router router) {
    return router.getShards().get(request.shard());
  }

  @Override
  ClientMessage.Query createMessage(int shard, long readId, CommitReceipt receipt, long now) {
    return new ClientMessage.Scan(
        shard,
        readId,
        receipt,
        computeSentMillis(now),
        computeRemainingMillis(now),
        failsFast,
        request.prefix(),
        request.cursor(),
        request.includesValues(),
        request.cutId());
  }

  @Override
  void complete(ServerMessage reply) {
    commands.complete(this, () -> handler.handlePage(((ServerMessage.ScanReply) reply).page()));
  }
}
