package lockstep.shard.leader.access;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;
import lockstep.shard.ShardStatistics;
import lockstep.shard.access.AccessPolicy.Quota;
import lockstep.shard.access.AccessTable;
import lockstep.shard.access.PrefixIndex;
import lockstep.shard.channel.Channel;
import lockstep.shard.inspection.QuotaUsage;
import lockstep.shard.topic.Partition;
import org.jspecify.annotations.Nullable;

/**
 * Refuses growth under a prefix whose quota is used up. Its estimate of the usage is the sum of
 * this shard's last measurement, the growth that it has admitted since, and what shard 0 last
 * reported of the other shards. Each array has one element per quota.
 */
public final class QuotaGuard {
  /** What an empty channel counts, and what creating a topic needs. */
  public static final int CHANNEL_BYTES = 1024;

  /** The growth that each acknowledgement allows its transaction, so that a backlog can drain. */
  private static final int BYTES_PER_ACKNOWLEDGEMENT = 256;

  /** Such allowances end once the usage exceeds the quota by this fraction. */
  private static final int OVERDRAFT_DIVISOR = 4;

  /** A quota is nearly full once less than this fraction is free. */
  private static final int NEARLY_FULL_DIVISOR = 8;

  /** More than a shard stores between two measurements. */
  private static final long AMPLE_BYTES = 64L << 20;

  /** From this fraction on, the shards measure whether topics must give way. */
  private static final int FILLING_DIVISOR = 4;

  /**
   * This shard's part of a quota that has little room by the estimate.
   *
   * @param evictionBytes the usage above which topics delete their acknowledged values
   * @param estimatedBytes the usage of all shards by which writes are refused
   * @param otherBytes the last measurement without {@code partitions}
   */
  public record FillingQuota(
      String prefix,
      long evictionBytes,
      long estimatedBytes,
      long otherBytes,
      List<Partition> partitions) {}

  private final AccessTable table;
  private final Creations creations;
  private final IntArrayList pendingIndexes = new IntArrayList();
  private List<Quota> quotas = List.of();
  private long[] localBytes = {};
  private long[] localBytesWithoutTopics = {};
  private long[] remoteBytes = {};
  private long[] admittedBytes = {};

  /** The growth of the request that is being checked, at {@link #pendingIndexes}. */
  private long[] pendingBytes = {};

  private Map<String, Long> creditsByPrefix = Map.of();
  private boolean isChecking;

  public QuotaGuard(AccessTable table, Creations creations) {
    this.table = table;
    this.creations = creations;
    adoptQuotas();
  }

  /** Follows each change of the policy. A prefix that keeps a quota keeps its remote usage. */
  public void adoptQuotas() {
    List<String> previousPrefixes = quotas.stream().map(Quota::prefix).toList();
    long[] previousBytes = remoteBytes;
    quotas = table.getPolicy().quotas();
    remoteBytes =
        quotas.stream()
            .mapToInt(quota -> previousPrefixes.indexOf(quota.prefix()))
            .mapToLong(index -> index < 0 ? 0 : previousBytes[index])
            .toArray();
    admittedBytes = new long[quotas.size()];
    pendingBytes = new long[quotas.size()];
    var unused = measureUsage();
  }

  public boolean hasQuotas() {
    return remoteBytes.length > 0;
  }

  /** Returns false while every quota has so much room that no request needs a check. */
  public boolean isChecking() {
    return isChecking;
  }

  private void updateChecking() {
    isChecking = false;
    for (int index = 0; index < quotas.size(); index++) {
      isChecking |= estimateFreeBytes(index) < AMPLE_BYTES || isNearlyFull(index);
    }
  }

  /** Measures this shard's usage, and returns how many channels and partitions it has read. */
  public int measureUsage() {
    localBytes = table.copyObjectBytes();
    Arrays.fill(admittedBytes, 0);
    if (!hasQuotas()) {
      isChecking = false;
      return 0;
    }
    for (Channel channel : creations.channelTable().getChannels()) {
      // The window of a subscription is a copy of values in its partition.
      if (!channel.getName().isTopicName()) {
        addLocalBytes(
            channel.getName(),
            CHANNEL_BYTES
                + channel.getByteCount()
                + channel.getParkedValueBytes()
                + ShardStatistics.VALUE_OVERHEAD_BYTES
                    * (channel.countAllValues() + channel.getParkedWriteCount()));
      }
    }
    localBytesWithoutTopics = localBytes.clone();
    for (Partition partition : creations.topicTable().getPartitions()) {
      addLocalBytes(partition.getName(), partition.countBytes());
    }
    updateChecking();
    return creations.channelTable().getChannelCount()
        + creations.topicTable().getPartitions().size();
  }

  private void addLocalBytes(ObjectName name, long byteCount) {
    for (int index = findQuota(name); index != PrefixIndex.NONE; index = findOuterQuota(index)) {
      localBytes[index] += byteCount;
    }
  }

  /** Returns the last measurement, which nobody may modify. */
  public long[] getLocalBytes() {
    return localBytes;
  }

  /** Returns the last measurement, with the prefixes and the limits. */
  public List<QuotaUsage> listLocalUsages() {
    return IntStream.range(0, quotas.size())
        .mapToObj(
            index ->
                new QuotaUsage(
                    quotas.get(index).prefix(), localBytes[index], quotas.get(index).maxBytes()))
        .toList();
  }

  public void setRemoteBytes(long[] byteCounts) {
    remoteBytes = byteCounts;
    updateChecking();
  }

  /** Returns the room under quota {@code index}, which is negative if that is exceeded. */
  public long estimateFreeBytes(int index) {
    return quotas.get(index).maxBytes()
        - localBytes[index]
        - admittedBytes[index]
        - remoteBytes[index];
  }

  /** Returns whether any quota of {@code name} has little room, or none. */
  public boolean isNearlyFull(ObjectName name) {
    for (int index = isChecking ? findQuota(name) : PrefixIndex.NONE;
        index != PrefixIndex.NONE;
        index = findOuterQuota(index)) {
      if (isNearlyFull(index)) {
        return true;
      }
    }
    return false;
  }

  private boolean isNearlyFull(int index) {
    return estimateFreeBytes(index) <= quotas.get(index).maxBytes() / NEARLY_FULL_DIVISOR;
  }

  public List<FillingQuota> listFillingQuotas() {
    Map<Integer, FillingQuota> quotasByIndex = new LinkedHashMap<>();
    for (int index = 0; index < quotas.size(); index++) {
      long maxBytes = quotas.get(index).maxBytes();
      if (estimateFreeBytes(index) <= maxBytes / FILLING_DIVISOR) {
        quotasByIndex.put(
            index,
            new FillingQuota(
                quotas.get(index).prefix(),
                maxBytes - maxBytes / NEARLY_FULL_DIVISOR,
                maxBytes - estimateFreeBytes(index),
                localBytesWithoutTopics[index],
                new ArrayList<>()));
      }
    }
    if (quotasByIndex.isEmpty()) {
      return List.of();
    }
    for (Partition partition : creations.topicTable().getPartitions()) {
      for (int index = findQuota(partition.getName());
          index != PrefixIndex.NONE;
          index = findOuterQuota(index)) {
        FillingQuota quota = quotasByIndex.get(index);
        if (quota != null) {
          quota.partitions().add(partition);
        }
      }
    }
    return List.copyOf(quotasByIndex.values());
  }

  /** Sets the bytes by which writes may exceed each quota, for values that await their eviction. */
  public void setCredits(Map<String, Long> byteCountsByPrefix) {
    creditsByPrefix = byteCountsByPrefix;
  }

  /** Admits the growth of {@code operation}, or returns why a quota refuses it. */
  public Result.@Nullable Failed admitOperation(
      long sessionId, Operation.ChannelOperation operation) {
    if (!isChecking) {
      return null;
    }
    ObjectName name = operation.channel();
    List<byte[]> values = listAddedValues(operation);
    long valueBytes = countValueBytes(values);
    if (!values.isEmpty()) {
      Channel channel = creations.channelTable().findChannel(name);
      if (name.isTopicName()) {
        addGrowth(name, valueBytes);
      } else if (channel != null && !channel.isClosedFor(sessionId, operation)) {
        // A reservation admits a value of any size, which may also be withheld and drop nothing.
        List<byte[]> droppedValues =
            operation instanceof Operation.Reserve ? List.of() : channel.listDroppedValues(values);
        addGrowth(name, valueBytes - countValueBytes(droppedValues));
      }
    } else if (creations.isCreation(operation)
        && TopicName.findKind(name) != TopicName.Kind.PARTITION) {
      addGrowth(name, CHANNEL_BYTES);
    }
    // Its clause of alts! has already won.
    return admitGrowth(operation instanceof Operation.PutReserved ? valueBytes : 0);
  }

  /** A reservation counts as an empty value. */
  private static List<byte[]> listAddedValues(Operation.ChannelOperation operation) {
    if (operation instanceof Operation.Put put) {
      return List.of(put.value());
    } else if (operation instanceof Operation.PutAll put) {
      return put.values();
    } else if (operation instanceof Operation.PutReserved put) {
      return List.of(put.value());
    } else if (operation instanceof Operation.Offer offer) {
      return List.of(offer.value());
    }
    return operation instanceof Operation.Reserve ? List.of(new byte[0]) : List.of();
  }

  private static long countValueBytes(List<byte[]> values) {
    long byteCount = 0;
    for (byte[] value : values) {
      byteCount += ShardStatistics.VALUE_OVERHEAD_BYTES + (long) value.length;
    }
    return byteCount;
  }

  /** Adds {@code byteCount}, which may be negative, to the growth of the current request. */
  public void addGrowth(ObjectName name, long byteCount) {
    for (int index = byteCount == 0 ? PrefixIndex.NONE : findQuota(name);
        index != PrefixIndex.NONE;
        index = findOuterQuota(index)) {
      if (pendingBytes[index] == 0) {
        pendingIndexes.add(index);
      }
      pendingBytes[index] += byteCount;
    }
  }

  /** Ends the current request, a transaction, and returns why a quota refuses it, or null. */
  public Result.@Nullable Failed admitTransaction(int acknowledgementCount) {
    return admitGrowth((long) BYTES_PER_ACKNOWLEDGEMENT * acknowledgementCount);
  }

  private Result.@Nullable Failed admitGrowth(long allowanceBytes) {
    Result.Failed refusal = null;
    for (int position = 0; position < pendingIndexes.size() && refusal == null; position++) {
      refusal = findRefusal(pendingIndexes.getInt(position), allowanceBytes);
    }
    for (int position = 0; position < pendingIndexes.size(); position++) {
      int index = pendingIndexes.getInt(position);
      admittedBytes[index] += refusal == null ? Math.max(pendingBytes[index], 0) : 0;
      pendingBytes[index] = 0;
    }
    pendingIndexes.clear();
    return refusal;
  }

  private Result.@Nullable Failed findRefusal(int index, long allowanceBytes) {
    Quota quota = quotas.get(index);
    long growthBytes = pendingBytes[index];
    long freeBytes = estimateFreeBytes(index);
    if (growthBytes <= Math.max(freeBytes, 0)
        || growthBytes <= freeBytes + creditsByPrefix.getOrDefault(quota.prefix(), 0L)
        || (growthBytes <= allowanceBytes && -freeBytes <= quota.maxBytes() / OVERDRAFT_DIVISOR)) {
      return null;
    }
    return Result.Failed.createShortage(
        ("the prefix \"%s\" uses about %d bytes of its quota of %d, and cannot grow by %d; delete"
                + " objects, drain channels or subscriptions, or raise it with `lockstep quota`")
            .formatted(
                quota.prefix(), quota.maxBytes() - freeBytes, quota.maxBytes(), growthBytes));
  }

  private int findQuota(ObjectName name) {
    return table.getQuotaPrefixes().findLongest(TopicName.getOwnerBytes(name));
  }

  private int findOuterQuota(int index) {
    return table.getQuotaPrefixes().getParent(index);
  }
}
