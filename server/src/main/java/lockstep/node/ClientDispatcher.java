package lockstep.node;

import java.util.Objects;
import lockstep.exchange.Outbox;
import lockstep.gateway.ForwardedClients;
import lockstep.memory.MemoryBudget;
import lockstep.protocol.ClientMessage;
import lockstep.replica.Leadership;
import lockstep.replica.ShardHost;
import lockstep.shard.ClientEndpoint;

/** Connects the clients that gateways forward to one loop with that loop's shards. */
record ClientDispatcher(ShardLoop loop, ShardLoops loops) implements ForwardedClients.Host {
  @Override
  public int getIndex() {
    return loop.getIndex();
  }

  @Override
  public int getOwnNodeId() {
    return loop.getServices().directory().getOwnNodeId();
  }

  @Override
  public Outbox getOutbox() {
    return loop.getOutbox();
  }

  @Override
  public MemoryBudget getMemory() {
    return loop.getServices().memory();
  }

  @Override
  public long nanoTime() {
    return loop.nanoTime();
  }

  @Override
  public long readClock() {
    return loop.readClock();
  }

  @Override
  public boolean hasInput() {
    return loop.hasInput();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    loop.schedule(delayNanos, task);
  }

  @Override
  public boolean dispatch(ClientEndpoint client, ClientMessage.ShardMessage message) {
    ShardHost host = loops.getHost(message.shard());
    loop.getMeter().startWork(message.shard());
    host.handleClientMessage(client, message);
    Leadership leadership = host.getLeadership();
    return leadership == null || leadership.getWaitingInputCount() == 0;
  }

  @Override
  public void runAfterWaitingInputs(int shard, Runnable task) {
    Objects.requireNonNull(loops.getHost(shard).getLeadership()).runAfterWaitingInputs(task);
  }
}
