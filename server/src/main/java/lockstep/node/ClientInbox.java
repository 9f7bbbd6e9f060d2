package lockstep.node;

import java.util.ArrayDeque;
import lockstep.protocol.ClientMessage;
import lockstep.replica.Leadership;
import lockstep.replica.ShardHost;

/**
 * One client's messages for the shards of one loop, in order. After a time slice of work for the
 * client, the loop serves its other connections first. Confined to that loop, unless noted.
 */
final class ClientInbox {
  private record Input(ClientMessage.ShardMessage message, int cost) {}

  private final ClientSession client;
  private final ClientOutput output;
  private final ShardLoop loop;
  private final ShardLoops loops;
  private final ArrayDeque<Input> backlog = new ArrayDeque<>(0);
  private long usedNanos;

  ClientInbox(ClientSession client, ClientOutput output, ShardLoop loop, ShardLoops loops) {
    this.client = client;
    this.output = output;
    this.loop = loop;
    this.loops = loops;
  }

  void addMessage(ClientMessage.ShardMessage message, int cost) {
    if (backlog.isEmpty()) {
      if (canDispatch()) {
        dispatch(message, cost);
        return;
      }
      scheduleBacklog();
    }
    backlog.add(new Input(message, cost));
  }

  private boolean canDispatch() {
    return usedNanos < ShardLoop.TIME_SLICE_NANOS && !(output.isOverloaded() && client.isOpen());
  }

  private void scheduleBacklog() {
    if (output.isOverloaded()) {
      loop.schedule(ClientSession.RETRY_DELAY_NANOS, this::dispatchBacklog);
    } else {
      loop.executeAfterIo(this::dispatchBacklog);
    }
  }

  private void dispatchBacklog() {
    usedNanos = 0;
    while (!backlog.isEmpty() && canDispatch()) {
      Input input = backlog.remove();
      dispatch(input.message(), input.cost());
    }
    if (!backlog.isEmpty()) {
      scheduleBacklog();
    }
  }

  private void dispatch(ClientMessage.ShardMessage message, int cost) {
    long startNanos = loop.nanoTime();
    ShardHost host = loops.getHost(message.shard());
    host.handleClientMessage(client, message);
    usedNanos += loop.readClock() - startNanos;
    Leadership leadership = host.getLeadership();
    if (leadership == null || leadership.getWaitingInputCount() == 0) {
      markHandled(cost);
    } else {
      leadership.runAfterWaitingInputs(() -> markHandled(cost));
    }
  }

  private void markHandled(int cost) {
    client.markHandled(cost);
  }
}
