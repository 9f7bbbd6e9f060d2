package lockstep.replica.topic;

import static lockstep.replica.context.InlineContexts.createContext;
import static lockstep.replica.context.InlineContexts.createProxy;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lockstep.shard.topic.Feed;
import lockstep.shard.topic.TopicUsage;
import lockstep.storage.FileDisk;
import lockstep.storage.SnapshotStore;
import lockstep.storage.TopicBlock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaSegmentsTest {
  private static final int BLOCK_BYTES = 64;

  @TempDir Path directory;

  /** Returns whether a large state that retains no segment gets a snapshot within 100 ticks. */
  private static boolean needsCheckpointSoon(ReplicaSegments segments) {
    return IntStream.range(0, 100)
        .anyMatch(tick -> segments.measureUsage(TopicUsage.NONE, 1 << 30).needsCheckpoint());
  }

  @Test
  void aDeletedSegmentNeedsACheckpointSoonOnlyIfItIsDamaged() throws IOException {
    SnapshotStore emptyStore =
        createProxy(
            SnapshotStore.class,
            (proxy, method, arguments) -> {
              throw new NoSuchFileException("snapshot");
            });
    try (FileDisk disk = FileDisk.open(directory)) {
      ReplicaSegments segments =
          new ReplicaSegments(0, createContext(null, null, emptyStore, disk, null));
      segments.writeReplayedBlocks(
          List.of(new TopicBlock(1, 0, BLOCK_BYTES, 0, new long[] {1}, List.of(new byte[1]))));
      assertThat(needsCheckpointSoon(segments)).isFalse();

      try (Stream<Path> files = Files.list(directory)) {
        for (Path file : files.toList()) {
          if (file.getFileName().toString().startsWith("topic-")) {
            Files.write(file, new byte[BLOCK_BYTES]);
          }
        }
      }
      segments.readBlocks(new Feed.Range(1, 0, BLOCK_BYTES), blocks -> {});

      assertThat(needsCheckpointSoon(segments)).isTrue();
      segments.closeFiles();
    }
  }
}
