package lockstep.recovery;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import lockstep.recovery.Resharder.SegmentLocation;
import lockstep.shard.state.ShardState;
import lockstep.shard.topic.TopicTable;
import lockstep.storage.TopicBlock;

/** The first states of a cluster with {@code shardCount} shards that starts from {@code backup}. */
record RestoredShards(BackupFile backup, int shardCount) {
  /** Gets the states in the order of their shards, each after all its blocks. */
  interface Receiver {
    void acceptBlocks(int shard, List<byte[]> blocks) throws IOException;

    void acceptState(ShardState state) throws IOException;
  }

  /** Returns the size of each shard. Throws if one would exceed a limit. */
  List<RestoredSize> measureSizes() throws IOException {
    if (shardCount == backup.shardCount()) {
      return backup.sizesByShard();
    }
    Resharder resharder = new Resharder(shardCount, backup.version());
    Progress progress = new Progress("Planned", shardCount);
    List<RestoredSize> sizesByShard = new ArrayList<>();
    for (int shard = 0; shard < backup.shardCount(); shard++) {
      resharder.addShard(backup.readResolvedState(shard));
      for (ShardState state : resharder.takeCompleteShards()) {
        requireTopicLimit(state);
        sizesByShard.add(RestoredSize.measureState(state));
        progress.countShard();
      }
    }
    return sizesByShard;
  }

  private void requireTopicLimit(ShardState state) throws IOException {
    int count = Math.max(state.topics.getPartitions().size(), state.topics.getDescriptorCount());
    if (count > TopicTable.MAX_PARTITIONS) {
      throw new IOException(
          "with %d shards, shard %d would have %d topics or partitions, and the limit is %d: choose more --shards"
              .formatted(shardCount, state.shard, count, TopicTable.MAX_PARTITIONS));
    }
  }

  void readShards(Receiver receiver) throws IOException {
    Resharder resharder = new Resharder(shardCount, backup.version());
    for (int shard = 0; shard < backup.shardCount(); shard++) {
      if (shardCount == backup.shardCount()) {
        receiver.acceptState(
            readShard(shard, state -> blocks -> sendBlocks(receiver, state.shard, blocks)));
        continue;
      }
      readShard(
          shard,
          state -> {
            Map<Long, SegmentLocation> locations = resharder.addShard(state);
            return blocks ->
                relocateBlocks(blocks, locations)
                    .forEach((target, relocated) -> sendBlocks(receiver, target, relocated));
          });
      for (ShardState state : resharder.takeCompleteShards()) {
        receiver.acceptState(state);
      }
    }
  }

  /** Resolves {@code shard}, and passes its blocks to the result of {@code visitor}. */
  private ShardState readShard(int shard, Function<ShardState, Consumer<List<byte[]>>> visitor)
      throws IOException {
    try {
      return backup.readState(
          shard,
          state -> {
            backup.resolver().resolveState(state);
            return visitor.apply(state);
          });
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }

  private static void sendBlocks(Receiver receiver, int shard, List<byte[]> blocks) {
    try {
      receiver.acceptBlocks(shard, blocks);
    } catch (IOException failure) {
      // The file would otherwise be reported as the cause.
      throw new UncheckedIOException(failure);
    }
  }

  private static Map<Integer, List<byte[]>> relocateBlocks(
      List<byte[]> blocks, Map<Long, SegmentLocation> locations) {
    Map<Integer, List<byte[]>> blocksByShard = new TreeMap<>();
    for (byte[] bytes : blocks) {
      TopicBlock.Encoded block = new TopicBlock.Encoded(bytes);
      SegmentLocation location = requireNonNull(locations.get(block.getSegmentId()), "segment");
      blocksByShard
          .computeIfAbsent(location.shard(), unused -> new ArrayList<>())
          .add(block.withSegmentId(location.segmentId()).bytes());
    }
    return blocksByShard;
  }
}
