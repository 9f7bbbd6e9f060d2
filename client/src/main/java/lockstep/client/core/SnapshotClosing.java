package lockstep.client.core;

import java.util.List;
import lockstep.client.session.CommandQueue;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ServerMessage;

/** Frees one shard's part of a snapshot. If it fails, the snapshot's TTL does that. */
final class SnapshotClosing extends Query {
  private final int shardIndex;
  private final long holderId;

  SnapshotClosing(CommandQueue commands, int shardIndex, long holderId, long timeoutNanos) {
    super(commands, timeoutNanos, failure -> {});
    this.shardIndex = shardIndex;
    this.holderId = holderId;
  }

  @Override
  List<ObjectName> listKeys(Router router) {
    return List.of();
  }

  @Override
  ShardClient selectShard(Router router) {
    return router.getShards().get(shardIndex);
  }

  @Override
  ClientMessage.Query createMessage(int shard, long readId, CommitReceipt receipt, long now) {
    long sentMillis = computeSentMillis(now);
    return new ClientMessage.CloseSnapshot(
        shard, readId, receipt, sentMillis, computeRemainingMillis(now), failsFast, holderId);
  }

  @Override
  void complete(ServerMessage reply) {
    commands.complete(this, () -> {});
  }
}
