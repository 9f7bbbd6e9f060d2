package lockstep.recovery;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import lockstep.protocol.Limits;
import lockstep.shard.machine.ShardStateMachineFactory;
import lockstep.shard.state.BackupResolver;
import lockstep.shard.state.ShardState;
import lockstep.storage.BackupArchive;
import lockstep.wire.FormatVersion;
import lockstep.wire.MalformedDataException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link BackupArchive} whose content has been verified. It stays open, so that every read is of
 * the verified file, even if a later backup takes its name.
 *
 * @param fingerprint a hash of the manifest, which names the cluster and the time
 * @param version the highest format version of any shard
 * @param isAtTopicBudget whether the cluster was evicting topic values, or about to. It is true for
 *     a backup of an earlier release, which does not say
 */
public record BackupFile(
    ZipFile archive,
    int shardCount,
    int fingerprint,
    int version,
    boolean isAtTopicBudget,
    BackupResolver resolver,
    List<RestoredSize> sizesByShard)
    implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupFile.class);

  private interface EntryParser<T> {
    T parse(InputStream input) throws IOException;
  }

  /** Checks every checksum of the backup at {@code path}, and that every shard can be loaded. */
  public static BackupFile verify(Path path) throws IOException {
    ZipFile archive;
    try {
      archive = new ZipFile(path.toFile());
    } catch (IOException failure) {
      throw explainFailure(path.toString(), failure);
    }
    try {
      return verifyArchive(archive);
    } catch (IOException | RuntimeException | Error failure) {
      archive.close();
      throw failure;
    }
  }

  public String getPath() {
    return archive.getName();
  }

  @Override
  public void close() throws IOException {
    archive.close();
  }

  private static BackupFile verifyArchive(ZipFile archive) throws IOException {
    Properties manifest = new Properties();
    int shardCount =
        readEntry(
            archive,
            BackupArchive.MANIFEST_ENTRY,
            input -> {
              manifest.load(input);
              return parseShardCount(manifest);
            });
    BackupResolver resolver = new BackupResolver();
    List<RestoredSize> sizesByShard = new ArrayList<>();
    int version = 0;
    Progress progress = new Progress("Verified", shardCount);
    for (int shard = 0; shard < shardCount; shard++) {
      ShardState state = readState(archive, shard, shardCount, BackupFile::ignoreBlocks);
      version = Math.max(version, state.version);
      resolver.addOutboxes(state);
      sizesByShard.add(RestoredSize.measureState(state));
      progress.countShard();
    }
    resolver.collectMovedKeys(
        shard -> readState(archive, shard, shardCount, BackupFile::ignoreBlocks));
    LOGGER.info(
        "{} holds cluster {} as of {}",
        archive.getName(),
        manifest.getProperty("cluster-id"),
        manifest.getProperty("time"));
    boolean isAtTopicBudget =
        Boolean.parseBoolean(manifest.getProperty(BackupArchive.AT_TOPIC_BUDGET_KEY, "true"));
    return new BackupFile(
        archive, shardCount, manifest.hashCode(), version, isAtTopicBudget, resolver, sizesByShard);
  }

  private static int parseShardCount(Properties manifest) throws IOException {
    int version = Integer.parseInt(manifest.getProperty(BackupArchive.VERSION_KEY, ""));
    if (!FormatVersion.isReadable(version)) {
      throw new IOException(FormatVersion.describeUnreadable("it", version));
    }
    int shardCount = Integer.parseInt(manifest.getProperty(BackupArchive.SHARD_COUNT_KEY, ""));
    if (shardCount < 1 || shardCount > Limits.MAX_SHARD_COUNT) {
      throw new IOException("its shard count " + shardCount + " is out of range");
    }
    return shardCount;
  }

  /** Loads the state of {@code shard}, in the current format. */
  public ShardState readState(int shard) throws IOException {
    return readState(shard, BackupFile::ignoreBlocks);
  }

  /**
   * Loads {@code shard} with its transactions ended and its keys home: see {@link BackupResolver}.
   */
  public ShardState readResolvedState(int shard) throws IOException {
    ShardState state = readState(shard);
    resolver.resolveState(state);
    return state;
  }

  private static Consumer<List<byte[]>> ignoreBlocks(ShardState state) {
    return blocks -> {};
  }

  /** Passes the state to {@code visitor}, and the blocks of its topics to the result. */
  ShardState readState(int shard, Function<ShardState, Consumer<List<byte[]>>> visitor)
      throws IOException {
    return readState(archive, shard, shardCount, visitor);
  }

  private static ShardState readState(
      ZipFile archive,
      int shard,
      int shardCount,
      Function<ShardState, Consumer<List<byte[]>>> visitor)
      throws IOException {
    return readEntry(
        archive,
        BackupArchive.getEntryName(shard),
        input -> {
          ShardState state = ShardStateMachineFactory.readState(shard, shardCount, input);
          BackupBlocks.readBlocks(input, state.topics.createManifest(), visitor.apply(state));
          return state;
        });
  }

  /**
   * Checks the entry's checksum, which {@link ZipFile} does not, before it parses any byte. It also
   * checks the bytes that it has parsed, because the file can be overwritten in between.
   */
  private static <T> T readEntry(ZipFile archive, String name, EntryParser<T> parser)
      throws IOException {
    try {
      ZipEntry entry = archive.getEntry(name);
      if (entry == null) {
        throw new IOException("its entry " + name + " is missing");
      }
      parseAndCheck(archive, entry, InputStream::read);
      return parseAndCheck(archive, entry, parser);
    } catch (IOException | MalformedDataException | IllegalArgumentException failure) {
      throw explainFailure(archive.getName(), failure);
    }
  }

  private static <T> T parseAndCheck(ZipFile archive, ZipEntry entry, EntryParser<T> parser)
      throws IOException {
    CRC32 checksum = new CRC32();
    try (InputStream input = new CheckedInputStream(archive.getInputStream(entry), checksum)) {
      T result = parser.parse(new BufferedInputStream(input));
      input.transferTo(OutputStream.nullOutputStream());
      if (checksum.getValue() != entry.getCrc()) {
        throw new IOException("its entry " + entry.getName() + " fails its checksum");
      }
      return result;
    }
  }

  private static IOException explainFailure(String path, Exception failure) {
    if (failure instanceof NoSuchFileException) {
      return new IOException("the backup " + path + " does not exist", failure);
    } else if (failure instanceof ZipException || failure instanceof EOFException) {
      return new IOException(
          path + " is truncated, damaged or not a backup (" + failure.getMessage() + ")", failure);
    }
    return new IOException("cannot use the backup " + path + ": " + failure.getMessage(), failure);
  }
}
