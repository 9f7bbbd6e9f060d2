package lockstep.client.core;

import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import org.jspecify.annotations.Nullable;

/** A linearizable read. It changes nothing, so it is sent again to each new leader. */
final class Read extends Command {
  private final CommandQueue commands;
  private final ReadHandler handler;
  final ObjectName name;

  Read(CommandQueue commands, ObjectName name, long timeoutNanos, ReadHandler handler) {
    super(timeoutNanos);
    this.commands = commands;
    this.name = name;
    this.handler = handler;
  }

  @Override
  boolean expectsPromptResult() {
    return true;
  }

  @Override
  void start(Router router) {
    router.getShard(name).submitRead(this);
  }

  void complete(@Nullable StoredObject object) {
    commands.complete(this, () -> handler.handleObject(object));
  }

  @Override
  void fail(RequestFailure failure) {
    commands.complete(this, () -> handler.handleFailure(failure));
  }
}
