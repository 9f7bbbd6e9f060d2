package lockstep.client.core;

import lockstep.client.session.ClientCommand;

/** A command that finds its shard by itself. */
abstract class RoutedCommand extends ClientCommand {
  RoutedCommand(long timeoutNanos) {
    super(timeoutNanos);
  }

  /** Runs on the loop, once the shard count is known. */
  abstract void start(Router router);
}
