package lockstep.shard.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import lockstep.shard.machine.ShardStateMachineFactory;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.state.ShardState;
import lockstep.wire.WireReader;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Replays logs that the releases wrote in their simulators and shard tests. A run is a directory
 * {@code NUMBER-SHARD-SHARD_COUNT} with a log and the release's snapshots before and after it. A
 * failure means that a rule or a layout that this package shares has changed.
 */
class LegacyReplayTest {
  private record Run(int shard, int shardCount) {
    LegacyState restoreState(InputStream input) throws IOException {
      SnapshotReader snapshot = new SnapshotReader(input);
      LegacyState state = new LegacyState(new ShardState(shard, shardCount));
      state.restoreTables(snapshot, snapshot.readHeader(shard, shardCount));
      return state;
    }

    byte[] convertSnapshot(InputStream input) throws IOException {
      ShardState state = ShardStateMachineFactory.readState(shard, shardCount, input);
      return state.captureSnapshot().openStream().readAllBytes();
    }
  }

  private static InputStream openFile(Path file) throws IOException {
    return new ByteArrayInputStream(Files.readAllBytes(file));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void replayReachesTheStateOfTheRelease(int formatVersion) throws IOException {
    Path fixture = Path.of("src/test/resources/format-" + formatVersion + "-logs.zip");
    try (FileSystem archive = FileSystems.newFileSystem(fixture);
        Stream<Path> entries = Files.list(archive.getPath("/"))) {
      List<Path> directories = entries.toList();
      assertThat(directories).hasSizeGreaterThan(20);
      for (Path directory : directories) {
        String[] numbers = directory.getFileName().toString().split("-", -1);
        Run run = new Run(Integer.parseInt(numbers[1]), Integer.parseInt(numbers[2]));
        LegacyState first = run.restoreState(openFile(directory.resolve("first")));
        // A replica may write a snapshot before its log reaches the current format.
        LegacyState state = run.restoreState(first.captureSnapshot().openStream());
        WireReader log = new WireReader(Files.readAllBytes(directory.resolve("log")));
        assertThat(state.applyUntilCurrentFormat(log)).isFalse();
        assertThat(run.convertSnapshot(state.captureSnapshot().openStream()))
            .as("%s", directory)
            .isEqualTo(run.convertSnapshot(openFile(directory.resolve("last"))));
      }
    }
  }
}
