package lockstep.shard.topic;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntSupplier;
import lockstep.protocol.ObjectName;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicSettings;
import lockstep.shard.channel.FeedChannels;
import lockstep.shard.channel.PutTargets;
import lockstep.shard.session.SessionTable;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.storage.LostRange;
import lockstep.storage.SegmentManifest;
import lockstep.storage.TopicBlock;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/** The descriptors, partitions and feeds of the topics on a shard. */
public final class TopicTable implements PutTargets {
  /** The most partitions on one shard, and the most descriptors. */
  public static final int MAX_PARTITIONS = 1024;

  /**
   * The tails of a shard hold about this many full blocks: with more partitions they are smaller.
   */
  private static final int TAIL_BLOCK_COUNT = 32;

  private static final int MAX_BLOCK_DIVISOR = 8;
  private static final int SEGMENT_HEAP_BYTES = 128;
  private static final int TAIL_VALUE_HEAP_BYTES = 24;
  private static final int NAME_HEAP_BYTES = 1024;

  private record DescriptorImage(ObjectName name, TopicSettings settings) {}

  private static final Codec<Long> ID_CODEC = Codec.of(Long.class);
  private static final Codec<DescriptorImage> DESCRIPTOR_CODEC = Codec.of(DescriptorImage.class);
  private static final Codec<PutTimes.Image> PUT_TIMES_CODEC = Codec.of(PutTimes.Image.class);
  private static final Codec<Partition.Image> PARTITION_CODEC = Codec.of(Partition.Image.class);

  public final TopicCatalog catalog;

  final Map<ObjectName, TopicSettings> descriptors = new LinkedHashMap<>();
  private final FeedChannels channels;
  private final IntSupplier version;
  private final Map<ObjectName, Partition> partitions = new LinkedHashMap<>();
  private final Map<ObjectName, Feed> feeds = new HashMap<>();

  /** The partitions with values that have no time. */
  private final List<Partition> unstampedPartitions = new ArrayList<>();

  /** An output, and no part of the state. */
  private final Queue<TopicBlock> sealedBlocks = new ConcurrentLinkedQueue<>();

  private long lastSegmentId;

  public TopicTable(FeedChannels channels, SessionTable sessions, IntSupplier version) {
    this.version = version;
    this.channels = channels;
    catalog = new TopicCatalog(sessions);
  }

  public @Nullable TopicSettings findDescriptor(ObjectName name) {
    return descriptors.get(name);
  }

  public @Nullable Partition findPartition(ObjectName name) {
    return partitions.get(name);
  }

  /** Returns the partition of {@code name} if that is a key, and otherwise null. */
  public @Nullable Partition findPartitionOf(ObjectName name) {
    return TopicName.findKind(name) == TopicName.Kind.KEY
        ? partitions.get(TopicName.getPartitionName(name))
        : null;
  }

  public @Nullable Feed findFeed(ObjectName name) {
    return feeds.get(name);
  }

  public Collection<Partition> getPartitions() {
    return partitions.values();
  }

  /** Returns the feeds in an order that differs between replicas. */
  public Collection<Feed> getFeeds() {
    return feeds.values();
  }

  public int getDescriptorCount() {
    return descriptors.size();
  }

  public boolean hasUnstampedValues() {
    return !unstampedPartitions.isEmpty();
  }

  @Override
  public long findTargetId(ObjectName name) {
    Partition partition = findPartitionOf(name);
    return partition == null ? 0 : partition.id;
  }

  @Override
  public void putValue(ObjectName name, long targetId, byte[] value) {
    Partition partition = findPartitionOf(name);
    if (partition != null && partition.id == targetId) {
      appendValue(partition, value);
    }
  }

  @Override
  public void handleLateAcknowledgement(ObjectName channel) {
    Feed feed = feeds.get(channel);
    if (feed != null) {
      feed.handleLateAcknowledgement();
    }
  }

  void appendValue(Partition partition, byte[] value) {
    if (partition.log.tailMillis.size() == partition.log.tail.size()) {
      unstampedPartitions.add(partition);
    }
    partition.appendValue(value);
  }

  void createPartition(ObjectName name, TopicSettings settings, TopicLayout layout) {
    partitions.put(name, new Partition(name, channels.takeId(), settings, layout));
  }

  Feed getOrAddFeed(ObjectName name) {
    Feed feed = feeds.get(name);
    if (feed == null) {
      Partition partition = getPartitionOfFeed(name);
      feed = new Feed(name, partition.log, partition.layout, channels, version);
      partition.feeds.add(feed);
      feeds.put(name, feed);
    }
    return feed;
  }

  private Partition getPartitionOfFeed(ObjectName name) {
    return requireNonNull(partitions.get(TopicName.getPartitionName(name)), "partition");
  }

  void deleteName(ObjectName name) {
    descriptors.remove(name);
    catalog.generations.remove(name);
    Feed feed = feeds.remove(name);
    if (feed != null) {
      getPartitionOfFeed(name).feeds.remove(feed);
      feed.deleteWindow();
    }
    Partition partition = partitions.get(name);
    if (partition != null) {
      List.copyOf(partition.feeds).forEach(deleted -> deleteName(deleted.name));
      partitions.remove(name);
      unstampedPartitions.remove(partition);
    }
  }

  void stampValues(long nowMillis) {
    // The order decides the ids of segments, and a snapshot does not keep it.
    unstampedPartitions.sort(Comparator.comparingLong(partition -> partition.id));
    for (Partition partition : unstampedPartitions) {
      partition.log.stampValues(nowMillis);
      int blockBytes = computeBlockBytes(partition.layout);
      while (partition.log.tailBytes >= blockBytes) {
        TopicBlock block =
            partition.log.sealBlock(blockBytes, partition.layout, this::takeSegmentId);
        partition.feeds.forEach(feed -> feed.handleSealed(block));
        sealedBlocks.add(block);
      }
    }
    unstampedPartitions.clear();
  }

  long takeSegmentId() {
    return ++lastSegmentId;
  }

  /** Returns the size that the values of a block reach with the one that completes it. */
  private int computeBlockBytes(TopicLayout layout) {
    int divisor = Math.min(1 + (partitions.size() - 1) / TAIL_BLOCK_COUNT, MAX_BLOCK_DIVISOR);
    int paddedBytes = layout.blockBytes() / divisor;
    int alignedBytes = paddedBytes / layout.alignmentBytes() * layout.alignmentBytes();
    return alignedBytes > 0 ? alignedBytes - TopicBlock.HEADER_BYTES : Math.max(1, paddedBytes);
  }

  /** Returns the blocks that were sealed since the last call. Thread-safe. */
  public List<TopicBlock> takeSealedBlocks() {
    if (sealedBlocks.isEmpty()) {
      return List.of();
    }
    List<TopicBlock> blocks = new ArrayList<>();
    for (TopicBlock block = sealedBlocks.poll(); block != null; block = sealedBlocks.poll()) {
      blocks.add(block);
    }
    return blocks;
  }

  /**
   * Ends the open segments, and skips the ids up to {@code id}, which a lost history may have used.
   */
  public void advanceSegmentIds(long id) {
    partitions.values().forEach(partition -> partition.log.isLastSegmentOpen = false);
    if (!partitions.isEmpty() || lastSegmentId > 0) {
      lastSegmentId = Math.max(lastSegmentId, id);
    }
  }

  /** Deletes a segment that no replica has intact, and the earlier ones of its partition. */
  public void dropSegment(long segmentId) {
    SegmentDrop drop = planDrop(segmentId);
    if (drop != null) {
      drop.createCommand().applyTo(this);
    }
  }

  /** Applies the {@link BlockDrop} of {@code range}, if its segment is retained. */
  public void dropBlocks(LostRange range) {
    BlockDrop drop = BlockDrop.plan(this, range);
    if (drop != null) {
      sealedBlocks.addAll(drop.dropValues());
    }
  }

  /** Returns what {@link #dropSegment} deletes, or null if the segment is not retained. */
  public @Nullable SegmentDrop planDrop(long segmentId) {
    for (Partition partition : partitions.values()) {
      for (Segment segment : partition.log.segments) {
        if (segment.id() == segmentId) {
          return new SegmentDrop(partition.name, partition.getStartOffset(), segment.endOffset());
        }
      }
    }
    return null;
  }

  public SegmentManifest createManifest() {
    return new SegmentManifest(
        lastSegmentId,
        partitions.values().stream()
            .flatMap(partition -> partition.log.segments.stream())
            .map(segment -> new SegmentManifest.Extent(segment.id(), segment.fileBytes()))
            .sorted(Comparator.comparingLong(SegmentManifest.Extent::segmentId))
            .toList());
  }

  /** Returns the heap of everything but the windows, which count as channels. */
  public long estimateHeapBytes() {
    long heapBytes =
        (long) NAME_HEAP_BYTES * (descriptors.size() + partitions.size() + feeds.size());
    for (Partition partition : partitions.values()) {
      heapBytes +=
          partition.log.tailBytes
              + (long) TAIL_VALUE_HEAP_BYTES * partition.log.tail.size()
              + (long) SEGMENT_HEAP_BYTES * partition.log.segments.size();
    }
    return heapBytes;
  }

  public TopicUsage measureUsage() {
    long fileBytes = 0;
    long unacknowledgedBytes = 0;
    Feed laggingFeed = null;
    long lagBytes = 0;
    for (Partition partition : partitions.values()) {
      fileBytes += partition.log.fileBytes;
      long neededBytes = 0;
      for (Feed feed : partition.feeds) {
        long byteCount = feed.estimateLagBytes();
        neededBytes = Math.max(neededBytes, byteCount);
        if (laggingFeed == null || byteCount > lagBytes) {
          laggingFeed = feed;
          lagBytes = byteCount;
        }
      }
      unacknowledgedBytes += Math.min(neededBytes, partition.log.fileBytes);
    }
    return new TopicUsage(
        fileBytes, unacknowledgedBytes, laggingFeed == null ? null : laggingFeed.name, lagBytes);
  }

  public void capture(SnapshotWriter snapshot) {
    snapshot.add(ID_CODEC, lastSegmentId);
    snapshot.addAll(
        DESCRIPTOR_CODEC,
        descriptors.entrySet().stream()
            .map(entry -> new DescriptorImage(entry.getKey(), entry.getValue()))
            .toList());
    snapshot.addAll(
        PARTITION_CODEC, partitions.values().stream().map(Partition::createImage).toList());
  }

  /** Fills this empty table, whose channels have been restored. */
  public void restore(SnapshotReader snapshot) throws IOException {
    lastSegmentId = snapshot.read(ID_CODEC);
    for (DescriptorImage image : snapshot.readAll(DESCRIPTOR_CODEC)) {
      descriptors.put(image.name(), image.settings());
    }
    snapshot.readAll(PARTITION_CODEC).forEach(this::restorePartition);
  }

  /** Adds what version 5 stores of the feeds, in the order of {@link #capture}. */
  public void capturePutTimes(SnapshotWriter snapshot) {
    snapshot.addAll(
        PUT_TIMES_CODEC,
        listOrderedFeeds().stream().map(feed -> feed.putTimes.createImage()).toList());
  }

  public void restorePutTimes(SnapshotReader snapshot) throws IOException {
    Iterator<PutTimes.Image> images = snapshot.readAll(PUT_TIMES_CODEC).iterator();
    listOrderedFeeds().forEach(feed -> feed.putTimes.restore(images.next()));
  }

  private List<Feed> listOrderedFeeds() {
    return partitions.values().stream().flatMap(partition -> partition.feeds.stream()).toList();
  }

  /** Adds the partition of {@code image}, whose windows exist. */
  void restorePartition(Partition.Image image) {
    Partition partition = new Partition(image.name(), image.id(), image.settings(), image.layout());
    partitions.put(image.name(), partition);
    partition.log.restore(image.log());
    image.feeds().forEach(feed -> getOrAddFeed(feed.name()).restore(feed));
    if (partition.log.tailMillis.size() < partition.log.tail.size()) {
      unstampedPartitions.add(partition);
    }
  }
}
