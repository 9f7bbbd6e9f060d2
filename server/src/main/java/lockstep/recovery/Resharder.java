package lockstep.recovery;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lockstep.protocol.BundleId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ShardMap;
import lockstep.protocol.StoredObject;
import lockstep.shard.access.AccessPolicy;
import lockstep.shard.channel.Channel;
import lockstep.shard.channel.ChannelImporter;
import lockstep.shard.object.ObjectSummary;
import lockstep.shard.object.ObjectWrite;
import lockstep.shard.state.BackupResolver;
import lockstep.shard.state.ShardState;
import lockstep.shard.topic.TopicImporter;

/**
 * Redistributes the {@linkplain BackupResolver resolved} states of a backup over another number of
 * shards. A shard has one range of hashes, so each new shard draws from consecutive old ones, and
 * only the new shards that overlap the current old one are in memory.
 */
public final class Resharder {
  /** The shard and the id that a segment of a topic has afterwards. */
  public record SegmentLocation(int shard, long segmentId) {}

  private final ShardMap shardMap;
  private final int version;
  private final TreeMap<Integer, ShardState> openShards = new TreeMap<>();

  /** The new shards below this have all their content. */
  private int completeCount;

  /** The newest so far. Shard 0 comes first, and running shards exchange any newer one. */
  private AccessPolicy policy = AccessPolicy.EMPTY;

  /** The new states have {@code shardCount} shards and the format {@code version}. */
  public Resharder(int shardCount, int version) {
    shardMap = new ShardMap(shardCount);
    this.version = version;
  }

  /**
   * Adds the content of {@code source}, which follows the shard of the previous call. Returns the
   * new locations of its segments by their old ids.
   */
  public Map<Long, SegmentLocation> addShard(ShardState source) {
    if (source.access.getPolicy().revision() > policy.revision()) {
      policy = source.access.getPolicy();
    }
    int shardCount = shardMap.shardCount();
    int firstShard = source.shard * shardCount / source.shardCount;
    int lastShard = ((source.shard + 1) * shardCount - 1) / source.shardCount;
    long[] valueIds = ChannelImporter.listValueIds(source.channels);
    Map<Long, SegmentLocation> locations = new HashMap<>();
    for (int shard = firstShard; shard <= lastShard; shard++) {
      ShardState target = openShards.computeIfAbsent(shard, this::createState);
      copyChannelsAndTopics(source, valueIds, target)
          .forEach((oldId, id) -> locations.put(oldId, new SegmentLocation(target.shard, id)));
    }
    // In the order of its slots, a table would fill a smaller one in quadratic time.
    source
        .objects
        .captureSummaries()
        .get()
        .map(ObjectSummary::name)
        .sorted(Comparator.comparingInt(ObjectName::hashCode))
        .forEach(name -> copyObject(source, name));
    completeCount = (source.shard + 1) * shardCount / source.shardCount;
    return locations;
  }

  /** Removes and returns the new shards to which no later old shard adds anything, in order. */
  public List<ShardState> takeCompleteShards() {
    Map<Integer, ShardState> completeShards = openShards.headMap(completeCount);
    List<ShardState> states = new ArrayList<>(completeShards.values());
    states.forEach(state -> state.access.setPolicy(policy));
    completeShards.clear();
    return states;
  }

  private ShardState createState(int shard) {
    ShardState state = new ShardState(shard, shardMap.shardCount());
    state.version = version;
    return state;
  }

  private Map<Long, Long> copyChannelsAndTopics(
      ShardState source, long[] valueIds, ShardState target) {
    ChannelImporter importer = new ChannelImporter(source.channels, valueIds, target.channels);
    for (Channel channel : source.channels.getChannels()) {
      if (shardMap.getOwner(channel.getName()) == target.shard) {
        importer.importChannel(channel);
      }
    }
    importer.importUnstartedPuts();
    return TopicImporter.importTopics(
        source.topics, name -> shardMap.getOwner(name) == target.shard, target.topics, importer);
  }

  private void copyObject(ShardState source, ObjectName name) {
    ShardState target = requireNonNull(openShards.get(shardMap.getOwner(name)), "new shard");
    StoredObject object = requireNonNull(source.objects.findObject(name));
    BundleId bundleId = object.findValidatorBundle();
    if (bundleId != null) {
      target.bundles.installBundle(bundleId, source.bundles.getContent(bundleId));
    }
    target.objects.applyWrite(new ObjectWrite.Replace(name, object, /* isValueChanged= */ false));
    target.objects.expiries.setTtl(
        name,
        source.objects.expiries.getRemainingTtl(name, source.channels.delays.getClockMillis()));
  }
}
