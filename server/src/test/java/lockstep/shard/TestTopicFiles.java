package lockstep.shard;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lockstep.memory.EvictionTable;
import lockstep.memory.TopicPressure;
import lockstep.shard.topic.Feed;
import lockstep.storage.TopicBlock;
import org.jspecify.annotations.Nullable;

/** The segment files of a {@link TestShard}. A read ends only when the test finishes it. */
final class TestTopicFiles implements TopicContext {
  private final ShardFixture fixture;
  private final Supplier<List<TopicBlock>> blockSource;
  private final Map<List<Long>, TopicBlock.Encoded> blocks = new HashMap<>();
  private final ArrayDeque<Runnable> reads = new ArrayDeque<>();
  @Nullable TopicPressure pressure;

  /** While this is set, each pause of a catch-up lasts until the test runs its task. */
  boolean isCatchUpRateExhausted;

  final ArrayDeque<Runnable> pauseEnds = new ArrayDeque<>();

  TestTopicFiles(ShardFixture fixture, Supplier<List<TopicBlock>> blockSource) {
    this.fixture = fixture;
    this.blockSource = blockSource;
  }

  /** Follows a commit. */
  void storeBlocks() {
    for (TopicBlock block : blockSource.get()) {
      blocks.put(List.of(block.segmentId(), (long) block.position()), block.encode());
    }
  }

  /** Returns whether a read was waiting. */
  boolean finishReads() {
    int count = reads.size();
    for (int index = 0; index < count; index++) {
      reads.remove().run();
    }
    return count > 0;
  }

  @Override
  public long currentTimeMillis() {
    return 1_000_000_000_000L + TimeUnit.NANOSECONDS.toMillis(fixture.nowNanos);
  }

  @Override
  public long getExpiryMillis() {
    return currentTimeMillis();
  }

  @Override
  public EvictionTable getEvictionTable() {
    return fixture.evictions;
  }

  @Override
  public void readBlocks(Feed.Range range, Consumer<List<TopicBlock>> onRead) {
    reads.add(
        () -> {
          List<TopicBlock> found = new ArrayList<>();
          for (long position = range.position(); position < range.endPosition(); ) {
            TopicBlock.Encoded block =
                requireNonNull(blocks.get(List.of(range.segmentId(), position)));
            found.add(block.decode());
            position = block.getEndPosition();
          }
          onRead.accept(found);
        });
  }

  @Override
  public void paceCatchUp(long bytes, Runnable onAllowed) {
    (isCatchUpRateExhausted ? pauseEnds : reads).add(onAllowed);
  }

  @Override
  public @Nullable TopicPressure findPressure(int shard) {
    return pressure;
  }
}
