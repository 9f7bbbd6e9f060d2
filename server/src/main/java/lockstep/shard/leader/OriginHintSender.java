package lockstep.shard.leader;

import java.util.List;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.ServerMessage;
import lockstep.shard.ClientEndpoint;

/** Tells clients, for a sample of forwarded transactions, which key the coordinator owns. */
final class OriginHintSender {
  private static final int FORWARDS_PER_HINT = 16;

  private final LeaderLog log;
  private final SessionGateway gateway;
  private long forwardCount;

  OriginHintSender(LeaderLog log, SessionGateway gateway) {
    this.log = log;
    this.gateway = gateway;
  }

  /** Considers {@code message} of {@code client}, which has just been handled. */
  void observeMessage(ClientEndpoint client, ClientMessage.ShardMessage message) {
    if (!(message instanceof ClientMessage.Request request
        && request.operation() instanceof Operation.Transact transact
        && transact.keys().size() > 1)) {
      return;
    }
    LeaderSession session = gateway.findSession(client);
    RunningTransaction transaction =
        session == null ? null : session.findTransaction(request.sequence());
    if (transaction == null
        || transaction.coordinator == log.state.shard
        || ++forwardCount % FORWARDS_PER_HINT != 0) {
      return;
    }
    List<ObjectName> keys = transact.keys();
    for (int index = 0; index < keys.size(); index++) {
      if (keys.get(index).getShard(log.state.shardCount) == transaction.coordinator) {
        log.context.sendToClientImmediately(
            client,
            new ServerMessage.OriginHint(transact.call().bundleId(), keys.get(index), index));
        return;
      }
    }
  }
}
