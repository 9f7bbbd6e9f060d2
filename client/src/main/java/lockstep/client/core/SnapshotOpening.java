package lockstep.client.core;

import java.util.List;
import lockstep.client.session.CommandQueue;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ServerMessage;

/** The request for the cut of a snapshot. */
final class SnapshotOpening extends Query {
  private final long holderId;
  private final long ttlMillis;
  private final CutHandler handler;

  SnapshotOpening(
      CommandQueue commands, long holderId, long ttlMillis, long timeoutNanos, CutHandler handler) {
    super(commands, timeoutNanos, handler);
    ClientMessage.OpenSnapshot.checkTtl(ttlMillis);
    this.holderId = holderId;
    this.ttlMillis = ttlMillis;
    this.handler = handler;
  }

  @Override
  List<ObjectName> listKeys(Router router) {
    return router.unfinishedCalls.listKeys(name -> true);
  }

  @Override
  ShardClient selectShard(Router router) {
    return router.getShards().get(ClientMessage.OpenSnapshot.SHARD);
  }

  @Override
  ClientMessage.Query createMessage(int shard, long readId, CommitReceipt receipt, long now) {
    return new ClientMessage.OpenSnapshot(
        readId,
        receipt,
        computeSentMillis(now),
        computeRemainingMillis(now),
        failsFast,
        holderId,
        ttlMillis);
  }

  @Override
  void complete(ServerMessage reply) {
    commands.complete(
        this, () -> handler.handleCut(((ServerMessage.SnapshotOpened) reply).cutId()));
  }
}
