package lockstep.client.core;

import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import org.jspecify.annotations.Nullable;

/** A linearizable read. It changes nothing, so it is sent again to each new leader. */
final class Read extends ClientCommand {
  private final CommandQueue commands;
  private final ReadHandler handler;
  final ObjectName name;
  final boolean failsFast;

  Read(CommandQueue commands, ObjectName name, long timeoutNanos, ReadHandler handler) {
    super(timeoutNanos);
    this.commands = commands;
    this.name = name;
    this.handler = handler;
    failsFast = handler.failsFast();
  }

  @Override
  boolean expectsPromptResult() {
    return true;
  }

  @Override
  void start(Router router) {
    ShardClient shard = router.getShard(name);
    if (!failsFast || !shard.tryRefuse(this)) {
      shard.submitRead(this);
    }
  }

  ClientMessage createMessage(int shard, long readId, long highestIndex) {
    long now = commands.scheduler.getTime();
    long sentMillis = computeSentMillis(now);
    return new ClientMessage.Read(
        shard, readId, highestIndex, sentMillis, computeRemainingMillis(now), failsFast, name);
  }

  void complete(@Nullable StoredObject object) {
    commands.complete(this, () -> handler.handleObject(object));
  }

  @Override
  void fail(RequestFailure failure) {
    commands.complete(this, () -> handler.handleFailure(failure));
  }
}
