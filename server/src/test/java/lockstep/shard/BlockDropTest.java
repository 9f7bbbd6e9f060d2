package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import lockstep.protocol.Envelope;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.shard.topic.Feed;
import lockstep.shard.topic.Segment;
import lockstep.shard.topic.TopicLayout;
import lockstep.storage.LostRange;
import lockstep.storage.TopicBlock;
import lockstep.time.Timeouts;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscription gets every value around dropped blocks, once and in order. */
class BlockDropTest {
  private static final int VALUE_COUNT = 200;
  private static final TopicName TOPIC = TopicName.ofTopic("events", 1);

  private final ShardFixture fixture =
      new ShardFixture(
          1, new ShardOptions(Timeouts.DEFAULTS, 1024, new TopicLayout(64, 256, 1024, 64_000)));
  private final TestShard shard = fixture.shards.get(0);
  private final TestClient client = fixture.connect(0);
  private final ObjectName feed = TOPIC.toSubscription("reader").listFeeds().get(0);
  private final List<Long> putTimesMillis = new ArrayList<>();
  private final List<Long> retained =
      new ArrayList<>(LongStream.range(0, VALUE_COUNT).boxed().toList());

  @BeforeEach
  void putValues() {
    TopicSettings settings =
        new TopicSettings(1, TopicSettings.DEFAULT_RETENTION_MILLIS, TopicSettings.UNLIMITED_BYTES);
    client.call(
        new Operation.UseTopic(
            TOPIC.listPartitions().get(0), new TopicRequest.CreatePartition(settings)));
    seek(new TopicRequest.Subscribe(TopicRequest.EARLIEST));
    for (int offset = 0; offset < VALUE_COUNT; offset++) {
      putTimesMillis.add(shard.topicFiles.currentTimeMillis());
      client.put(TopicName.createKeyName(TOPIC.toObjectName(), 1), "" + offset, 0, null);
      fixture.advanceTime(Duration.ofMillis(200));
    }
  }

  private void raiseVersion() {
    fixture.clusterVersion = FormatVersion.VERSION_5;
    fixture.advanceTime(Duration.ofSeconds(1));
  }

  private void seek(TopicRequest request) {
    assertThat(client.call(new Operation.UseTopic(feed, request))).isEqualTo(new Result.Done());
  }

  private void settle() {
    do {
      fixture.settle();
    } while (shard.topicFiles.finishReads());
  }

  private Segment getSegment(int index) {
    return shard.copyCommittedState().createSummary().partitions().get(0).segments().get(index);
  }

  /** Drops one block. A negative {@code blockIndex} counts from the end of the segment. */
  private LostRange dropBlock(int segmentIndex, int blockIndex) {
    Segment segment = getSegment(segmentIndex);
    List<TopicBlock> blocks = new ArrayList<>();
    shard.topicFiles.readBlocks(
        new Feed.Range(segment.id(), 0, segment.fileBytes()), blocks::addAll);
    settle();
    TopicBlock block = blocks.get(Math.floorMod(blockIndex, blocks.size()));
    LostRange range =
        new LostRange(
            segment.id(),
            block.position(),
            block.position() + block.byteCount(),
            block.firstOffset(),
            block.firstOffset() + block.values().size());
    shard.runInput(() -> shard.leader.dropBlocks(range, /* isDryRun= */ false));
    settle();
    fixture.checkReplicas();
    retained.removeIf(offset -> offset >= range.firstOffset() && offset < range.endOffset());
    return range;
  }

  private List<Long> pollOffsets(int maxCount) {
    List<Long> offsets = new ArrayList<>();
    while (offsets.size() < maxCount) {
      long poll = client.send(new Operation.Poll(feed));
      settle();
      if (!(client.results.get(poll) instanceof Result.Taken taken)) {
        break;
      }
      offsets.add(Long.valueOf(new String(Envelope.unwrapValue(taken.delivery().value()), UTF_8)));
      client.call(new Operation.Ack(taken.delivery().id()));
    }
    return offsets;
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 0", "1, 1", "1, -1"})
  void aSeekToAnyInstantGetsExactlyTheLaterIntactValues(int segmentIndex, int blockIndex) {
    raiseVersion();
    LostRange range = dropBlock(segmentIndex, blockIndex);
    assertThat(pollOffsets(1)).as("a lagged feed").isEmpty();

    for (long start = 0; start < range.endOffset() + 30; start += 5) {
      long startOffset = start;
      seek(new TopicRequest.Seek(putTimesMillis.get((int) start)));
      assertThat(pollOffsets(VALUE_COUNT))
          .isEqualTo(retained.stream().filter(offset -> offset >= startOffset).toList());
    }
  }

  /** The window has values from both sides of the gap, or those of the gap, when it is rewound. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIdleWindowLosesNoValue(boolean isFedBeforeDrop) {
    raiseVersion();
    List<Long> expected = List.copyOf(retained);
    if (!isFedBeforeDrop) {
      dropBlock(0, 1);
      seek(new TopicRequest.Seek(TopicRequest.EARLIEST));
      expected = retained;
    }
    client.demand(feed, 1);
    settle();
    client.call(new Operation.Ack(client.deliveries.get(0).id()));
    if (isFedBeforeDrop) {
      dropBlock(0, 1);
    }
    fixture.advanceTime(Duration.ofSeconds(32));
    fixture.checkReplicas();

    assertThat(pollOffsets(VALUE_COUNT)).isEqualTo(expected.subList(1, expected.size()));
  }

  @Test
  void version4DropsTheSegmentAndTheEarlierOnes() {
    long endOffset = getSegment(1).endOffset();
    dropBlock(1, 1);
    seek(new TopicRequest.Seek(TopicRequest.EARLIEST));

    assertThat(pollOffsets(VALUE_COUNT))
        .isEqualTo(LongStream.range(endOffset, VALUE_COUNT).boxed().toList());
  }
}
