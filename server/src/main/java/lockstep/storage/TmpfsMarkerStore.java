package lockstep.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import lockstep.wire.Codec;
import lockstep.wire.MalformedDataException;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a host marker in a directory of a tmpfs that only this user can access. The file has the
 * position in its first 8 bytes, which one system call replaces, and then a {@link Body}. Anywhere
 * else than in a tmpfs it keeps no marker, because a rollback could include the file.
 */
public final class TmpfsMarkerStore implements MarkerStore, Closeable {
  public static final Path DEFAULT_DIRECTORY = Path.of("/dev/shm");

  /** A container that shares the tmpfs may have a data directory that this process cannot see. */
  static final Duration MIN_ORPHAN_AGE = Duration.ofHours(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(TmpfsMarkerStore.class);
  private static final Codec<Body> BODY_CODEC = Codec.of(Body.class);
  private static final Set<PosixFilePermission> PRIVATE_MODE =
      PosixFilePermissions.fromString("rwx------");

  record Body(int formatVersion, String dataDirectory, byte[] state) {}

  private record MarkerFile(long syncedPosition, Body body) {}

  private final Path parentDirectory;
  private final Path dataDirectory;
  private final String namePrefix;
  private final ByteBuffer positionBuffer = ByteBuffer.allocateDirect(Long.BYTES);

  private String fileName = "";

  /** Null until the directory has been found usable. */
  private @Nullable Path path;

  private @Nullable FileChannel channel;
  private volatile @Nullable String failure;

  /** {@code nodeName} separates containers that share the tmpfs, and have the same data path. */
  public TmpfsMarkerStore(Path parentDirectory, Path dataDirectory, String nodeName)
      throws IOException {
    this.parentDirectory = parentDirectory;
    this.dataDirectory = dataDirectory.toRealPath();
    namePrefix =
        UUID.nameUUIDFromBytes((nodeName + "\n" + this.dataDirectory).getBytes(UTF_8)) + "-";
  }

  @Override
  public synchronized @Nullable Content open(long incarnation) {
    fileName = namePrefix + HexFormat.of().toHexDigits(incarnation);
    try {
      Path directory = openDirectory();
      deleteOrphans(directory);
      deleteOtherMarkers(directory, MAX_INCARNATION_COUNT - 1);
      path = directory.resolve(fileName);
      MarkerFile file = readFile(path);
      return file == null || file.body().formatVersion() != DiskFormat.VERSION
          ? null
          : new Content(file.syncedPosition(), file.body().state());
    } catch (IOException cause) {
      recordFailure(cause);
      return null;
    }
  }

  @Override
  public synchronized void write(byte[] state) throws IOException {
    close();
    try {
      Path directory = openDirectory();
      path = directory.resolve(fileName);
      Path temporary = Files.createTempFile(directory, fileName, FileNames.TEMPORARY_SUFFIX);
      try {
        WireWriter content = new WireWriter();
        content.writeFixedLong(0);
        BODY_CODEC.write(content, new Body(DiskFormat.VERSION, dataDirectory.toString(), state));
        Files.write(temporary, content.toByteArray());
        channel = FileChannel.open(temporary, StandardOpenOption.WRITE);
        writePosition();
        Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(temporary);
      }
      failure = null;
    } catch (IOException cause) {
      recordFailure(cause);
      close();
      if (path != null) {
        Files.deleteIfExists(path);
      }
    }
  }

  @Override
  public synchronized void setPosition(long syncedPosition) throws IOException {
    positionBuffer.putLong(0, syncedPosition);
    writePosition();
  }

  private void writePosition() throws IOException {
    if (channel != null && channel.write(positionBuffer.clear(), 0) != Long.BYTES) {
      throw new IOException("the position in the host marker " + path + " is incomplete");
    }
  }

  @Override
  public @Nullable String getFailure() {
    return failure;
  }

  /**
   * Deletes the markers of a stopped server, as a reboot does. Call it instead of {@link #open}.
   */
  public synchronized void delete() throws IOException {
    Path directory;
    try {
      directory = openDirectory();
    } catch (IOException cause) {
      recordFailure(cause);
      return;
    }
    deleteOtherMarkers(directory, 0);
  }

  /** Keeps the {@code keptCount} markers of other incarnations that were written last. */
  private void deleteOtherMarkers(Path directory, int keptCount) throws IOException {
    List<Path> others;
    try (Stream<Path> paths = Files.list(directory)) {
      others =
          paths
              .filter(
                  other ->
                      other.getFileName().toString().startsWith(namePrefix)
                          && !other.endsWith(fileName))
              .sorted(Comparator.comparingLong(other -> -other.toFile().lastModified()))
              .skip(keptCount)
              .toList();
    }
    for (Path other : others) {
      Files.deleteIfExists(other);
    }
  }

  /** Leaves the marker for the next run. */
  @Override
  public synchronized void close() throws IOException {
    if (channel != null) {
      channel.close();
      channel = null;
    }
  }

  private void recordFailure(IOException cause) {
    if (failure == null) {
      LOGGER.warn(
          "This server keeps no host marker, so after a crash it waits for absent servers. Set"
              + " marker-directory to a tmpfs that it can write: {}",
          cause.toString());
    }
    failure = cause.toString();
  }

  /** Returns this user's directory, and creates it if necessary. */
  private Path openDirectory() throws IOException {
    // The user of a container may have no name.
    Object userId = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    requireTmpfs(parentDirectory);
    Path directory = parentDirectory.resolve("lockstep-" + userId);
    try {
      return Files.createDirectory(directory, PosixFilePermissions.asFileAttribute(PRIVATE_MODE));
    } catch (FileAlreadyExistsException exists) {
      if (!Files.isDirectory(directory, NOFOLLOW_LINKS)
          || !Files.getAttribute(directory, "unix:uid", NOFOLLOW_LINKS).equals(userId)
          || !Files.getPosixFilePermissions(directory, NOFOLLOW_LINKS).equals(PRIVATE_MODE)) {
        throw new IOException(
            directory + " is not a directory of user " + userId + " with mode 0700", exists);
      } else if (!Files.isWritable(directory)) {
        // A marker that this run cannot update is like that of another host.
        throw new IOException(directory + " is read-only", exists);
      }
      return directory;
    }
  }

  private static void requireTmpfs(Path directory) throws IOException {
    String type = Files.getFileStore(directory).type();
    if (!type.equals("tmpfs")) {
      throw new IOException(directory + " is in a file system of type " + type + ", not tmpfs");
    }
  }

  /** Deletes the old markers of data directories that no longer exist. */
  private static void deleteOrphans(Path directory) throws IOException {
    Instant limit = Instant.now().minus(MIN_ORPHAN_AGE);
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
      for (Path other : paths) {
        try {
          if (Files.getLastModifiedTime(other).toInstant().isBefore(limit) && isOrphan(other)) {
            Files.delete(other);
          }
        } catch (NoSuchFileException deleted) {
          LOGGER.debug("Another server has deleted {}", other);
        }
      }
    }
  }

  private static boolean isOrphan(Path marker) throws IOException {
    MarkerFile file = readFile(marker);
    try {
      return file == null
          || marker.toString().endsWith(FileNames.TEMPORARY_SUFFIX)
          || Files.notExists(Path.of(file.body().dataDirectory()));
    } catch (InvalidPathException unmappable) {
      // Its server runs with another locale.
      return false;
    }
  }

  private static @Nullable MarkerFile readFile(Path marker) throws IOException {
    try {
      byte[] bytes = Files.readAllBytes(marker);
      WireReader reader = new WireReader(bytes);
      reader.skip(Long.BYTES);
      return new MarkerFile(ByteBuffer.wrap(bytes).getLong(), BODY_CODEC.read(reader));
    } catch (NoSuchFileException | MalformedDataException unusable) {
      return null;
    }
  }
}
