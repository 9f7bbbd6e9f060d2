package lockstep.shard;

import java.util.List;
import java.util.function.Consumer;
import lockstep.memory.EvictionTable;
import lockstep.memory.TopicPressure;
import lockstep.shard.topic.Feed;
import lockstep.storage.TopicBlock;
import org.jspecify.annotations.Nullable;

/** What the leader of topics needs from its node. */
public interface TopicContext {
  /** Returns the cluster's time since 1970, which new values get and seeks compare with. */
  long currentTimeMillis();

  /** Returns a time since 1970 that has certainly been reached, by which retention ends. */
  long getExpiryMillis();

  EvictionTable getEvictionTable();

  /**
   * Reads {@code range} once its blocks have committed, and calls {@code onRead} on the loop,
   * outside any input. That gets a prefix of the blocks, which is empty while the first awaits its
   * repair.
   */
  void readBlocks(Feed.Range range, Consumer<List<TopicBlock>> onRead);

  /**
   * Charges {@code bytes} to the node's rate for subscriptions that catch up, and runs {@code
   * onAllowed} on the loop, outside any input, when more may follow.
   */
  void paceCatchUp(long bytes, Runnable onAllowed);

  /** Returns how close a node with a replica of {@code shard} is to its budget, or null if far. */
  @Nullable TopicPressure findPressure(int shard);
}
