package lockstep.shard.leader.access;

import lockstep.protocol.Operation;
import lockstep.protocol.TopicRequest;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.topic.TopicTable;

/** Tells an operation that creates a channel or a topic from one that opens an existing one. */
public record Creations(ChannelTable channelTable, TopicTable topicTable) {
  boolean isCreation(Operation operation) {
    if (operation instanceof Operation.CreateChannel creation) {
      return channelTable.findChannel(creation.channel()) == null;
    }
    return operation instanceof Operation.UseTopic use
        && ((use.request() instanceof TopicRequest.Open
                && topicTable.findDescriptor(use.channel()) == null)
            || (use.request() instanceof TopicRequest.CreatePartition
                && topicTable.findPartition(use.channel()) == null));
  }
}
