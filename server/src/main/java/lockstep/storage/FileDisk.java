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
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * A directory of a POSIX file system, locked for one server. Never interrupt a thread that uses it:
 * that closes the file for all threads.
 */
public final class FileDisk implements Disk, Closeable {
  private static final String LOCK_FILE_NAME = "lock";

  /** Closing any descriptor of a file releases the process's lock on it, so none is reopened. */
  private static final Set<Path> DIRECTORIES_IN_USE = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private final FileChannel lockChannel;
  private final boolean hasCreationTimes;

  private FileDisk(Path directory, FileChannel lockChannel, boolean hasCreationTimes) {
    this.directory = directory;
    this.lockChannel = lockChannel;
    this.hasCreationTimes = hasCreationTimes;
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
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectoryDurably(parent);
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  private static FileDisk lockDirectory(Path directory) throws IOException {
    FileChannel channel = FileChannel.open(directory.resolve(LOCK_FILE_NAME), CREATE, WRITE);
    try {
      // Probing opens and closes the file, which would release the lock, so it comes first.
      boolean hasCreationTimes = probeCreationTime(directory.resolve(LOCK_FILE_NAME));
      if (channel.tryLock() == null) {
        throw createInUseException(directory);
      }
      return new FileDisk(directory, channel, hasCreationTimes);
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
  private static boolean probeCreationTime(Path file) throws IOException {
    Instant now = Instant.now();
    Files.setLastModifiedTime(file, FileTime.from(now.plus(Duration.ofHours(2))));
    Instant created =
        Files.readAttributes(file, BasicFileAttributes.class).creationTime().toInstant();
    return created.isAfter(Instant.EPOCH) && created.isBefore(now.plus(Duration.ofHours(1)));
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .map(path -> path.getFileName().toString())
          .filter(name -> !name.equals(LOCK_FILE_NAME))
          .sorted()
          .toList();
    }
  }

  @Override
  public File openFile(String name) throws IOException {
    return new ChannelFile(name, FileChannel.open(directory.resolve(name), READ, WRITE));
  }

  @Override
  public File createFile(String name) throws IOException {
    Path path = directory.resolve(name);
    Files.deleteIfExists(path);
    return new ChannelFile(name, FileChannel.open(path, CREATE_NEW, READ, WRITE));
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
    if (!hasCreationTimes) {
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

  private record ChannelFile(String name, FileChannel channel) implements File {
    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void read(long offset, ByteBuffer target) throws IOException {
      for (long next = offset; target.hasRemaining(); ) {
        int count = readOnce(next, target);
        if (count < 0) {
          throw new EOFException(name + " ends before offset " + next);
        }
        next += count;
      }
    }

    private int readOnce(long offset, ByteBuffer target) throws IOException {
      try {
        return channel.read(target, offset);
      } catch (ClosedChannelException closed) {
        throw closed;
      } catch (IOException failure) {
        throw (IOException)
            new DamagedStorageException(
                    name + " cannot be read at offset " + offset + ": " + failure.getMessage())
                .initCause(failure);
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
