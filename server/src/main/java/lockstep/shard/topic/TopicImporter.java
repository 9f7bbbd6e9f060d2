package lockstep.shard.topic;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import lockstep.protocol.ObjectName;
import lockstep.shard.channel.ChannelImporter;

/** Copies the parts of topics to a shard with other ids. Offsets and file positions stay. */
public final class TopicImporter {
  private TopicImporter() {}

  /**
   * Copies the descriptors and partitions of {@code source} that satisfy {@code filter}. Returns
   * the new id of each copied segment by its old id.
   *
   * @param channels has imported the windows of those partitions
   */
  public static Map<Long, Long> importTopics(
      TopicTable source,
      Predicate<ObjectName> filter,
      TopicTable target,
      ChannelImporter channels) {
    source.descriptors.forEach(
        (name, settings) -> {
          if (filter.test(name)) {
            target.descriptors.put(name, settings);
          }
        });
    target.catalog.importEntries(source.catalog, filter);
    Map<Long, Long> segmentIds = new HashMap<>();
    for (Partition partition : source.getPartitions()) {
      if (filter.test(partition.name)) {
        Partition.Image image = partition.createImage();
        target.restorePartition(
            new Partition.Image(
                image.name(),
                channels.takeId(),
                image.settings(),
                image.layout(),
                mapLog(image.log(), target, segmentIds),
                image.feeds().stream().map(feed -> mapFeed(feed, channels)).toList()));
        for (Feed feed : partition.feeds) {
          target
              .getOrAddFeed(feed.name)
              .putTimes
              .restore(feed.putTimes.createImage().mapIds(channels::mapId));
        }
      }
    }
    return segmentIds;
  }

  private static PartitionLog.Image mapLog(
      PartitionLog.Image log, TopicTable target, Map<Long, Long> segmentIds) {
    List<Segment> segments = new ArrayList<>();
    for (Segment segment : log.segments()) {
      long id = target.takeSegmentId();
      segmentIds.put(segment.id(), id);
      segments.add(
          new Segment(
              id,
              segment.firstOffset(),
              segment.endOffset(),
              segment.firstByteOffset(),
              segment.fileBytes(),
              segment.firstMillis(),
              segment.lastMillis()));
    }
    return new PartitionLog.Image(
        segments,
        log.isLastSegmentOpen(),
        log.tailOffset(),
        log.tailByteOffset(),
        log.tail(),
        log.tailMillis());
  }

  private static Feed.Image mapFeed(Feed.Image feed, ChannelImporter channels) {
    return new Feed.Image(
        feed.name(),
        feed.nextOffset(),
        feed.position(),
        feed.nextMillis(),
        feed.seekMillis(),
        feed.droppedCount(),
        feed.marks().stream()
            .map(mark -> new Feed.Mark(channels.mapId(mark.firstId()), mark.firstOffset()))
            .toList(),
        feed.unmarkedBytes(),
        channels.mapId(feed.highestDeliveredId() + 1) - 1);
  }
}
