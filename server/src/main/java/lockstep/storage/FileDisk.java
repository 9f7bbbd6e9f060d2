package lockstep.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory of a POSIX file system, locked for one server. Never interrupt a thread that uses it:
 * that closes the file for all threads.
 */
public final class FileDisk implements Disk, Closeable {
  private static final String LOCK_FILE_NAME = "lock";
  private static final String PROBE_FILE_NAME = "lock.probe";
  private static final int MAX_READ_ATTEMPTS = 5;
  private static final long FIRST_RETRY_DELAY_NANOS = Duration.ofMillis(100).toNanos();
  private static final Logger LOGGER = LoggerFactory.getLogger(FileDisk.class);

  /** Closing any descriptor of a file releases the process's lock on it, so none is reopened. */
  private static final Set<Path> DIRECTORIES_IN_USE = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private final FileChannel lockChannel;

  /** Null until the first use, so that opening the directory changes nothing in it. */
  private @Nullable Boolean hasCreationTimes;

  private FileDisk(Path directory, FileChannel lockChannel) {
    this.directory = directory;
    this.lockChannel = lockChannel;
  }

  /** Creates {@code directory} if necessary, and locks it until {@link #close}. */
  public static FileDisk open(Path directory) throws IOException {
    try {
      createDirectoryDurably(directory.toAbsolutePath());
      Path realPath = directory.toRealPath();
      if (!DIRECTORIES_IN_USE.add(realPath)) {
        throw createInUseException(realPath);
      }
      try {
        return lockDirectory(realPath);
      } catch (IOException failure) {
        DIRECTORIES_IN_USE.remove(realPath);
        throw failure;
      }
    } catch (FileSystemException failure) {
      throw new IOException(
          "cannot use the data directory "
              + directory
              + " ("
              + failure
              + "): choose a directory that this user can create and write",
          failure);
    }
  }

  private static void createDirectoryDurably(Path directory) throws IOException {
    List<Path> changedParents = new ArrayList<>();
    for (Path path = directory; !Files.isDirectory(path); ) {
      path = Objects.requireNonNull(path.getParent());
      changedParents.add(path);
    }
    PrivateFiles.createDirectory(directory);
    for (Path parent : changedParents) {
      syncDirectory(parent);
    }
  }

  private static FileDisk lockDirectory(Path directory) throws IOException {
    FileChannel channel = PrivateFiles.openFile(directory.resolve(LOCK_FILE_NAME), CREATE, WRITE);
    try {
      if (channel.tryLock() == null) {
        throw createInUseException(directory);
      }
      return new FileDisk(directory, channel);
    } catch (IOException failure) {
      channel.close();
      throw failure;
    }
  }

  private static IOException createInUseException(Path directory) {
    return new IOException(
        "the data directory "
            + directory
            + " is in use by another server: stop that server, or use another data directory");
  }

  /**
   * Returns whether creation times are real. Where they are not, the JDK reports the epoch or the
   * modification time, which would make every written file look like a copy.
   */
  private synchronized boolean hasCreationTimes() throws IOException {
    if (hasCreationTimes == null) {
      // Only the owner of a file may set its times.
      createFile(PROBE_FILE_NAME).close();
      Path probe = directory.resolve(PROBE_FILE_NAME);
      Instant now = Instant.now();
      Files.setLastModifiedTime(probe, FileTime.from(now.plus(Duration.ofHours(2))));
      Instant created =
          Files.readAttributes(probe, BasicFileAttributes.class).creationTime().toInstant();
      Files.delete(probe);
      hasCreationTimes =
          created.isAfter(Instant.EPOCH) && created.isBefore(now.plus(Duration.ofHours(1)));
    }
    return hasCreationTimes;
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .map(path -> path.getFileName().toString())
          .filter(name -> !name.equals(LOCK_FILE_NAME) && !name.equals(PROBE_FILE_NAME))
          .sorted()
          .toList();
    }
  }

  @Override
  public File openFile(String name) throws IOException {
    return new ChannelFile(name, PrivateFiles.openFile(directory.resolve(name), READ, WRITE));
  }

  @Override
  public File createFile(String name) throws IOException {
    Path path = directory.resolve(name);
    Files.deleteIfExists(path);
    return new ChannelFile(name, PrivateFiles.openFile(path, CREATE_NEW, READ, WRITE));
  }

  @Override
  public void linkFile(String source, String target) throws IOException {
    try (File file = openFile(source)) {
      file.sync();
    }
    Files.deleteIfExists(directory.resolve(target));
    try {
      Files.createLink(directory.resolve(target), directory.resolve(source));
    } catch (UnsupportedOperationException | FileSystemException noHardLinks) {
      Disk.super.linkFile(source, target);
    }
  }

  @Override
  public void renameFile(String source, String target) throws IOException {
    Files.move(
        directory.resolve(source), directory.resolve(target), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.delete(directory.resolve(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    syncDirectory(directory);
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  /** Returns the inode number and the creation time. The device number may change at a reboot. */
  @Override
  public String getFileIdentity(String name) throws IOException {
    Path path = directory.resolve(name);
    String inode = Files.getAttribute(path, "unix:ino").toString();
    if (!hasCreationTimes()) {
      return inode;
    }
    FileTime created = Files.readAttributes(path, BasicFileAttributes.class).creationTime();
    return inode + FileIdentities.OPTIONAL_PART_SEPARATOR + created.toMillis();
  }

  /** Releases the lock. Open files stay open. */
  @Override
  public synchronized void close() throws IOException {
    if (lockChannel.isOpen()) {
      lockChannel.close();
      DIRECTORIES_IN_USE.remove(directory);
    }
  }

  /** One read system call. */
  interface Read {
    int readAt(long offset) throws IOException;
  }

  /** A read error can be transient and can affect every server, so it never counts as damage. */
  static int readWithRetries(String name, long offset, Read read) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return read.readAt(offset);
      } catch (ClosedChannelException closed) {
        throw closed;
      } catch (IOException failure) {
        String problem = name + " cannot be read at offset " + offset + ": " + failure.getMessage();
        if (attempt == MAX_READ_ATTEMPTS) {
          throw new IOException(
              problem + ". Repair the storage, or start the server with an empty data directory",
              failure);
        }
        LOGGER.warn("Retrying: {}", problem);
        LockSupport.parkNanos(FIRST_RETRY_DELAY_NANOS << (attempt - 1));
      }
    }
  }

  private record ChannelFile(String name, FileChannel channel) implements File {
    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void read(long offset, ByteBuffer target) throws IOException {
      for (long next = offset; target.hasRemaining(); ) {
        int count = readWithRetries(name, next, position -> channel.read(target, position));
        if (count < 0) {
          throw new EOFException(name + " ends before offset " + next);
        }
        next += count;
      }
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
      for (long next = offset; source.hasRemaining(); ) {
        next += channel.write(source, next);
      }
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
