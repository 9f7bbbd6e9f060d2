package lockstep.client.core;

import java.util.List;
import lockstep.client.session.CommandQueue;
import lockstep.client.session.FailureHandler;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ServerMessage;

/** A read or a page of a scan. It changes nothing, so it is sent again to each new leader. */
abstract class Query extends RoutedCommand {
  final CommandQueue commands;
  final boolean failsFast;
  private final FailureHandler failureHandler;

  Query(CommandQueue commands, long timeoutNanos, FailureHandler failureHandler) {
    super(timeoutNanos);
    this.commands = commands;
    this.failureHandler = failureHandler;
    failsFast = failureHandler.failsFast();
  }

  /** Returns the keys whose unfinished calls this query must follow. */
  abstract List<ObjectName> listKeys(Router router);

  abstract ShardClient selectShard(Router router);

  abstract ClientMessage.Query createMessage(
      int shard, long readId, CommitReceipt receipt, long now);

  /** Completes this query with {@code reply}, which answers {@link #createMessage}. */
  abstract void complete(ServerMessage reply);

  @Override
  protected final boolean expectsPromptResult() {
    return true;
  }

  @Override
  final void start(Router router) {
    router.unfinishedCalls.followCalls(
        this,
        listKeys(router),
        /* canDiscoverKeys= */ false,
        failsFast,
        () -> submitToShard(router));
  }

  final void submitToShard(Router router) {
    submitTo(selectShard(router));
  }

  final void submitTo(ShardClient shard) {
    if (!failsFast || !shard.tryRefuse(this)) {
      shard.submitRead(this);
    }
  }

  @Override
  public final void fail(RequestFailure failure) {
    commands.complete(this, () -> failureHandler.handleFailure(failure));
  }
}
