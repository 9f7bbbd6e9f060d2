package lockstep.shard.topic;

import static java.util.Objects.requireNonNull;

import java.util.List;
import lockstep.protocol.ObjectName;
import lockstep.protocol.TopicSettings;
import lockstep.storage.LostRange;
import lockstep.wire.Tag;

/** One deterministic change to a {@link TopicTable}. Its leader has checked that it applies. */
public sealed interface TopicCommand {
  void applyTo(TopicTable table);

  /** Decides the settings of a topic. */
  @Tag(0)
  record CreateDescriptor(ObjectName name, TopicSettings settings) implements TopicCommand {
    @Override
    public void applyTo(TopicTable table) {
      table.descriptors.put(name, settings);
    }
  }

  /** Adds an empty partition. */
  @Tag(1)
  record CreatePartition(ObjectName name, TopicSettings settings, TopicLayout layout)
      implements TopicCommand {
    @Override
    public void applyTo(TopicTable table) {
      table.createPartition(name, settings, layout);
    }
  }

  /** Creates a feed unless it exists, and continues it from {@code startMillis}. */
  @Tag(2)
  record Seek(ObjectName feed, long startMillis) implements TopicCommand {
    @Override
    public void applyTo(TopicTable table) {
      table.getOrAddFeed(feed).seek(startMillis);
    }
  }

  /** Removes the descriptor, partition or feed {@code name}. */
  @Tag(3)
  record Delete(ObjectName name) implements TopicCommand {
    @Override
    public void applyTo(TopicTable table) {
      table.deleteName(name);
    }
  }

  /** Appends {@code value} to the partition of {@code key}. */
  @Tag(4)
  record Append(ObjectName key, byte[] value) implements TopicCommand {
    @Override
    public void applyTo(TopicTable table) {
      table.appendValue(requireNonNull(table.findPartitionOf(key), "partition"), value);
    }
  }

  /** Gives the new values the time {@code nowMillis} since 1970, and seals the full blocks. */
  @Tag(5)
  record Stamp(long nowMillis) implements TopicCommand {
    @Override
    public void applyTo(TopicTable table) {
      table.stampValues(nowMillis);
    }
  }

  /** Fills the window of {@code feed} from the tail of its partition. */
  @Tag(6)
  record FeedFromTail(ObjectName feed) implements TopicCommand {
    @Override
    public void applyTo(TopicTable table) {
      requireNonNull(table.findFeed(feed), "feed").feedFromTail(/* isRefill= */ true);
    }
  }

  /**
   * Adds {@code values}, which the leader has read from its files, to the window of {@code feed}.
   * So no replica reads a file in order to apply its log.
   *
   * @param endOffset the offset after the last of the values. A seek skips those before the first
   * @param nextPosition the position of the block with that offset
   * @param nextMillis about the time of the value with that offset
   */
  @Tag(7)
  record FeedFromFile(
      ObjectName feed, List<byte[]> values, long endOffset, int nextPosition, long nextMillis)
      implements TopicCommand {
    @Override
    public void applyTo(TopicTable table) {
      requireNonNull(table.findFeed(feed), "feed").feedFromFile(this);
    }
  }

  /** Deletes the values of {@code partition} before {@code offset}, which is inside no segment. */
  @Tag(8)
  record Trim(ObjectName partition, long offset) implements TopicCommand {
    @Override
    public void applyTo(TopicTable table) {
      requireNonNull(table.findPartition(partition), "partition").deleteBefore(offset);
    }
  }

  /**
   * Removes the values after the last delivered one from the window of {@code feed}, which will
   * read them again.
   *
   * @param nextMillis about the time of the first of them
   */
  @Tag(9)
  record Rewind(ObjectName feed, long nextMillis) implements TopicCommand {
    @Override
    public void applyTo(TopicTable table) {
      requireNonNull(table.findFeed(feed), "feed").rewindWindow(nextMillis);
    }
  }

  /** Decides the settings of a topic, and gives it the next generation. From version 5. */
  @Tag(20)
  record CreateGeneration(ObjectName name, TopicSettings settings) implements TopicCommand {
    @Override
    public void applyTo(TopicTable table) {
      table.descriptors.put(name, settings);
      table.catalog.generations.put(name, ++table.catalog.lastGeneration);
    }
  }

  /** Starts {@code change}, whose request can then no longer be abandoned, or its next step. */
  @Tag(21)
  record StartStep(TopicChange change) implements TopicCommand {
    @Override
    public void applyTo(TopicTable table) {
      table.catalog.putChange(change);
    }
  }

  /** Completes the request of the change of {@code name}. A topic without partitions ends. */
  @Tag(22)
  record FinishChange(ObjectName name) implements TopicCommand {
    @Override
    public void applyTo(TopicTable table) {
      TopicChange change = requireNonNull(table.catalog.findChange(name), "change");
      if (change.step() instanceof PartChange.DeletePartition
          || change.step() instanceof PartChange.ReleasePartition) {
        table.deleteName(name);
      }
      table.catalog.finishChange(change);
    }
  }

  /** Applies {@link PartChange.ReservePartition}. */
  @Tag(23)
  record ReservePartition(ObjectName name) implements TopicCommand {
    @Override
    public void applyTo(TopicTable table) {
      table.catalog.reservedPartitions.add(name);
    }
  }

  /** Applies {@link PartChange.ReleasePartition}. */
  @Tag(24)
  record ReleasePartition(ObjectName name) implements TopicCommand {
    @Override
    public void applyTo(TopicTable table) {
      table.catalog.reservedPartitions.remove(name);
    }
  }

  /** Applies {@link PartChange.CreatePartition}. An existing partition keeps its layout. */
  @Tag(25)
  record SetPartition(ObjectName name, long generation, TopicSettings settings, TopicLayout layout)
      implements TopicCommand {
    @Override
    public void applyTo(TopicTable table) {
      Partition partition = table.findPartition(name);
      if (partition == null) {
        table.createPartition(name, settings, layout);
      } else {
        partition.settings = settings;
      }
      table.catalog.generations.put(name, generation);
      table.catalog.reservedPartitions.remove(name);
    }
  }

  /** Deletes the values of lost blocks: see {@link BlockDrop}. It needs version 5. */
  @Tag(30)
  record DropBlocks(LostRange range) implements TopicCommand {
    @Override
    public void applyTo(TopicTable table) {
      table.dropBlocks(range);
    }
  }
}
