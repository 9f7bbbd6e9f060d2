package lockstep.shard.topic;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import lockstep.invariant.Invariants;
import lockstep.protocol.ChannelStatistics;
import lockstep.protocol.ObjectName;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.shard.channel.ArrivalTimes;
import lockstep.shard.channel.Channel;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.channel.FeedChannels;
import lockstep.storage.LostRange;
import lockstep.storage.TopicBlock;
import lockstep.wire.FormatVersion;
import org.jspecify.annotations.Nullable;

/**
 * The position of one subscription in one partition. The values before it are acknowledged, or are
 * in its <i>window</i>: an ordinary channel, which does all the rest. The window is filled only
 * while it has a taker, and only up to {@link TopicLayout#windowBytes}.
 */
public final class Feed {
  /** The heap that a value takes in a channel, besides its bytes. */
  private static final int VALUE_OVERHEAD_BYTES = 128;

  /** A window whose values are all held grows to this multiple of its size. */
  private static final int HELD_WINDOW_MULTIPLE = 4;

  private static final int MARKS_PER_SEGMENT = 8;

  /** The values of one refill share a time, and were put within their age divided by this. */
  private static final int AGE_PER_REFILL_SPAN = 22;

  /** The values from id {@code firstId} on have offsets from {@code firstOffset} on. */
  record Mark(long firstId, long firstOffset) {}

  record Image(
      ObjectName name,
      long nextOffset,
      int position,
      long nextMillis,
      long seekMillis,
      long droppedCount,
      List<Mark> marks,
      long unmarkedBytes,
      long highestDeliveredId) {}

  /** The blocks of a segment that start from {@code position} and before {@code endPosition}. */
  public record Range(long segmentId, int position, int endPosition) {}

  final ObjectName name;
  final PutTimes putTimes = new PutTimes();
  private final ObjectName subscriptionName;
  private final PartitionLog log;
  private final TopicLayout layout;
  private final FeedChannels channels;
  private final IntSupplier version;

  /** Null while the feed is lagged: values that it needed have been deleted. */
  private @Nullable Channel window;

  /** The first value that has not entered the window. */
  private long nextOffset;

  /** Unless that value is in the tail, the position of its block or an earlier one in its file. */
  private int position;

  /** Unless that value is in the tail, about the time at which it was put. */
  private long nextMillis;

  /** The values before the first one from this time on are skipped. It is 0 once that is found. */
  private long seekMillis;

  /** The unacknowledged values that were dropped with the window of a lagged feed. */
  private long droppedCount;

  /** They bound the offset of the oldest unacknowledged value from below. */
  private final List<Mark> marks = new ArrayList<>();

  private long unmarkedBytes;

  Feed(
      ObjectName name,
      PartitionLog log,
      TopicLayout layout,
      FeedChannels channels,
      IntSupplier version) {
    this.version = version;
    this.name = name;
    subscriptionName = TopicName.getSubscriptionName(name);
    this.log = log;
    this.layout = layout;
    this.channels = channels;
  }

  public ObjectName getName() {
    return name;
  }

  public ObjectName getSubscriptionName() {
    return subscriptionName;
  }

  public TopicLayout getLayout() {
    return layout;
  }

  /** Returns null while the feed is lagged. Each seek makes a new channel. */
  public @Nullable Channel getWindow() {
    return window;
  }

  /** Returns the count of the values that a lagged feed has missed. */
  public long countMissedValues() {
    return window != null ? 0 : droppedCount + log.getStartOffset() - nextOffset;
  }

  /** Returns the count of the retained values that have not entered the window. */
  public long countUnfedValues() {
    return log.getEndOffset() - Math.max(nextOffset, log.getStartOffset());
  }

  /** Returns about the size of the retained values from the oldest unacknowledged one on. */
  public long estimateLagBytes() {
    boolean hasValues = window != null && window.countAllValues() > 0;
    return log.countBytesFrom(hasValues ? marks.get(0).firstOffset() : nextOffset);
  }

  /** Returns the statistics of the window, with the values that have not entered it as buffered. */
  public ChannelStatistics createStatistics(ChannelTable channelTable, long nowMillis) {
    ChannelStatistics statistics =
        window == null
            ? new ChannelStatistics(0, 0, 0, 0, 0)
            : channelTable.createStatistics(window);
    long oldestMillis =
        window == null || statistics.bufferedCount() == 0
            ? getUnfedMillis()
            : findPutMillis(FeedChannels.findOldestBufferedId(window));
    return statistics.addStatistics(
        new ChannelStatistics(
            (int) Math.min(countUnfedValues(), Integer.MAX_VALUE),
            0,
            0,
            0,
            Math.max(0, nowMillis - oldestMillis)));
  }

  /** Returns when a value of the window was put at the latest, or {@link Long#MAX_VALUE}. */
  public long findPutMillis(long valueId) {
    return Math.min(putTimes.findMillis(valueId), getUnfedMillis());
  }

  /** Returns when the first value after the window was put, or {@link Long#MAX_VALUE}. */
  private long getUnfedMillis() {
    if (nextOffset < log.tailOffset) {
      return nextMillis;
    }
    long index = nextOffset - log.tailOffset;
    return index < log.tailMillis.size() ? log.tailMillis.getLong((int) index) : Long.MAX_VALUE;
  }

  /** Returns whether the feed has not found the value that it was sought to. */
  public boolean isSeeking() {
    return seekMillis != 0;
  }

  /** Returns the heap that the values of the window take. */
  public long countWindowBytes() {
    return window == null
        ? 0
        : window.getByteCount() + VALUE_OVERHEAD_BYTES * window.countAllValues();
  }

  /** Returns how many more bytes the window accepts. A refill's first value may exceed them. */
  private long countRoomBytes() {
    if (window == null) {
      return 0;
    }
    long roomBytes = layout.windowBytes() - countWindowBytes();
    boolean hasOnlyHeldValues = FeedChannels.countUnheldValues(window) == 0;
    return hasOnlyHeldValues
        ? Math.min(
            layout.windowBytes(), roomBytes + (HELD_WINDOW_MULTIPLE - 1L) * layout.windowBytes())
        : roomBytes;
  }

  /** Returns whether a refill would be large enough to be worth a command, or is needed. */
  public boolean needsRefill() {
    if (window == null || nextOffset == log.getEndOffset()) {
      return false;
    }
    long roomBytes = countRoomBytes();
    return roomBytes > (window.hasQueuedValue() ? layout.windowBytes() / 2 : 0);
  }

  /** Returns the blocks with the next values, or null if those are in the tail. */
  public @Nullable Range findNextRange() {
    if (nextOffset >= log.tailOffset) {
      return null;
    }
    Segment segment = log.findSegment(nextOffset);
    long endPosition = position + Math.max(1, countRoomBytes());
    return new Range(segment.id(), position, (int) Math.min(endPosition, segment.fileBytes()));
  }

  /**
   * Returns the command that continues this feed with {@code blocks} of {@link #findNextRange}.
   * Only its first value may exceed {@code maxBytes}. During a seek it only skips values. If {@link
   * #nextMillis} does not suit the next value, it only corrects that.
   */
  public TopicCommand.FeedFromFile createRefill(
      List<TopicBlock> blocks, long maxBytes, long nowMillis) {
    long maxSpanMillis =
        Math.max(ArrivalTimes.RESOLUTION_MILLIS, (nowMillis - nextMillis) / AGE_PER_REFILL_SPAN);
    List<byte[]> values = new ArrayList<>();
    long roomBytes = Math.min(maxBytes, countRoomBytes());
    long offset = nextOffset;
    long millis = nextMillis;
    int nextPosition = position;
    for (TopicBlock block : blocks) {
      if (block.isFiller() && block.firstOffset() > offset) {
        // The values of a refill are consecutive.
        return values.isEmpty()
            ? createSkip(block)
            : new TopicCommand.FeedFromFile(name, values, offset, nextPosition, millis);
      }
      Invariants.checkOrder("the first offset of a block", block.firstOffset(), "the next", offset);
      for (long index = offset - block.firstOffset(); index < block.values().size(); index++) {
        millis = block.timesMillis()[(int) index];
        byte[] value = block.values().get((int) index);
        if (isSeeking()
            ? millis >= seekMillis
            : (Math.abs(millis - nextMillis) > maxSpanMillis
                || !acceptsValue(roomBytes, value, values.isEmpty()))) {
          return new TopicCommand.FeedFromFile(name, values, offset, nextPosition, millis);
        } else if (!isSeeking()) {
          values.add(value);
          roomBytes -= VALUE_OVERHEAD_BYTES + value.length;
        }
        offset++;
      }
      nextPosition = block.position() + block.byteCount();
    }
    return new TopicCommand.FeedFromFile(name, values, offset, nextPosition, millis);
  }

  /** Returns the command that passes the dropped values of {@code filler}. */
  private TopicCommand.FeedFromFile createSkip(TopicBlock filler) {
    long millis = nextMillis;
    if (isSeeking()) {
      boolean endsSegment = log.findSegment(nextOffset).endOffset() == filler.firstOffset();
      millis = endsSegment ? seekMillis : seekMillis - 1;
    }
    return new TopicCommand.FeedFromFile(
        name, List.of(), filler.firstOffset(), filler.position(), millis);
  }

  private static boolean acceptsValue(long roomBytes, byte[] value, boolean mayExceedRoom) {
    return roomBytes >= (mayExceedRoom ? 1 : VALUE_OVERHEAD_BYTES + value.length);
  }

  void feedFromFile(TopicCommand.FeedFromFile refill) {
    Channel channel = requireNonNull(window, "window");
    boolean endsSegment = log.findSegment(nextOffset).endOffset() == refill.endOffset();
    long firstOffset = refill.endOffset() - refill.values().size();
    if (firstOffset > nextOffset) {
      addRewindBarrier(channel);
    }
    nextOffset = firstOffset;
    for (byte[] value : refill.values()) {
      feedValue(channel, value, nextMillis);
    }
    position = endsSegment ? 0 : refill.nextPosition();
    nextMillis = refill.nextMillis();
    seekMillis = nextMillis < seekMillis ? seekMillis : 0;
    channels.settleChannel(channel);
  }

  /**
   * Fills the window from the tail, if that has the next value.
   *
   * @param isRefill whether the leader has found room in its budget for a value of any size
   */
  void feedFromTail(boolean isRefill) {
    Channel channel = window;
    long roomBytes = countRoomBytes();
    if (channel == null || nextOffset < log.tailOffset || roomBytes <= 0) {
      return;
    }
    long firstOffset = nextOffset;
    while (nextOffset < log.getEndOffset()) {
      byte[] value = log.tail.get((int) (nextOffset - log.tailOffset));
      if (!acceptsValue(roomBytes, value, isRefill && nextOffset == firstOffset)) {
        break;
      }
      feedValue(channel, value, getUnfedMillis());
      roomBytes -= VALUE_OVERHEAD_BYTES + value.length;
    }
    channels.settleChannel(channel);
  }

  private void feedValue(Channel channel, byte[] value, long putMillis) {
    if (putTimes.needsRange(putMillis) && version.getAsInt() >= FormatVersion.VERSION_5) {
      putTimes.addRange(
          channels.getNextId(), putMillis, () -> FeedChannels.findLowestValueId(channel));
    }
    if (unmarkedBytes >= layout.segmentBytes() / MARKS_PER_SEGMENT) {
      marks.subList(0, findMarkIndex(channel)).clear();
      addMark();
    }
    unmarkedBytes += PartitionLog.countBytes(value);
    nextOffset++;
    channels.appendValue(channel, value);
  }

  /** Returns whether the window has values after its last delivery, and the log still has all. */
  public boolean canRewind() {
    long count = window == null ? 0 : FeedChannels.countUndeliveredValues(window);
    return count > 0
        && nextOffset - count >= log.getStartOffset()
        && !hasRewindBarrier(requireNonNull(window));
  }

  /**
   * A rewind counts values, so it must not pass dropped ones. Two marks with one id are a barrier,
   * which holds until the values before it are acknowledged.
   */
  private void addRewindBarrier(Channel channel) {
    if (channel.countAllValues() > 0) {
      addMark();
      addMark();
    }
  }

  private boolean hasRewindBarrier(Channel channel) {
    for (int index = findMarkIndex(channel) + 2; index < marks.size(); index++) {
      if (marks.get(index).firstId() == marks.get(index - 1).firstId()) {
        return true;
      }
    }
    return false;
  }

  void rewindWindow(long millis) {
    Channel channel = requireNonNull(window, "window");
    nextOffset -= FeedChannels.countUndeliveredValues(channel);
    position = 0;
    nextMillis = millis;
    marks.removeIf(mark -> mark.firstOffset() >= nextOffset);
    addMark();
    channels.dropUndeliveredValues(channel);
  }

  private void addMark() {
    marks.add(new Mark(channels.getNextId(), nextOffset));
    unmarkedBytes = 0;
  }

  /** Returns the index of the last mark that precedes every value of {@code channel}. */
  private int findMarkIndex(Channel channel) {
    long lowestId = FeedChannels.findLowestValueId(channel);
    int index = 0;
    while (index + 1 < marks.size() && marks.get(index + 1).firstId() <= lowestId) {
      index++;
    }
    return index;
  }

  /** Returns an offset before which the subscription needs no value. It scans the window. */
  long findAcknowledgedOffset() {
    return window == null || window.countAllValues() == 0
        ? nextOffset
        : marks.get(findMarkIndex(window)).firstOffset();
  }

  /** Follows the move of values from the tail to {@code block}. */
  void handleSealed(TopicBlock block) {
    long index = nextOffset - block.firstOffset();
    if (index >= 0 && index < block.values().size()) {
      position = block.position();
      nextMillis = block.timesMillis()[(int) index];
    }
  }

  /** Follows a deletion of values. A feed that needed one of them ends until its next seek. */
  void handleDeletion() {
    if (window != null && nextOffset < log.getStartOffset()) {
      droppedCount = window.countAllValues();
      deleteWindow();
    }
  }

  /**
   * Follows the drop of {@code range}. A feed that needed one of its values ends until its next
   * seek, and retains all others meanwhile.
   */
  void handleDrop(LostRange range) {
    long missedCount = range.endOffset() - Math.max(nextOffset, range.firstOffset());
    if (window == null) {
      droppedCount += Math.max(0, missedCount);
    } else if (missedCount > 0) {
      long trimmedCount = log.getStartOffset() - findAcknowledgedOffset();
      droppedCount = missedCount + Math.max(0, Math.min(window.countAllValues(), trimmedCount));
      nextOffset = log.getStartOffset();
      deleteWindow();
    } else {
      addRewindBarrier(window);
      position = 0;
    }
  }

  /** A transaction that had claimed a delivery before the feed became lagged has committed. */
  void handleLateAcknowledgement() {
    droppedCount = Math.max(0, droppedCount - 1);
  }

  void deleteWindow() {
    putTimes.clear();
    Channel deleted = window;
    window = null;
    if (deleted != null) {
      channels.deleteChannel(deleted);
    }
  }

  /** Continues in a new window, with the first value that was put from {@code startMillis} on. */
  void seek(long startMillis) {
    deleteWindow();
    window = channels.createChannel(name);
    droppedCount = 0;
    position = 0;
    Segment first =
        log.segments.stream()
            .filter(segment -> segment.lastMillis() >= startMillis)
            .findFirst()
            .orElse(null);
    if (first != null) {
      nextOffset = first.firstOffset();
      nextMillis = Math.max(first.firstMillis(), startMillis);
      seekMillis = first.firstMillis() < startMillis ? startMillis : 0;
    } else {
      int index = startMillis == TopicRequest.LATEST ? log.tail.size() : 0;
      while (index < log.tailMillis.size() && log.tailMillis.getLong(index) < startMillis) {
        index++;
      }
      nextOffset = log.tailOffset + index;
      seekMillis = 0;
    }
    marks.clear();
    addMark();
  }

  Image createImage() {
    return new Image(
        name,
        nextOffset,
        position,
        nextMillis,
        seekMillis,
        droppedCount,
        List.copyOf(marks),
        unmarkedBytes,
        window == null ? 0 : FeedChannels.getHighestDeliveredId(window));
  }

  void restore(Image image) {
    window = channels.findChannel(name);
    nextOffset = image.nextOffset();
    position = image.position();
    nextMillis = image.nextMillis();
    seekMillis = image.seekMillis();
    droppedCount = image.droppedCount();
    marks.addAll(image.marks());
    unmarkedBytes = image.unmarkedBytes();
    if (window != null) {
      FeedChannels.setHighestDeliveredId(window, image.highestDeliveredId());
    }
  }
}
