package lockstep.client.core;

import java.util.List;
import lockstep.client.session.CommandQueue;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;

/**
 * Waits until this client's watches of one object have the events of all earlier commits and calls.
 */
final class WatchBarrier extends RoutedCommand {
  final ObjectName name;
  private final CommandQueue commands;
  private final ResultHandler handler;

  /** The version that the watches must reach; 0 until the shard has reported it. */
  long targetVersion;

  WatchBarrier(CommandQueue commands, ObjectName name, long timeoutNanos, ResultHandler handler) {
    super(timeoutNanos);
    this.commands = commands;
    this.name = name;
    this.handler = handler;
  }

  @Override
  void start(Router router) {
    router.unfinishedCalls.followCalls(
        this,
        List.of(name),
        /* canDiscoverKeys= */ false,
        /* failsFast= */ false,
        () -> router.getShard(name).getSession().watches.addBarrier(this));
  }

  void complete() {
    commands.complete(this, () -> handler.handleResult(new Result.Done()));
  }

  @Override
  public void fail(RequestFailure failure) {
    commands.complete(this, () -> handler.handleFailure(failure));
  }
}
