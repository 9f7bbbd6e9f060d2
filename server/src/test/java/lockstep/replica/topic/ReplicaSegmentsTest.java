package lockstep.replica.topic;

import static lockstep.replica.context.InlineContexts.createContext;
import static lockstep.replica.context.InlineContexts.createProxy;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.context.ReplicaMessage;
import lockstep.resource.ResourceLevel;
import lockstep.resource.ResourceStatus;
import lockstep.shard.topic.Feed;
import lockstep.shard.topic.TopicUsage;
import lockstep.storage.FileDisk;
import lockstep.storage.SegmentManifest;
import lockstep.storage.SnapshotStore;
import lockstep.storage.TopicBlock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaSegmentsTest {
  private static final int BLOCK_BYTES = 64;
  private static final Feed.Range BLOCK_RANGE = new Feed.Range(1, 0, BLOCK_BYTES);

  @TempDir Path directory;

  /** Returns whether a large state that retains no segment gets a snapshot within 100 ticks. */
  private static boolean needsCheckpointSoon(ReplicaSegments segments) {
    return IntStream.range(0, 100)
        .anyMatch(tick -> segments.measureUsage(TopicUsage.NONE, 1 << 30).needsCheckpoint());
  }

  private static ReplicaContext createEmptyContext(FileDisk disk) {
    SnapshotStore emptyStore =
        createProxy(
            SnapshotStore.class,
            (proxy, method, arguments) -> {
              throw new NoSuchFileException("snapshot");
            });
    return createContext(null, null, emptyStore, disk, null);
  }

  private static ReplicaSegments createSegment(ReplicaContext context) throws IOException {
    ReplicaSegments segments = new ReplicaSegments(0, context);
    segments.writeReplayedBlocks(
        List.of(new TopicBlock(1, 0, BLOCK_BYTES, 0, new long[] {1}, List.of(new byte[1]))));
    return segments;
  }

  private List<Path> listSegmentFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.getFileName().toString().startsWith("topic-")).toList();
    }
  }

  private void damageSegment() throws IOException {
    Files.write(listSegmentFiles().get(0), new byte[BLOCK_BYTES]);
  }

  @Test
  void aDeletedSegmentNeedsACheckpointSoonOnlyIfItIsDamaged() throws IOException {
    try (FileDisk disk = FileDisk.open(directory)) {
      ReplicaSegments segments = createSegment(createEmptyContext(disk));
      assertThat(needsCheckpointSoon(segments)).isFalse();

      damageSegment();
      segments.readBlocks(BLOCK_RANGE, blocks -> {});

      assertThat(needsCheckpointSoon(segments)).isTrue();
      segments.closeFiles();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBlockRequestKeepsADeletedFileOnlyIfTheBlockIsIntact(boolean isDamaged) throws IOException {
    try (FileDisk disk = FileDisk.open(directory)) {
      ReplicaContext context = createEmptyContext(disk);
      ResourceStatus spareDiskStatus =
          new ResourceStatus(
              ResourceLevel.NORMAL,
              1 << 30,
              1 << 30,
              false,
              false,
              Long.MAX_VALUE,
              Map.of(),
              List.of());
      context.getServices().admission().handleSample(spareDiskStatus);
      ReplicaSegments segments = createSegment(context);
      if (isDamaged) {
        damageSegment();
      }

      segments.handleRequest(1, new ReplicaMessage.BlockRequest(0, 1, List.of(BLOCK_RANGE)));
      segments.handlePublished(new SegmentManifest(1, List.of()));
      segments.handleTick();

      assertThat(listSegmentFiles()).hasSize(isDamaged ? 0 : 1);
      segments.closeFiles();
    }
  }
}
