package lockstep.simulation.cluster;

import java.util.List;
import lockstep.memory.MemoryAccount;
import lockstep.shard.CopySummary;
import lockstep.shard.LeaderContext;
import lockstep.shard.ShardLeader;
import lockstep.shard.ShardStatistics;
import lockstep.shard.StateMachine;
import lockstep.storage.LostRange;
import lockstep.storage.TopicBlock;

/** Passes every call to another state machine. A subclass overrides those that it observes. */
public abstract class ForwardingStateMachine implements StateMachine {
  protected final StateMachine delegate;

  protected ForwardingStateMachine(StateMachine delegate) {
    this.delegate = delegate;
  }

  @Override
  public void applyEntry(long index, byte[] entry) {
    delegate.applyEntry(index, entry);
  }

  @Override
  public Snapshot captureSnapshot() {
    return delegate.captureSnapshot();
  }

  @Override
  public ShardLeader startLeading(LeaderContext context) {
    return delegate.startLeading(context);
  }

  @Override
  public void preloadBundles() {
    delegate.preloadBundles();
  }

  @Override
  public ShardStatistics getStatistics() {
    return delegate.getStatistics();
  }

  @Override
  public void limitCuts(MemoryAccount account, long limitBytes) {
    delegate.limitCuts(account, limitBytes);
  }

  @Override
  public void startEpoch(int epoch) {
    delegate.startEpoch(epoch);
  }

  @Override
  public int findHighestEpoch() {
    return delegate.findHighestEpoch();
  }

  @Override
  public List<TopicBlock> takeSealedBlocks() {
    return delegate.takeSealedBlocks();
  }

  @Override
  public void dropBlocks(LostRange range, int clusterVersion) {
    delegate.dropBlocks(range, clusterVersion);
  }

  @Override
  public void markStateLost() {
    delegate.markStateLost();
  }

  @Override
  public CopySummary createSummary() {
    return delegate.createSummary();
  }
}
