package lockstep.shard.leader.topic;

import lockstep.shard.TopicContext;
import lockstep.shard.leader.term.Term;
import lockstep.shard.state.Command;
import lockstep.shard.topic.Partition;
import lockstep.shard.topic.TopicCommand;
import lockstep.shard.topic.TopicTable;

/** Deletes the old values of a shard's partitions. */
final class TopicTrimmer {
  private final Term term;
  private final TopicTable table;

  TopicTrimmer(Term term, TopicTable table) {
    this.term = term;
    this.table = table;
  }

  /** Requires that every value is stamped. */
  void trimPartitions() {
    TopicContext context = term.context.getTopicContext();
    boolean evictsSegments = context.findPressure(term.shard) != null;
    for (Partition partition : table.getPartitions()) {
      boolean needsRoom = term.quotas.isNearlyFull(partition.getName());
      long offset =
          partition.findRetainedOffset(context.currentTimeMillis(), evictsSegments || needsRoom);
      if (needsRoom && offset == partition.getStartOffset()) {
        // A small quota can be filled by the tails alone.
        offset = partition.findRetainedOffset(Long.MAX_VALUE, /* evictsSegment= */ true);
      }
      if (offset > partition.getStartOffset()) {
        term.appendCommand(
            new Command.ChangeTopic(new TopicCommand.Trim(partition.getName(), offset)));
      }
    }
  }
}
