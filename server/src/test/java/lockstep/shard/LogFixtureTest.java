package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.protocol.TopicSettings;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.state.Command;
import lockstep.shard.topic.PartChange;
import lockstep.shard.topic.TopicChange;
import lockstep.shard.topic.TopicCommand;
import lockstep.shard.topic.TopicLayout;
import lockstep.storage.LostRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;

/**
 * Replays entries of format 4. A run is a directory {@code NUMBER-SHARD-SHARD_COUNT} with an entry,
 * the snapshots before and after it, and the blocks that it seals. A failure means that a released
 * rule or layout has changed.
 */
@DisabledIfSystemProperty(named = "regenerateFixture", matches = "true")
class LogFixtureTest {
  private static final ObjectName NAME = ObjectName.of("name");

  /** The released bytes of the commands that no recorded entry has. */
  private static final Map<String, Command> OTHER_COMMANDS =
      Map.of(
          "10e807", new Command.TrimWatchHistory(1000),
          "e8", new Command.CountQuotaUsage(),
          "d200046e616d6502b817a01f",
              new Command.ChangeTopic(
                  new TopicCommand.CreateDescriptor(NAME, new TopicSettings(2, 3000, 4000))),
          "d203046e616d65", new Command.ChangeTopic(new TopicCommand.Delete(NAME)),
          "d208046e616d658827", new Command.ChangeTopic(new TopicCommand.Trim(NAME, 5000)));

  /** The bytes of the commands for topics that version 5 has added. */
  private static final Map<String, TopicCommand> VERSION_5_COMMANDS =
      Map.of(
          "d214046e616d6502b817a01f",
          new TopicCommand.CreateGeneration(NAME, new TopicSettings(2, 3000, 4000)),
          "d215046e616d6502040304050600",
          new TopicCommand.StartStep(
              new TopicChange(NAME, 2, new PartChange.CreateFeed(3, 4), 5, 6, new Result.Done())),
          "d216046e616d65",
          new TopicCommand.FinishChange(NAME),
          "d217046e616d65",
          new TopicCommand.ReservePartition(NAME),
          "d218046e616d65",
          new TopicCommand.ReleasePartition(NAME),
          "d219046e616d650702b817a01f01020304",
          new TopicCommand.SetPartition(
              NAME, 7, new TopicSettings(2, 3000, 4000), new TopicLayout(1, 2, 3, 4)),
          "d21e0102030405",
          new TopicCommand.DropBlocks(new LostRange(1, 2, 3, 4, 5)));

  @Test
  void everyCommandReachesTheBytesOfTheRelease() throws IOException {
    Set<String> features = new HashSet<>();
    try (FileSystem archive = FileSystems.newFileSystem(LogFixture.getPath(4));
        Stream<Path> runs = Files.list(archive.getPath("/"))) {
      for (Path run : runs.toList()) {
        String[] numbers = run.getFileName().toString().split("-", -1);
        byte[] entry = Files.readAllBytes(run.resolve("log"));
        LogFixture.Outcome outcome =
            LogFixture.replayEntry(
                Integer.parseInt(numbers[1]),
                Integer.parseInt(numbers[2]),
                Files.readAllBytes(run.resolve("first")),
                entry);
        assertThat(run.resolve("last")).hasBinaryContent(outcome.snapshot());
        assertThat(run.resolve("blocks")).hasBinaryContent(outcome.blocks());
        features.addAll(LogFixture.listEntryFeatures(entry));
      }
    }
    Map<String, Command> commands = new HashMap<>(OTHER_COMMANDS);
    VERSION_5_COMMANDS.forEach((hex, change) -> commands.put(hex, new Command.ChangeTopic(change)));
    commands.forEach(
        (hex, command) -> {
          byte[] entry = HexFormat.of().parseHex(hex);
          assertThat(Command.CODEC.decode(entry)).isEqualTo(command);
          features.addAll(LogFixture.listEntryFeatures(entry));
        });
    assertThat(
            Stream.of(Command.class, LinkCommand.class, TopicCommand.class)
                .flatMap(LogFixtureTest::listRecordNames))
        .filteredOn(name -> !features.contains(name))
        .as("commands that no fixture contains")
        .isEmpty();
  }

  private static Stream<String> listRecordNames(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(LogFixtureTest::listRecordNames)
        : Stream.of(type.getName());
  }
}
