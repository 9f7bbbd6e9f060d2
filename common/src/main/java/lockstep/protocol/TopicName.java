package lockstep.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The parts of an {@link ObjectName} that refers to a topic or to a part of one. Such a name starts
 * with a byte that UTF-8 lacks and with its shard hash, so no application can spell it.
 *
 * <p>Partition {@code p} has the {@code p}th of equal ranges of key hashes, and its shard hash lies
 * in that range. So if the partition count is a multiple of the shard count, a key that is a handle
 * selects a partition on the shard of its own name.
 *
 * @param partitionCount 1 for a descriptor. It keeps a handle from using a later topic of the same
 *     name that maps keys differently
 * @param partition 0 for the kinds that refer to no single partition
 * @param subscription empty for the kinds that refer to no subscription
 */
public record TopicName(
    Kind kind, String topic, int partitionCount, int partition, String subscription) {
  public static final int MAX_PARTITIONS = 256;

  /** The largest UTF-8 size of the name of a topic, and of that of a subscription. */
  public static final int MAX_PART_BYTES = 200;

  static final byte PREFIX = (byte) 0xFF;
  static final int KIND_OFFSET = 1 + Integer.BYTES;
  private static final int COUNT_OFFSET = KIND_OFFSET + 1;
  private static final int PARTITION_OFFSET = COUNT_OFFSET + 1;
  private static final int LENGTH_OFFSET = PARTITION_OFFSET + 1;
  static final int HEADER_BYTES = LENGTH_OFFSET + 1;
  private static final Kind[] KINDS = Kind.values();

  /** What a name refers to. The order is part of the disk format. */
  public enum Kind {
    /** The record that decides the settings of a topic. */
    DESCRIPTOR,
    /** The handle of a topic. */
    TOPIC,
    PARTITION,
    /** The target of the puts with one key. It ends with the hash of that key. */
    KEY,
    /** The handle of a subscription. */
    SUBSCRIPTION,
    /** The channel through which one partition delivers to one subscription. */
    FEED
  }

  public TopicName {
    requirePart("topic", topic);
    if (kind == Kind.SUBSCRIPTION || kind == Kind.FEED) {
      requirePart("subscription", subscription);
    }
    TopicSettings.requirePartitionCount(partitionCount);
  }

  private static void requirePart(String subject, String part) {
    int byteCount = part.getBytes(UTF_8).length;
    if (byteCount == 0 || byteCount > MAX_PART_BYTES) {
      throw new IllegalArgumentException(
          "the name of a %s has 1 to %d bytes, not %d"
              .formatted(subject, MAX_PART_BYTES, byteCount));
    }
    var unused = ObjectName.of(part);
  }

  /** Returns the name of the handle of {@code topic}. */
  public static TopicName ofTopic(String topic, int partitionCount) {
    return new TopicName(Kind.TOPIC, topic, partitionCount, 0, "");
  }

  /** Returns the kind of {@code name}, or null unless it has the layout of a topic name. */
  public static @Nullable Kind findKind(ObjectName name) {
    if (!name.isTopicName()) {
      return null;
    }
    byte[] bytes = name.getBytes();
    int ordinal = bytes[KIND_OFFSET] & 0xFF;
    return ordinal < KINDS.length && getTopicEnd(bytes) <= bytes.length ? KINDS[ordinal] : null;
  }

  /** Returns whether {@code name} is that of the handle of a topic. */
  public static boolean isTopic(ObjectName name) {
    return findKind(name) == Kind.TOPIC;
  }

  /** Returns whether {@code name} is that of the handle of a subscription. */
  public static boolean isSubscription(ObjectName name) {
    return findKind(name) == Kind.SUBSCRIPTION;
  }

  /** Returns null unless {@code name} is one that this class creates. A key loses its hash. */
  public static @Nullable TopicName parse(ObjectName name) {
    Kind kind = findKind(name);
    if (kind == null) {
      return null;
    }
    byte[] bytes = name.getBytes();
    int topicEnd = getTopicEnd(bytes);
    boolean hasSubscription = kind == Kind.SUBSCRIPTION || kind == Kind.FEED;
    try {
      TopicName parsed =
          new TopicName(
              kind,
              new String(bytes, HEADER_BYTES, topicEnd - HEADER_BYTES, UTF_8),
              getPartitionCount(bytes),
              bytes[PARTITION_OFFSET] & 0xFF,
              hasSubscription ? new String(bytes, topicEnd, bytes.length - topicEnd, UTF_8) : "");
      return parsed.partition < parsed.partitionCount
              && (kind == Kind.KEY || parsed.toObjectName().equals(name))
          ? parsed
          : null;
    } catch (IllegalArgumentException malformed) {
      return null;
    }
  }

  public TopicName toDescriptor() {
    return new TopicName(Kind.DESCRIPTOR, topic, 1, 0, "");
  }

  public TopicName toPartition(int index) {
    return new TopicName(Kind.PARTITION, topic, partitionCount, index, "");
  }

  public TopicName toSubscription(String name) {
    return new TopicName(Kind.SUBSCRIPTION, topic, partitionCount, 0, name);
  }

  public List<ObjectName> listPartitions() {
    return IntStream.range(0, partitionCount)
        .mapToObj(index -> toPartition(index).toObjectName())
        .toList();
  }

  /** Returns the feed of this subscription on each partition. */
  public List<ObjectName> listFeeds() {
    return IntStream.range(0, partitionCount)
        .mapToObj(
            index ->
                new TopicName(Kind.FEED, topic, partitionCount, index, subscription).toObjectName())
        .toList();
  }

  public ObjectName toObjectName() {
    byte[] topicBytes = topic.getBytes(UTF_8);
    byte[] suffix = subscription.getBytes(UTF_8);
    byte[] bytes = new byte[HEADER_BYTES + topicBytes.length + suffix.length];
    bytes[COUNT_OFFSET] = (byte) (partitionCount - 1);
    bytes[LENGTH_OFFSET] = (byte) topicBytes.length;
    ByteBuffer.wrap(bytes).position(HEADER_BYTES).put(topicBytes).put(suffix);
    return finishName(bytes, kind, partition);
  }

  /**
   * Returns the target of a put on the handle {@code topic}.
   *
   * @param keyHash equal for equal keys. Its high half selects the partition
   */
  public static ObjectName createKeyName(ObjectName topic, long keyHash) {
    byte[] bytes = Arrays.copyOf(topic.getBytes(), topic.getBytes().length + Long.BYTES);
    ByteBuffer.wrap(bytes).putLong(bytes.length - Long.BYTES, keyHash);
    long partition = ((keyHash >>> Integer.SIZE) * getPartitionCount(bytes)) >>> Integer.SIZE;
    return finishName(bytes, Kind.KEY, (int) partition);
  }

  /** Returns the hash of a key that is the handle named {@code name}. */
  public static long computeKeyHash(ObjectName name) {
    return ((long) name.getShardHash() << Integer.SIZE) | Integer.toUnsignedLong(name.hashCode());
  }

  /** Returns the name of the partition of {@code name}, which is a key or a feed. */
  public static ObjectName getPartitionName(ObjectName name) {
    byte[] bytes = Arrays.copyOf(name.getBytes(), getTopicEnd(name.getBytes()));
    bytes[KIND_OFFSET] = (byte) Kind.PARTITION.ordinal();
    return new ObjectName(bytes);
  }

  /**
   * Returns the descriptor of the partition {@code part}, or the first feed of its subscription.
   */
  public static ObjectName getCoordinatorName(ObjectName part) {
    return findKind(part) == Kind.FEED
        ? finishName(part.getBytes().clone(), Kind.FEED, 0)
        : ofTopic(new String(getOwnerBytes(part), UTF_8), 1).toDescriptor().toObjectName();
  }

  /** Returns the name of the handle of the subscription of {@code feed}. */
  public static ObjectName getSubscriptionName(ObjectName feed) {
    return finishName(feed.getBytes().clone(), Kind.SUBSCRIPTION, 0);
  }

  /** Returns whether a take from the handle named {@code handle} can use {@code channel}. */
  public static boolean isSource(ObjectName channel, ObjectName handle) {
    if (!isSubscription(handle)) {
      return channel.equals(handle);
    }
    byte[] feed = channel.getBytes();
    byte[] bytes = handle.getBytes();
    return findKind(channel) == Kind.FEED
        && feed[COUNT_OFFSET] == bytes[COUNT_OFFSET]
        && Arrays.equals(feed, LENGTH_OFFSET, feed.length, bytes, LENGTH_OFFSET, bytes.length);
  }

  private static ObjectName finishName(byte[] bytes, Kind kind, int partition) {
    int count = getPartitionCount(bytes);
    long rangeStart = computeRangeStart(partition, count);
    long topicHash = ObjectName.computeHash(bytes, HEADER_BYTES, getTopicEnd(bytes)) >>> 1;
    long shardHash =
        rangeStart + topicHash % (computeRangeStart(partition + 1, count) - rangeStart);
    ByteBuffer.wrap(bytes).put(PREFIX).putInt((int) shardHash).put((byte) kind.ordinal());
    bytes[PARTITION_OFFSET] = (byte) partition;
    return new ObjectName(bytes);
  }

  private static long computeRangeStart(int partition, int partitionCount) {
    return (((long) partition << Integer.SIZE) + partitionCount - 1) / partitionCount;
  }

  private static int getPartitionCount(byte[] bytes) {
    return (bytes[COUNT_OFFSET] & 0xFF) + 1;
  }

  private static int getTopicEnd(byte[] bytes) {
    return HEADER_BYTES + (bytes[LENGTH_OFFSET] & 0xFF);
  }

  /** As {@link #describe()}, for a name that may be no topic name. */
  public static String describe(ObjectName name) {
    TopicName parsed = parse(name);
    return parsed == null ? "channel " + name : parsed.describe();
  }

  /** Returns a noun phrase for messages, as in {@code subscription "billing" of topic "events"}. */
  public String describe() {
    String description = "topic \"" + topic + '"';
    return subscription.isEmpty()
        ? description
        : "subscription \"" + subscription + "\" of " + description;
  }

  /** Returns the text of the name, as in {@code events/billing#3}. */
  @Override
  public String toString() {
    boolean hasPartition = kind == Kind.PARTITION || kind == Kind.KEY || kind == Kind.FEED;
    return topic
        + (subscription.isEmpty() ? "" : "/" + subscription)
        + (hasPartition ? "#" + partition : "");
  }

  /** Returns the UTF-8 name of the topic of {@code name}, or its own bytes if it has none. */
  public static byte[] getOwnerBytes(ObjectName name) {
    byte[] bytes = name.getBytes();
    return findKind(name) == null
        ? bytes
        : Arrays.copyOfRange(bytes, HEADER_BYTES, getTopicEnd(bytes));
  }

  /**
   * Returns {@code topic/subscription} in UTF-8, or null unless {@code name} has a subscription.
   */
  public static byte @Nullable [] findSubscriptionPath(ObjectName name) {
    Kind kind = findKind(name);
    if (kind != Kind.SUBSCRIPTION && kind != Kind.FEED) {
      return null;
    }
    byte[] bytes = name.getBytes();
    int topicEnd = getTopicEnd(bytes);
    return ByteBuffer.allocate(bytes.length - HEADER_BYTES + 1)
        .put(bytes, HEADER_BYTES, topicEnd - HEADER_BYTES)
        .put((byte) '/')
        .put(bytes, topicEnd, bytes.length - topicEnd)
        .array();
  }
}
