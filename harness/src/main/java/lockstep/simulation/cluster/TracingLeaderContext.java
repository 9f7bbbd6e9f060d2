package lockstep.simulation.cluster;

import java.util.Map;
import lockstep.memory.MemoryBudget;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.ServerMessage;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.LeaderContext;
import lockstep.shard.LinkMessage;
import lockstep.shard.ReceiptStatus;
import lockstep.shard.TopicContext;
import lockstep.shard.routing.KeyTable;
import lockstep.simulation.environment.Scheduler;

/** Traces the outputs of a leader when it computes them, which is before they are released. */
record TracingLeaderContext(Scheduler scheduler, String name, LeaderContext delegate)
    implements LeaderContext {
  @Override
  public long nanoTime() {
    return delegate.nanoTime();
  }

  @Override
  public void closeEntry() {
    delegate.closeEntry();
  }

  @Override
  public long getInputWaitNanos() {
    return delegate.getInputWaitNanos();
  }

  @Override
  public long getOpenEntryIndex() {
    return delegate.getOpenEntryIndex();
  }

  @Override
  public long getCommitLatencyNanos() {
    return delegate.getCommitLatencyNanos();
  }

  @Override
  public long getCommitIndex() {
    return delegate.getCommitIndex();
  }

  @Override
  public long getFullyReplicatedIndex() {
    return delegate.getFullyReplicatedIndex();
  }

  @Override
  public CommitReceipt createReceipt(long index) {
    return delegate.createReceipt(index);
  }

  @Override
  public ReceiptStatus checkReceipt(CommitReceipt receipt) {
    return delegate.checkReceipt(receipt);
  }

  @Override
  public long getLastIndex() {
    return delegate.getLastIndex();
  }

  @Override
  public void sendToClient(ClientEndpoint client, ServerMessage message) {
    scheduler.trace(name, "->", client, message);
    delegate.sendToClient(client, message);
  }

  @Override
  public void sendToShard(int shard, LinkMessage message) {
    scheduler.trace(name, "-> shard", shard, message);
    delegate.sendToShard(shard, message);
  }

  @Override
  public int getClusterVersion() {
    return delegate.getClusterVersion();
  }

  @Override
  public long getTerm() {
    return delegate.getTerm();
  }

  @Override
  public void sendToClientImmediately(ClientEndpoint client, ServerMessage message) {
    scheduler.trace(name, "-> immediately", client, message);
    delegate.sendToClientImmediately(client, message);
  }

  @Override
  public void sendToShardImmediately(int shard, LinkMessage message) {
    scheduler.trace(name, "-> immediately shard", shard, message);
    delegate.sendToShardImmediately(shard, message);
  }

  @Override
  public void pauseInputs(long pauseId, long timeoutNanos) {
    delegate.pauseInputs(pauseId, timeoutNanos);
  }

  @Override
  public boolean isShardReachable(int shard) {
    return delegate.isShardReachable(shard);
  }

  @Override
  public void executeForClient(ClientEndpoint client, Runnable task) {
    delegate.executeForClient(client, task);
  }

  @Override
  public boolean isInputSlow() {
    return delegate.isInputSlow();
  }

  @Override
  public void executeSlowCall(Runnable task) {
    delegate.executeSlowCall(task);
  }

  @Override
  public void execute(Runnable task) {
    delegate.execute(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    delegate.schedule(delayNanos, task);
  }

  @Override
  public KeyTable getKeyTable() {
    return delegate.getKeyTable();
  }

  @Override
  public long getBusyNanos() {
    return delegate.getBusyNanos();
  }

  @Override
  public MemoryBudget getMemory() {
    return delegate.getMemory();
  }

  @Override
  public boolean isLogThrottled() {
    return delegate.isLogThrottled();
  }

  @Override
  public Map<Integer, ResourcePressure> getResourcePressures() {
    return delegate.getResourcePressures();
  }

  @Override
  public boolean isInputOverdue() {
    return delegate.isInputOverdue();
  }

  @Override
  public TopicContext getTopicContext() {
    return delegate.getTopicContext();
  }
}
