package lockstep.shard;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import lockstep.shard.link.EncodedCommand;
import lockstep.shard.machine.ShardStateMachineFactory;
import lockstep.shard.state.Command;
import lockstep.wire.FormatVersion;
import lockstep.wire.WireReader;

/**
 * Writes the fixture of {@link LogFixtureTest} while the shard tests run in one JVM with {@code
 * -DregenerateFixture=true}. It keeps each entry that, in itself or in the snapshot after it, has a
 * record type, an enum constant or a non-empty component that no earlier one had.
 */
final class LogFixture {
  static final boolean IS_RECORDING = Boolean.getBoolean("regenerateFixture");
  private static final int MAX_FILE_BYTES = 8 << 10;
  private static final Set<String> RECORDED_FEATURES = new HashSet<>();
  private static int runCount;

  /** The snapshot after an entry, and the blocks of topics that the entry seals. */
  record Outcome(byte[] snapshot, byte[] blocks) {}

  private LogFixture() {}

  static Path getPath(int formatVersion) {
    return Path.of("src/test/resources/format-" + formatVersion + "-logs.zip");
  }

  static Outcome replayEntry(int shard, int shardCount, byte[] snapshot, byte[] entry)
      throws IOException {
    StateMachine machine =
        new ShardStateMachineFactory(ShardOptions.DEFAULTS, new ScriptedEvaluator())
            .restore(shard, shardCount, new ByteArrayInputStream(snapshot));
    machine.applyEntry(1, entry);
    ByteArrayOutputStream blocks = new ByteArrayOutputStream();
    machine.takeSealedBlocks().forEach(block -> blocks.writeBytes(block.encode().bytes()));
    return new Outcome(TestShard.writeSnapshot(machine), blocks.toByteArray());
  }

  /** {@code follower} has yet to apply {@code entry}. */
  static void recordEntry(int shard, int shardCount, StateMachine follower, byte[] entry) {
    if (entry.length > MAX_FILE_BYTES || follower.getStatistics().stateBytes() > MAX_FILE_BYTES) {
      return;
    }
    try {
      byte[] first = TestShard.writeSnapshot(follower);
      Outcome outcome = replayEntry(shard, shardCount, first, entry);
      Set<String> features = listEntryFeatures(entry);
      addSnapshotFeatures(shard, shardCount, outcome.snapshot(), features);
      addFeatures("blocks", outcome.blocks(), features);
      if (RECORDED_FEATURES.addAll(features)) {
        Path fixture = getPath(FormatVersion.SUPPORTED.newest());
        if (runCount == 0) {
          Files.deleteIfExists(fixture);
        }
        try (FileSystem archive = FileSystems.newFileSystem(fixture, Map.of("create", "true"))) {
          Path run = archive.getPath(runCount++ + "-" + shard + "-" + shardCount);
          Files.createDirectory(run);
          Files.write(run.resolve("first"), first);
          Files.write(run.resolve("log"), entry);
          Files.write(run.resolve("last"), outcome.snapshot());
          Files.write(run.resolve("blocks"), outcome.blocks());
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** The result includes the class name of each record in {@code entry}. */
  static Set<String> listEntryFeatures(byte[] entry) {
    Set<String> features = new HashSet<>();
    for (WireReader reader = new WireReader(entry); reader.hasRemaining(); ) {
      addFeatures("entry", Command.CODEC.read(reader), features);
    }
    return features;
  }

  private static void addSnapshotFeatures(
      int shard, int shardCount, byte[] snapshot, Set<String> features) throws IOException {
    Object writer =
        ShardStateMachineFactory.readState(shard, shardCount, new ByteArrayInputStream(snapshot))
            .captureSnapshot();
    for (Object section : (List<?>) readField(writer, "sections")) {
      Set<String> sectionFeatures = new HashSet<>();
      addFeatures("section", ((Supplier<?>) readField(section, "records")).get(), sectionFeatures);
      sectionFeatures.forEach(feature -> features.add("snapshot " + feature));
    }
  }

  private static void addFeatures(String componentName, Object value, Set<String> features) {
    if (value instanceof EncodedCommand command) {
      addFeatures(componentName, command.decode(), features);
    } else if (value instanceof List<?> elements) {
      elements.forEach(element -> addFeatures(componentName, element, features));
    } else if (value instanceof Enum<?> constant) {
      features.add(constant.getDeclaringClass().getName() + "." + constant.name());
    } else if (!isEmpty(value)) {
      features.add(componentName);
      if (value instanceof Record) {
        String typeName = value.getClass().getName();
        features.add(typeName);
        for (RecordComponent component : value.getClass().getRecordComponents()) {
          String name = component.getName();
          addFeatures(typeName + "." + name, readField(value, name), features);
        }
      }
    }
  }

  private static boolean isEmpty(Object value) {
    return value == null
        || value.equals(false)
        || value.equals("")
        || (value instanceof Number number && number.longValue() == 0)
        || (value instanceof byte[] bytes && bytes.length == 0);
  }

  private static Object readField(Object target, String name) {
    try {
      Field field = target.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(target);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("cannot read the field " + name, failure);
    }
  }
}
