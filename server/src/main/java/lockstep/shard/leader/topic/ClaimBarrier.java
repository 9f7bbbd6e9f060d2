package lockstep.shard.leader.topic;

import lockstep.protocol.ObjectName;

/** Orders the changes of partitions and feeds among the transactions of other shards. */
public interface ClaimBarrier {
  /**
   * Returns false if the partition or feed {@code name} may be created or deleted now. Otherwise
   * {@code retry} runs once the claims on it have ended, and new ones are refused until then.
   */
  boolean deferChange(ObjectName name, Runnable retry);

  /** Runs {@code task} once the present claims on {@code partition} have appended their puts. */
  void awaitPuts(ObjectName partition, Runnable task);
}
