package lockstep.replica.topic;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import lockstep.cluster.TransferBudget;
import lockstep.memory.EvictionTable;
import lockstep.memory.TopicPressure;
import lockstep.replica.context.ReplicaContext;
import lockstep.shard.TopicContext;
import lockstep.shard.topic.Feed;
import lockstep.storage.TopicBlock;
import org.jspecify.annotations.Nullable;

/** Gives the leader of topics its clock, its files and the disk budgets. */
public record LeaderTopicContext(
    ReplicaSegments segments, Runnable blockCollector, ReplicaContext context)
    implements TopicContext {
  @Override
  public long currentTimeMillis() {
    return context.currentTimeMillis();
  }

  @Override
  public long getExpiryMillis() {
    return context.getServices().clock().getExpiryMillis();
  }

  @Override
  public EvictionTable getEvictionTable() {
    return context.getServices().evictions();
  }

  @Override
  public void readBlocks(Feed.Range range, Consumer<List<TopicBlock>> onRead) {
    blockCollector.run();
    segments.readBlocks(range, onRead);
  }

  @Override
  public void paceCatchUp(long bytes, Runnable onAllowed) {
    TransferBudget budget = context.getServices().catchUpBudget();
    boolean isOverloaded = context.getMeter().isOverloaded();
    context.schedule(1 + budget.reserveBytes(bytes, isOverloaded, context.nanoTime()), onAllowed);
  }

  @Override
  public @Nullable TopicPressure findPressure(int shard) {
    Map<Integer, TopicPressure> pressures = context.getServices().admission().getTopicPressures();
    return pressures.isEmpty() ? null : pressures.get(shard);
  }
}
