package lockstep.storage;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One file of chunks per shard. The data starts with the format version, the file's name and its
 * identity, so that a copied or renamed snapshot counts as damaged.
 */
final class ChunkedSnapshotStore implements SnapshotStore {
  private final Disk disk;
  private final String prefix;
  private final AtomicLong writerCount = new AtomicLong();

  /** Keeps a name bound to one file while that is opened and its identity is checked. */
  private final Object nameLock = new Object();

  /** The shards whose snapshot was opened or published, and not deleted. Guarded by nameLock. */
  private final Set<Integer> existingShards = new HashSet<>();

  ChunkedSnapshotStore(Disk disk, FileNames names) {
    this.disk = disk;
    prefix = names.getSnapshotPrefix();
  }

  @Override
  public List<Integer> listShards() throws IOException {
    return disk.listFiles().stream()
        .filter(name -> name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()))
        .filter(suffix -> suffix.matches("[0-9]{1,9}"))
        .map(Integer::valueOf)
        .sorted()
        .toList();
  }

  @Override
  public InputStream open(int shard) throws IOException {
    String name = prefix + shard;
    synchronized (nameLock) {
      InputStream input = new ChunkInputStream(openFile(shard), name);
      try {
        DataInputStream header = new DataInputStream(input);
        DiskFormat.requireSupportedVersion(name, header.readInt());
        String recordedName = header.readUTF();
        if (!recordedName.equals(name)) {
          throw new DamagedStorageException(name + " was written as " + recordedName);
        }
        FileIdentities.requireOriginal(disk, name, header.readUTF());
        return input;
      } catch (EOFException empty) {
        input.close();
        throw new DamagedStorageException(name + " has no header");
      } catch (IOException failure) {
        input.close();
        throw failure;
      }
    }
  }

  private Disk.File openFile(int shard) throws IOException {
    try {
      Disk.File file = disk.openFile(prefix + shard);
      existingShards.add(shard);
      return file;
    } catch (NoSuchFileException missing) {
      throw existingShards.contains(shard)
          ? new DamagedStorageException(prefix + shard + " is missing")
          : missing;
    }
  }

  @Override
  public Writer create(int shard) throws IOException {
    String name = prefix + shard;
    String temporaryName = name + "-" + writerCount.incrementAndGet() + FileNames.TEMPORARY_SUFFIX;
    SnapshotWriter writer =
        new SnapshotWriter(shard, temporaryName, disk.createFile(temporaryName));
    DataOutputStream header = new DataOutputStream(writer.getOutput());
    header.writeInt(DiskFormat.VERSION);
    header.writeUTF(name);
    header.writeUTF(disk.getFileIdentity(temporaryName));
    return writer;
  }

  @Override
  public void delete(int shard) throws IOException {
    synchronized (nameLock) {
      existingShards.remove(shard);
      if (disk.listFiles().contains(prefix + shard)) {
        disk.deleteFile(prefix + shard);
      }
    }
    disk.syncDirectory();
  }

  private final class SnapshotWriter implements Writer {
    private final int shard;
    private final String temporaryName;
    private final Disk.File file;
    private final ChunkOutputStream output;
    private boolean isFinished;

    SnapshotWriter(int shard, String temporaryName, Disk.File file) {
      this.shard = shard;
      this.temporaryName = temporaryName;
      this.file = file;
      output = new ChunkOutputStream(file);
    }

    @Override
    public OutputStream getOutput() {
      return output;
    }

    @Override
    public void publish() throws IOException {
      if (isFinished) {
        throw new IllegalStateException(temporaryName + " is already published or discarded");
      }
      output.finish();
      file.close();
      synchronized (nameLock) {
        disk.renameFile(temporaryName, prefix + shard);
        existingShards.add(shard);
      }
      isFinished = true;
      disk.syncDirectory();
    }

    @Override
    public void discard() throws IOException {
      if (!isFinished) {
        isFinished = true;
        file.close();
        disk.deleteFile(temporaryName);
      }
    }
  }
}
